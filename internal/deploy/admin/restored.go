package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const restoredInterval = 50 * time.Millisecond

var errNotRecorded = protocol.Unavailable.With(
	"no leader has recorded the restore yet: keep the gateways stopped, see what `kestrel members list` says, and run this again")

// Restored tells the sequencer's replicas that most of their disks were lost or put back from copies.
// It returns the name of the leader once that has recorded it. To run it again does no harm.
func Restored(ctx context.Context, file *deploy.File) (leader string, err error) {
	token, err := file.AdminToken(deploy.Sequencer)
	if err != nil {
		return "", fmt.Errorf("reading the administrator's token: %w", err)
	}
	httpClient := bearing(token, file, deploy.Sequencer)
	defer httpClient.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	type outcome struct {
		name string
		err  error
	}
	addresses := file.APIs(deploy.Sequencer)
	outcomes := make(chan outcome, len(addresses))
	for number, address := range addresses {
		name := pki.Name{Role: deploy.Sequencer, Number: number}.String()
		if slices.Contains(file.Revoked, name) {
			continue
		}
		service := kestrelv1.NewRestoreServiceClient(httpClient, rpc.URL(address))
		go func() {
			for ctx.Err() == nil {
				said, err := service.Restored(ctx, &kestrelv1.RestoredRequest{})
				err = rpc.FromWire(err)
				if said.GetRecorded() || protocol.CodeOf(err) == protocol.Forbidden {
					outcomes <- outcome{name: name, err: err}
					return
				}
				await.Sleep(ctx, restoredInterval)
			}
		}()
	}
	select {
	case <-ctx.Done():
		return "", errNotRecorded
	case first := <-outcomes:
		if first.err != nil {
			return "", fmt.Errorf("telling %s: %w", first.name, first.err)
		}
		return first.name, nil
	}
}
