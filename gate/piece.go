package gate

import "time"

// pieceSize is how many bytes of a journal go in one upload. That is all or nothing, so it follows what the link can carry.
type pieceSize uint32

const (
	leastPiece, firstPiece, largestPiece pieceSize = 512, 8 << 10, 256 << 10
	// quickUpload is well within the time that a call waits for its answer, once the system has taken the piece to send.
	quickUpload = 2 * time.Second
)

// after returns the size that is to follow an upload of so many bytes.
func (p pieceSize) after(sent uint32, took time.Duration, err error) pieceSize {
	switch {
	case sent == 0, err == nil && pieceSize(sent) < p:
		return p
	case err != nil:
		return max(p/2, leastPiece)
	case took < quickUpload:
		return min(2*p, largestPiece)
	}
	return min(p+p/8, largestPiece) // it may be the office that is slow, whatever the size
}
