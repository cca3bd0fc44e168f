package follower

import (
	"net/http"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
)

// filePiece is too small to be counted as unread.
const filePiece = 4 << 10

// limitSite buffers the calls that are relayed, which are all posted, and has the web pages written in pieces.
func limitSite(uploads *fair.Quota, site http.Handler) http.Handler {
	relay := buffer(uploads, site)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			relay.ServeHTTP(w, r)
		} else {
			site.ServeHTTP(pieceWriter{w}, r)
		}
	})
}

// pieceWriter is for a file whose bytes all callers share. Counted whole as unread, it
// would be cut off among thousands who do not read, and a browser does not resume.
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
