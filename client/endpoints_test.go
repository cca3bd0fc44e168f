package client

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/lab/bubble"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N730. The last attempt may have had effect, so its outcome is unknown whatever the others' was.
func TestADeadlineThatFallsInAnAttemptHidesNoEarlierReason(t *testing.T) {
	for _, reason := range []error{errors.New("407 Proxy Authentication Required"), protocol.Busy.With("come back later")} {
		bubble.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			attempts := 0
			nodes := &endpoints[int]{stubs: []int{0}}
			err := nodes.retry(ctx, 0, func(ctx context.Context, _ int) error {
				attempts++
				if attempts < 3 {
					return reason
				}
				<-ctx.Done()
				return connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
			})
			if !strings.Contains(err.Error(), reason.Error()) || protocol.CodeOf(err) != protocol.OutcomeUnknown || !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("after %q it ends with %s: %v", reason, protocol.CodeOf(err), err)
			}
		})
	}
}

// N1690.
func TestTheCodeIsPrunedOnlyIfEveryNodeSaysSo(t *testing.T) {
	const pruned = protocol.Pruned
	const down = protocol.Unavailable
	for name, c := range map[string]struct {
		answers []error
		want    protocol.Code
	}{
		"all have pruned it":          {[]error{pruned, pruned, pruned}, protocol.Pruned},
		"one is down":                 {[]error{pruned, pruned, down}, protocol.Unavailable},
		"one keeps it":                {[]error{pruned, pruned, nil}, ""},
		"one keeps it, and one is up": {[]error{pruned, down, nil}, ""},
	} {
		for first := range uint64(3) {
			for moves := range uint64(3) { // by other calls, during each attempt that is refused
				bubble.Test(t, func(t *testing.T) {
					nodes := &endpoints[int]{stubs: []int{0, 1, 2}}
					nodes.current.Store(first)
					attempts := 0
					err := nodes.retry(t.Context(), 0, func(_ context.Context, node int) error {
						attempts++
						if errors.Is(c.answers[node], protocol.Pruned) {
							nodes.current.Add(moves + 1)
						}
						return c.answers[node]
					})
					if protocol.CodeOf(err) != c.want || errors.Is(err, protocol.Pruned) != (c.want != "") || attempts > 4 {
						t.Errorf("%s, from node %d with %d moves: %d attempts end with %v, want %q", name, first, moves, attempts, err, c.want)
					}
				})
			}
		}
	}
}
