package follower

import (
	"net/http"
	"slices"
)

// filePiece is too small to be counted as unread.
const filePiece = 4 << 10

// filesInPieces has the web pages written a piece at a time. All callers share a file's bytes. Counted
// whole as unread, it would be cut off among thousands who do not read, and a browser does not resume.
func filesInPieces(site http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet { // what is relayed is posted
			w = pieceWriter{w}
		}
		site.ServeHTTP(w, r)
	})
}

type pieceWriter struct{ http.ResponseWriter }

func (w pieceWriter) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, filePiece) {
		n, err := w.ResponseWriter.Write(piece)
		written += n
		if err != nil {
			return written, err // as it is: it is net/http's own
		}
	}
	return written, nil
}
