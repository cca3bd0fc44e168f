package follower

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// newStillNetwork makes a block only when it is told to.
func newStillNetwork(t *testing.T) *network {
	return newNetwork(t, time.Hour, scenario.WithVersion5(1500))
}

func (n *network) mineTo(height protocol.Height) {
	for tip := protocol.Height(0); tip < height; {
		tip = must(n.base.Mine(n.ctx, tip+1))
	}
	n.until("the follower", func() bool { return must(n.follower.Progress(n.ctx)).Tip.Height >= height })
}

// depositAtTip replaces the last block.
func (n *network) depositAtTip(to protocol.Signer) protocol.Hash {
	deposit := request(n.cfg.Genesis.Chain, protocol.KindDeposit, scenario.Carol, to, 1, 0)
	must(n.base.Reorg(n.ctx, client.Reorg{Depth: 1, Inject: [][]byte{deposit.Encoded}}))
	return deposit.ID
}

func TestARestartAsksOnlyForTheLastBlockAndTheExplorerKeepsTheOthers(t *testing.T) {
	n := newStillNetwork(t)
	n.mineTo(70)
	n.depositAtTip(scenario.Alice)
	n.mineTo(80)
	n.followerNode.stop()

	saved := must(openStore(n.cfg.Dir, n.cfg.Genesis, false, parallel.Serial, quiet))
	next, _ := saved.core.Resume()
	if progress := saved.core.Progress(); next != 80 || !progress.Replaying {
		t.Errorf("it asks for block %d, and has %+v", next, progress)
	}
	check(saved.close())

	n.startFollower()
	n.mineTo(81)
	shown := n.overview()
	var deposits uint32
	for _, block := range shown.Blocks {
		deposits += block.Deposits
	}
	if len(shown.Blocks) != 65 || shown.Blocks[0].Height != 17 || deposits != 1 || len(shown.Forks) > 0 || shown.Money.Uncredited != 1 {
		t.Errorf("the explorer shows %v", shown)
	}
}

func TestARestartIsEnoughAfterTheBaseChainHasLostMoreThanAReorgWould(t *testing.T) {
	n := newStillNetwork(t)
	n.mineTo(70)
	n.baseNode.stop()
	backup := t.TempDir()
	check(os.CopyFS(backup, os.DirFS(n.baseCfg.Dir)))
	n.startBase()
	lost := n.depositAtTip(scenario.Alice)
	n.mineTo(125)
	n.await(lost, observed)
	n.followerNode.stop()

	n.baseNode.stop()
	n.baseCfg.Dir = backup
	n.startBase()
	other := n.depositAtTip(scenario.Bob)
	n.startFollower()
	n.mineTo(126)
	n.await(other, observed)
	n.await(lost, reverted)
}

func (n *network) overview() *kestrelv1.GetOverviewResponse {
	explorer := kestrelv1.NewExplorerServiceClient(http.DefaultClient, rpc.URL(n.followerNode.bound.Load().(string)))
	return must(explorer.GetOverview(n.ctx, &kestrelv1.GetOverviewRequest{}))
}
