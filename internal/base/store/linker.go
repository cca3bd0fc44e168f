package store

import (
	"context"

	"github.com/kestrel-transit/kestrel/protocol"
)

// linker closes seams by headers alone. Peers keep those when they prune, so exits wait for no archive.
type linker struct {
	history *History
	peers   *DirectPeers // nil in a simulation, where only the backfiller closes seams

	// While seam is the highest, hash is that of the group's block at height, and no seam lies above that.
	seam, height protocol.Height
	hash         protocol.Hash
}

// turn follows one run of headers down towards the highest seam. It fails if this node's blocks are of another chain.
func (l *linker) turn(ctx context.Context) (headway, error) {
	v := l.history.fixedBlocks()
	seam := l.history.seams.top()
	if l.peers == nil || seam == 0 {
		return whole, nil
	}
	if seam != l.seam && !l.begin(v, seam) {
		return resting, nil
	}
	if err := l.link(); err != nil || l.history.seams.top() != l.seam {
		return advancing, err
	}
	headers := l.peers.ancestry(ctx, l.height, l.hash, int(min(max(l.height-l.seam, 1), MaxBackfillBlocks)))
	if len(headers) == 0 {
		return stuck, nil
	}
	if err := l.history.compareResults(headers...); err != nil {
		return stuck, err
	}
	lowest := headers[len(headers)-1]
	l.height = lowest.Height - 1
	l.hash = lowest.Parent
	return advancing, l.link()
}

// begin starts from the lowest block above a seam. There is none until the snapshot that made the seam is in place.
func (l *linker) begin(v *Fork, seam protocol.Height) bool {
	for height := seam + 1; height <= v.Fixed.Height; height++ {
		child, err := l.history.Archive.Header(height)
		if height == v.Fixed.Height {
			child = v.Fixed
		} else if err != nil {
			continue
		}
		l.seam = seam
		l.height = height - 1
		l.hash = child.Parent
		return true
	}
	return false
}

// link closes the seam once the headers have reached it, or moves it down if this node lacks its block there.
func (l *linker) link() error {
	if l.height > l.seam {
		return nil
	}
	top := l.seam
	l.seam = l.height
	return l.history.link(top, l.height, l.hash)
}
