package offline

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc"
)

// refusalLife is how long one gate's refused dial stands for those of its whole district.
const refusalLife = 50 * time.Millisecond

// refusals spares the machine some 100,000 dials to closed ports in the second after the operator is killed, which real
// gates would make on processors of their own. A gate gets the answer that it would have had, or finds a gateway a little later.
type refusals struct {
	latest sync.Map // of time.Time, by address
}

func (r *refusals) dial(ctx context.Context, address string) (net.Conn, error) {
	if at, found := r.latest.Load(address); found && time.Since(at.(time.Time)) < refusalLife {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	conn, err := rpc.DialTCP(ctx, address)
	if errors.Is(err, syscall.ECONNREFUSED) {
		r.latest.Store(address, time.Now())
	}
	return conn, err // as it is: the client tells a failed dial by it
}
