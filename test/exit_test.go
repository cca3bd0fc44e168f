package test

import (
	"encoding/hex"
	"flag"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

var floodAccounts = flag.Int("flood-accounts", 128, "how many accounts flood the queue ahead of an exit, each with 64 forced payments and 64 dust burns")

// lyingGateway passes everything on to an honest gateway, but names its own choice as any account's next nonce.
func (w *world) lyingGateway(nonce protocol.Nonce) string {
	lie := &kestrelv1.GetConfirmedAccountResponse{Balance: uint64(startRollup), NextNonce: uint64(nonce)}
	return w.liar(w.net.File().Gateways[0], lies{kestrelv1.GatewayServiceGetConfirmedAccountProcedure: always(lie)})
}

// Whatever is in the queue is public. While an exit had a nonce, a gateway could name it as the rider's next one.
func TestALyingGatewayAndOneFareCannotVoidAnExit(t *testing.T) {
	config := roomy()
	config.Base = 1
	config.Sequencers = 1
	config.Gateways = 1
	config.Followers = 1
	w := newWorld(t, config)
	s := w.laptop()
	base := w.net.File().Base[0].API
	exit := s.start("exit alice --rounds 1 --base %s", base)
	w.until("the exit to be queued", func() bool { return w.tip().Queue.Length == 1 })
	entries, _, err := w.base.Queue(w.ctx, 1, w.tip().Height, 0)
	w.must(err)
	queued := entries[0].Request

	fare := s.run("pay alice metro 2.75 --base %s --gateway %s", base, w.lyingGateway(queued.Nonce))
	s.check(fare.State == "confirmed", fare)
	result := exit.next("the result", func(line answer) bool { return line.Step == "" })
	s.check(result.Complete && result.Claimed == startRollup-2_75, result)
	exit.wantStatus(0)
	w.wantBase(w.alice, startBase+startRollup-2_75)

	// The exit shows under its ID with or without a follower, and in her history.
	id := queued.ID(w.chain).String()
	s.says("status "+id+" --base "+base, "exit 9997.25 for alice", "claimed in block")
	w.shell().says("status "+id, "exit 9997.25 for alice", "claimed in block")
	w.shell().says("history alice", "exit 9997.25 for alice", "claimed in block", "pay 2.75")
}

// countingProxy relays TCP connections to a node, and counts the bytes that come back.
func (w *world) countingProxy(target string) (address string, downloaded *atomic.Int64) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	downloaded = new(atomic.Int64)
	var relays sync.WaitGroup
	relay := func(caller net.Conn) {
		defer caller.Close()
		node, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		relays.Go(func() {
			defer node.Close()
			_, _ = io.Copy(node, caller) // it ends when either side does
		})
		_, _ = io.Copy(countingWriter{Writer: caller, count: downloaded}, node)
	}
	relays.Go(func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			relays.Go(func() { relay(caller) })
		}
	})
	w.Cleanup(func() {
		listener.Close()
		relays.Wait()
	})
	return listener.Addr().String(), downloaded
}

type countingWriter struct {
	io.Writer
	count *atomic.Int64
}

func (c countingWriter) Write(data []byte) (int, error) {
	c.count.Add(int64(len(data)))
	return c.Writer.Write(data)
}

// The deadline is the default one, since what an exit reads while it waits counts too. The genesis,
// the waiting entries and the proofs of the dust that pays her are each over the limit by themselves.
func TestAnExitDownloadsLittleWhateverTheChainAndTheQueue(t *testing.T) {
	const (
		limit        = 1_000_000
		idleAccounts = 25_000
		chainLength  = 2000
	)
	genesis := testGenesis()
	genesis.Params.BlockTime = 25 * time.Millisecond
	genesis.Params.Deadline = protocol.DefaultDeadline
	for number := range uint64(*floodAccounts + idleAccounts) {
		key := protocol.Key{1, 0xff, byte(number >> 16), byte(number >> 8), byte(number)}
		if number < uint64(*floodAccounts) {
			key = unlisted(number).Key()
		}
		genesis.Keys = append(genesis.Keys, key)
		genesis.Balances = append(genesis.Balances, 10_00)
		genesis.BaseBalances = append(genesis.BaseBalances, 0)
	}
	w := newWorld(t, devnet.Config{Genesis: genesis, Base: 1}, "base")
	w.waitBlocks(1) // the genesis cannot be replaced
	w.skipTo(chainLength)

	var flood [][]byte
	for number := range uint64(*floodAccounts) {
		attacker := unlisted(number)
		for range protocol.DefaultSpace.ForcedPerAccount {
			flood = append(flood, w.force(protocol.KindPay, attacker, w.metro, 1).bytes)
			flood = append(flood, w.force(protocol.KindBurn, attacker, w.alice, 1).bytes)
		}
	}
	for _, result := range w.base.Submit(w.ctx, flood...) {
		w.must(result.Err)
	}

	proxy, downloaded := w.countingProxy(w.net.File().Base[0].API)
	s := w.laptop()
	_, result := s.try("exit alice --base %s", proxy)
	accounts, err := w.base.Accounts(w.ctx, w.alice.Key())
	w.must(err)
	s.check(result.Claimed >= startRollup && accounts[0].Balance >= startBase+startRollup, result)
	tip := w.tip()
	s.check(int(tip.Settled.Burns) == len(flood)/2+1, tip.Settled)
	t.Logf("the exit downloaded %d bytes, from a chain of %d blocks with %d entries and %d burns", downloaded.Load(), tip.Height, tip.Queue.Length, tip.Settled.Burns)
	if downloaded.Load() >= limit {
		t.Errorf("that is not under %d", limit)
	}

	downloaded.Store(0)
	balance := s.run("balance alice --base %s", proxy)
	s.check(balance.Proved && string(balance.Final) == "0", balance)
	if downloaded.Load() >= limit {
		t.Errorf("her balance took %d bytes", downloaded.Load())
	}
}

// keyFile makes a rider whose key nobody else knows, and returns the path that the command line knows her by.
func keyFile(t *testing.T, number byte) (*rider, string) {
	seed := [32]byte{0xfe, number}
	path := filepath.Join(t.TempDir(), "key")
	err := os.WriteFile(path, []byte(hex.EncodeToString(seed[:])), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	return &rider{Signer: protocol.NewSigner(seed)}, path
}

func TestAProductionChainChargesForAllButTheWayOut(t *testing.T) {
	rich, richKey := keyFile(t, 1)
	friend, friendKey := keyFile(t, 2)
	newcomer, newcomerKey := keyFile(t, 3)
	payee, _ := keyFile(t, 4)
	genesis := &protocol.Genesis{
		Params:       protocol.Params{BlockTime: testBlockTime, Deadline: protocol.MinDeadline},
		Keys:         []protocol.Key{rich.Key()},
		Balances:     []protocol.Amount{50_00},
		BaseBalances: []protocol.Amount{100_00},
	}
	w := newWorld(t, devnet.Config{Genesis: genesis, Production: true, Base: 1}, "base")
	s := w.laptop().with("KESTREL_BASE=" + w.net.File().Base[0].API).with("KESTREL_DIR=")
	for _, flag := range []string{"--fee", "--opening-fee", "--gap-bond"} {
		accounts := filepath.Join(t.TempDir(), "accounts.csv")
		w.must(os.WriteFile(accounts, []byte("account,rollup,base\n"+rich.Key().String()+",1,1\n"), 0o644))
		w.laptop().fails(1, protocol.Malformed, "init --accounts %s %s 0", accounts, flag)
	}

	// What each command says that it will cost is what the chain takes.
	left := genesis.BaseBalances[0]
	costs := func(fee protocol.Amount, format string, to *rider) {
		t.Helper()
		sent := s.run(format, richKey, to.Key())
		s.check(sent.Fee == fee, sent)
		left -= sent.Amount + fee
		w.wantBase(rich, left)
	}
	costs(1_01, "transfer %s %v 5", friend)
	costs(1, "transfer %s %v 5", friend)
	costs(1_01, "deposit %s 7 --to %v", friend)
	costs(1_01, "deposit %s 7 --to %v", newcomer) // both of her accounts for one fee
	costs(1, "deposit %s 7 --to %v", newcomer)
	s.fails(1, protocol.InsufficientFunds, "deposit %s 10", friendKey)
	s.says("deposit "+friendKey+" 9.99", "The fee is 0.01, so this takes 10.00")
	w.wantBase(friend, 0)

	s.fails(1, protocol.BelowFee, "force burn %s 0.99 --to %v", richKey, payee.Key())
	s.run("force burn %s 3 --to %v", richKey, payee.Key())
	exit := s.run("exit %s", newcomerKey)
	s.check(exit.Complete && exit.Claimed == 14_00, exit)
	w.wantBase(newcomer, 14_00)
	s.run("claim %v", payee.Key())
	w.wantBase(payee, 2_00) // the claim opened her account

	// Four accounts were opened, and there were six transfers and deposits.
	treasury := s.run("balance %s", w.net.File().FeeKeyPath())
	s.check(string(treasury.Base) == "406", treasury)
	s.run("transfer %s %v 4", w.net.File().FeeKeyPath(), rich.Key())
	w.wantBase(rich, left+4_00)
}
