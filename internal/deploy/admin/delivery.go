package admin

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

// KeyNotDelivered holds back an appointment that would shut the gates.
const KeyNotDelivered protocol.Code = "key_not_delivered"

// deliveryTimeout is ample for a replica to notice a key in its file.
const deliveryTimeout = 3 * time.Second

// checkDelivered fails if no majority of the replicas can have a key. One that is silent, or too old to
// say, counts as having it: the operator's nodes may be down or stolen, and must not keep a thief in office.
func (a *Appointer) checkDelivered(ctx context.Context, key protocol.Key) error {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	replicas := a.File.ServingNodes(deploy.Sequencer)
	lacking := make([]string, len(replicas))
	var asking sync.WaitGroup
	for i, replica := range replicas {
		asking.Go(func() {
			if a.lacks(ctx, replica.Address, key) {
				lacking[i] = replica.Name.String()
			}
		})
	}
	asking.Wait()
	lacking = slices.DeleteFunc(lacking, func(name string) bool { return name == "" })
	switch names := strings.Join(lacking, ", "); {
	case len(lacking) == 0:
	case 2*len(lacking) >= len(replicas):
		return KeyNotDelivered.With("the appointment is signed and not sent, since the gates would shut: the key %v has not reached %s. Send out sequencer.key, and run this command again", key, names)
	default:
		a.Note("The new key has not reached %s, which will stand still until it has.", names)
	}
	return nil
}

// lacks returns a replica's last word by the time that ctx ends.
func (a *Appointer) lacks(ctx context.Context, address string, key protocol.Key) (lacked bool) {
	for {
		said, err := client.Describe(ctx, address, a.File.Trust(deploy.Sequencer))
		if err == nil {
			lacked = len(said.GetSequencerKeys()) > 0 && !slices.Contains(said.GetSequencerKeys(), key.String())
		}
		if !lacked || !await.Sleep(ctx, pollInterval) {
			return lacked
		}
	}
}
