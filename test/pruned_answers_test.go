package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// steppedChain makes a block only when it is told to. Its first follower prunes each as soon as it may, and its second none.
type steppedChain struct {
	shell
	floor      atomic.Uint64 // the first position that prunedBase keeps
	prunedBase string
}

func newSteppedChain(t *testing.T) *steppedChain {
	config := devnet.Config{Base: 1, Sequencers: 1, Gateways: 1, Followers: 2, Genesis: testGenesis(), Flags: map[string][]string{"follower:0": {"--keep=1ms"}}}
	config.Genesis.Params.BlockTime = time.Hour
	c := &steppedChain{shell: newWorld(t, config).shell()}
	const receipts = kestrelv1.BaseServiceGetReceiptsProcedure
	whole := kestrelv1.NewBaseServiceClient(&http.Client{Transport: rpc.NewTransport(nil)}, rpc.URL(c.api("base:0")))
	c.prunedBase = c.liar(c.api("base:0"), lies{receipts: connect.NewUnaryHandlerSimple(receipts,
		func(ctx context.Context, asked *kestrelv1.GetReceiptsRequest) (*kestrelv1.GetReceiptsResponse, error) {
			if slices.ContainsFunc(asked.Positions, func(position uint64) bool { return position < c.floor.Load() }) {
				return nil, rpc.ToWire(protocol.Pruned)
			}
			return whole.GetReceipts(ctx, asked)
		})})
	return c
}

// step makes a block, and waits for both followers.
func (c *steppedChain) step() protocol.Header {
	c.run("mine 1")
	tip := c.tip()
	for _, follower := range c.follower.Each() {
		c.until("a follower", func() bool {
			status, err := follower.Status(c.ctx, protocol.Hash{})
			return err == nil && status.Height == uint64(tip.Height)
		})
	}
	return tip
}

// live makes a history, and returns every question about it, and the wallet that has its payout.
func (c *steppedChain) live(random *rand.Rand) (questions []string, payer string) {
	names := []string{"alice", "bob", "carol"}
	var sales []answer
	for range 3 {
		random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		bill := fmt.Sprintf("%s %s %d --order %s", names[0], names[1], 1+random.IntN(9), c.newBill())
		sales = append(sales, c.run("pay %s", bill))
		questions = append(questions, "pay "+bill, "transfer "+bill, "status "+sales[len(sales)-1].ID)
		c.step()
	}
	payer = c.TempDir()
	payout := "payout alice " + c.writeFile("list.csv", fmt.Sprintf("account,amount\nbob,1\ncarol,2\n%v,3\n", unlisted(1<<40).Key()))
	paying := c.with("KESTREL_WALLET="+payer).start("%s", payout)
	for c.step().Queue.Length == 0 {
		time.Sleep(100 * time.Millisecond)
	}
	paying.wantStatus(0)
	burn := c.run("withdraw carol 2")
	for c.run("status %s", sales[0].ID).State != "final" {
		c.step()
	}
	since := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(since))
	refund := c.run("refund %s", sales[0].ID)
	for c.run("status %s", refund.ID).State != "posted" {
		c.step()
	}
	questions = append(questions, payout, "refund "+sales[0].ID, "status "+refund.ID, "status "+burn.ID)
	for _, name := range names {
		questions = append(questions, "history "+name, "statement "+name+" --from "+since.Format(time.RFC3339))
	}
	return append(questions, "balance bob", "statement bob"), payer
}

var finality = regexp.MustCompile(`"final":\w+`)

// isEventful reports whether a block, or one beside it, has a run. The next must be the last that is final.
func (c *steppedChain) isEventful(height protocol.Height) bool {
	before, err := c.base.Header(c.ctx, height.Minus(2)+protocol.FinalityDepth)
	c.must(err)
	return before.Settled.Position != c.tip().Settled.Position
}

// Each question is put to whole nodes, to pruned ones, and to both, with the floor below, at and above every block that has a run.
func TestEveryCommandAnswersAsOnAWholeClusterOrSaysThatItCannotTell(t *testing.T) {
	c := newSteppedChain(t)
	questions, payer := c.live(rand.New(rand.NewPCG(50, 0)))
	end := c.tip().Height
	ask := func(question string, followers, base []string) (output string, cannotTell bool) {
		dir := t.TempDir()
		c.must(os.CopyFS(dir, os.DirFS(payer)))
		command := c.command("%s --wallet %s --dir %s --follower %s --base %s --json", question, dir, c.net.File().Dir(), strings.Join(followers, ","), strings.Join(base, ","))
		printed, _ := command.Output()
		var last answer
		_ = json.Unmarshal(printed[bytes.LastIndexByte(bytes.TrimSpace(printed), '\n')+1:], &last)
		code := last.Error.Code
		isPartial := last.State == "unverified" || last.Cursor != "" || strings.Contains(last.Error.Detail, "may have paid it")
		if strings.HasPrefix(question, "payout") && code == "" { // which must have paid each row, and need not know that to be final yet
			printed = finality.ReplaceAll(printed, nil)
		} else if strings.HasPrefix(question, "payout") {
			return string(printed), false
		}
		return string(printed), isPartial || code == protocol.Pruned || code == protocol.OutcomeUnknown || code == wallet.RefundUnknown
	}
	followers := c.net.File().Followers
	base := []string{c.prunedBase, c.api("base:0")}
	doubts := 0
	for tip := c.tip(); tip.Settled.Height <= end+1; {
		c.floor.Store(uint64(tip.Settled.Position))
		tip = c.step()
		if !c.isEventful(tip.Settled.Height - 1) {
			continue
		}
		questions = slices.DeleteFunc(questions, func(question string) bool {
			var want, pruned, both string
			var cannotTell bool
			var asking sync.WaitGroup // the chain stands still meanwhile
			asking.Go(func() { want, _ = ask(question, followers[1:], base[1:]) })
			asking.Go(func() { pruned, cannotTell = ask(question, followers[:1], base[:1]) })
			asking.Go(func() { both, _ = ask(question, followers, base) })
			asking.Wait()
			isWrong := both != want || pruned != want && !cannotTell
			if isWrong {
				t.Errorf("with the floor at %d, %s gives\n%swith pruned nodes\n%sand with both\n%s", tip.Settled.Height-1, question, want, pruned, both)
			} else if pruned != want {
				doubts++
			}
			return isWrong
		})
	}
	c.check(doubts > 0, "nothing pruned")
}
