package protocol_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/merkle"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	vectorsPath  = "../docs/protocol-vectors.json"
	documentPath = "../docs/protocol.md"
)

var names = []string{"alice", "bob", "carol", "dave", "erin", "frank", "grace", "operator", "treasury"}

// Rewriting spares working the vectors out by hand. It is off because they then check nothing. Turn it on only for a
// new version of the protocol. Nothing was measured, and there is no journal entry.
var rewrite = flag.Bool("rewrite", false, "write the test vectors afresh, which changes the protocol")

func request(from protocol.Signer, kind protocol.Kind, to protocol.Key, amount protocol.Amount, nonce protocol.Nonce, expiry protocol.Height) *protocol.Tx {
	return scenario.Sign(testChain, from, protocol.Request{Kind: kind, To: to, Amount: amount, Nonce: nonce, Expiry: expiry})
}

// offer is a transaction that was put to a block, and the block's answer.
type offer struct {
	Tx     string        `json:"tx"`
	Result protocol.Code `json:"result"`
}

// tale is a chain at the real depths, with every kind of transaction in it.
type tale struct {
	*scenario.World
	offers map[protocol.Height][]offer
}

// block puts transactions to the block at a height, and mines those that it takes.
func (s *tale) block(height protocol.Height, txs ...*protocol.Tx) {
	for s.Height() < height-1 {
		must(s.Mine())
	}
	trial := s.Bridge().Open(0, 0, s.Fork[s.Genesis.Params.Eligible(height)].Commitment)
	for _, tx := range txs {
		code := protocol.CodeOf(trial.Add(tx))
		s.offers[height] = append(s.offers[height], offer{hex.EncodeToString(tx.Encoded), code})
		if code == "" {
			if result, waiting, _ := s.Chain.Submit(tx); !waiting {
				panic(fmt.Sprintf("block %d takes a %v that the pool refuses: %v", height, tx.Kind, result.Err))
			}
		}
	}
	must(s.Mine())
}

var story = sync.OnceValue(func() *tale {
	const day, pay, burn, deposit = protocol.DefaultLifetime, protocol.KindPay, protocol.KindBurn, protocol.KindDeposit
	alice := scenario.Alice
	bob := scenario.Bob
	carol := scenario.Carol
	dave := scenario.Dave
	s := &tale{scenario.NewWorld(scenario.Genesis()), map[protocol.Height][]offer{}}
	op := func(tx *protocol.Tx) protocol.Op { return s.Op(tx.Request) }
	fallback := func(clock protocol.Height) *protocol.Tx { return protocol.NewFallback(testChain, clock) }

	withdrawal := request(dave, burn, dave.Key(), protocol.Everything, 9, 2)
	s.block(1, withdrawal, request(carol, deposit, dave.Key(), 300, 0, day), request(carol, protocol.KindTransfer, bob.Key(), 50, 4, day),
		request(carol, deposit, dave.Key(), 1, 4, 0), request(carol, deposit, dave.Key(), 651, 1, 0), request(carol, deposit, dave.Key(), 651, 1, day),
		request(dave, deposit, scenario.Weak, 1, 0, day), request(dave, deposit, scenario.Weak, 0, 0, day), request(dave, deposit, dave.Key(), 1, 0, 0))
	s.block(2, withdrawal, request(bob, pay, carol.Key(), 0, 1, day), request(bob, pay, alice.Key(), 1, 1, 1))
	s.block(3, request(bob, pay, alice.Key(), 20, 1, 3))

	tap := request(alice, pay, bob.Key(), 275, 0, day)
	forged := op(request(bob, pay, alice.Key(), 1, 0, day))
	forged.Amount = 500
	first := s.Batch(protocol.BatchRef{}, s.Mark(1), op(request(alice, pay, dave.Key(), 5, 7, day)), protocol.Advance(1), op(tap), op(tap), forged,
		op(request(alice, pay, dave.Key(), 5, 7, day)), op(request(alice, pay, dave.Key(), 5, 3, 0)), op(request(carol, pay, bob.Key(), 5, 0, day)),
		op(request(bob, burn, bob.Key(), 776, 0, day)), op(request(bob, burn, bob.Key(), 100, 0, day)), op(request(alice, burn, carol.Key(), 40, 3, day)),
		op(request(alice, pay, alice.Key(), 1<<63, 4, day)), op(request(alice, burn, scenario.Weak, 1, 4, day)), op(request(alice, pay, bob.Key(), 0, 4, day)))
	s.block(64, first)
	s.block(65, s.Batch(first.BatchRef(), s.Mark(1)), s.Batch(protocol.BatchRef{}, s.Mark(2), protocol.Advance(1)), first, first)
	s.block(128, s.Claim(0, 2, 7))
	s.block(130, s.Claim(0, 2, 7), s.Claim(0, 2, 8), s.Claim(0, 1, 8))
	s.block(145, fallback(2))
	s.block(146, s.Batch(first.BatchRef(), s.Mark(1)), fallback(1), fallback(2), protocol.NewLastCall(testChain, 3),
		s.Batch(first.BatchRef(), s.Mark(2), op(tap), protocol.Advance(2)))
	s.block(196, s.Batch(first.BatchRef(), s.Mark(100), protocol.Advance(100), op(request(bob, pay, bob.Key(), 1, 2, 100))))
	s.block(260, s.Claim(1, 2, 0))
	s.block(261, s.Claim(2, 3, 0))
	return s
})

// feesAndExits is a second chain, with fees, room for seven accounts, and a backlog of five.
var feesAndExits = sync.OnceValue(func() *tale {
	const day = protocol.DefaultLifetime
	const pay, burn, transfer, deposit = protocol.KindPay, protocol.KindBurn, protocol.KindTransfer, protocol.KindDeposit
	alice := scenario.Alice
	bob := scenario.Bob
	carol := scenario.Carol
	dave := scenario.Dave
	erin := scenario.Signer("erin")
	frank := scenario.Signer("frank")
	grace := scenario.Signer("grace")
	genesis := scenario.Genesis(func(g *protocol.Genesis) {
		g.Params.Fees = protocol.Fees{Account: scenario.Signer("treasury").Key(), Flat: 2, Opening: 50, GapBond: 200}
		g.Params.Space.Accounts = 7
		g.Params.Space.Backlog = 5
	})
	s := &tale{World: scenario.NewWorld(genesis), offers: map[protocol.Height][]offer{}}
	sign := func(from protocol.Signer, kind protocol.Kind, to protocol.Signer, amount protocol.Amount, nonce protocol.Nonce) *protocol.Tx {
		return scenario.Sign(genesis.Chain, from, protocol.Request{Kind: kind, To: to.Key(), Amount: amount, Nonce: nonce, Expiry: day})
	}
	exit := func(from protocol.Signer, height protocol.Height) *protocol.Tx {
		request := protocol.NewExit(genesis.Chain, from, height)
		return must(protocol.DecodeTx(genesis.Chain, request.Encode(genesis.Chain)))
	}

	s.block(1, exit(dave, 0), exit(bob, 1), sign(carol, deposit, dave, 949, 0), sign(carol, deposit, dave, 300, 0),
		sign(carol, transfer, bob, 10, 1), sign(carol, deposit, carol, 1, 2), sign(carol, transfer, erin, 1, 3))
	s.block(2, exit(dave, 0), exit(dave, 1), exit(dave, 1), sign(alice, burn, frank, 49, 0), sign(alice, burn, frank, 60, 0),
		sign(alice, burn, grace, 70, 1), sign(carol, pay, bob, 1, 0))
	s.block(3, sign(bob, pay, alice, 1, 0), sign(bob, pay, alice, 1, 1), exit(carol, 2))

	// Ten gaps fit a balance of 400 or more, and nine one of 200.
	ops := []protocol.Op{protocol.Advance(3)}
	for i := range protocol.Nonce(11) {
		ops = append(ops, s.Op(sign(alice, pay, bob, 1, 3+2*i).Request))
	}
	ops = append(ops, s.Op(sign(alice, pay, bob, 500, 24).Request), s.Op(sign(alice, pay, bob, 1, 4).Request), s.Op(sign(alice, pay, bob, 1, 6).Request))
	ops[1].Attempt = 1 << 63
	s.block(67, s.Batch(protocol.BatchRef{}, s.Mark(3), ops...))
	s.block(130, exit(dave, 129))
	s.block(132, exit(dave, 1), exit(dave, 130), exit(bob, 0), s.Claim(0, 3, 1), s.Claim(1, 3, 1), s.Claim(2, 3, 1), sign(carol, transfer, grace, 1, 4))
	s.block(276, protocol.NewFallback(genesis.Chain, 132))
	s.block(341, s.Claim(3, 4, 1))
	return s
})

type object = map[string]any

func chainVectors(s *tale) object {
	var blocks, receipts, accounts []object
	for _, frame := range s.Fork {
		if offers := s.offers[frame.Block.Height]; len(offers)+len(frame.Block.Txs) > 0 || frame.Block.Height == 0 {
			blocks = append(blocks, object{"height": frame.Block.Height, "offers": offers, "block": hex.EncodeToString(frame.Block.Encode()), "hash": frame.Block.Hash()})
		}
		for _, r := range frame.Receipts {
			receipt := object{"block": frame.Block.Height, "failure": r.Failure, "moved": uint64(r.Moved)}
			if r.Covered {
				receipt["covered"] = true
			}
			if r.Voided {
				receipt["voided"] = true
			}
			receipts = append(receipts, receipt)
		}
	}
	for _, rider := range []protocol.Signer{scenario.Alice, scenario.Bob, scenario.Dave} {
		key := rider.Key()
		leaf, proof, err := s.Tip().Engine.ProveAccount(&key)
		if err != nil {
			continue
		}
		accounts = append(accounts, object{
			"key": key.Hex(), "balance": uint64(leaf.Balance), "next_nonce": leaf.NextNonce, "gaps_hash": leaf.GapsHash, "leaf": leaf.Hash(), "path": proof.Path,
		})
	}
	settled := s.Tip().Block.Settled
	base := object{}
	for _, name := range names {
		key := scenario.Signer(name).Key()
		balance, _ := s.Chain.Tip().Account(&key)
		base[name] = uint64(balance)
	}
	final := s.Fork[settled.Height].Engine.Checkpoint
	return object{
		"genesis": hex.EncodeToString(s.Genesis.Encode()), "blocks": blocks, "receipts": receipts, "accounts": accounts, "base_balances": base,
		"state_root": settled.StateRoot, "burn_root": settled.BurnRoot, "checkpoint": hex.EncodeToString(codec.Encode(final.Write)),
	}
}

func treeVectors() (trees []object) {
	var tree merkle.Tree
	tree.Update(7, nil, func(i int) protocol.Hash { return sha256.Sum256([]byte{byte(i)}) }, parallel.Serial)
	for size := range tree.Size() + 1 {
		paths := [][]protocol.Hash{}
		for i := range size {
			paths = append(paths, append([]protocol.Hash{}, tree.Prove(i, size).Path...))
		}
		trees = append(trees, object{"root": tree.Root(size), "paths": paths})
	}
	return trees
}

func nonceVectors() (runs []object) {
	for _, run := range []struct {
		odd    protocol.Nonce
		nonces []protocol.Nonce
	}{{0, []protocol.Nonce{0, 1, 1, 10, 5, 2, 9, 5}}, {protocol.MaxGaps, []protocol.Nonce{5000, 0, 2, 3000, 4000, 4, 6}}} {
		var window protocol.Nonces
		for i := range run.odd {
			window, _ = window.Spend(2*i + 1)
		}
		fresh := make([]bool, len(run.nonces))
		for i, nonce := range run.nonces {
			window, fresh[i] = window.Spend(nonce)
		}
		runs = append(runs, object{"first_use_odd": run.odd, "nonces": run.nonces, "fresh": fresh, "next_nonce": window.Next, "gaps_hash": window.GapsHash()})
	}
	return runs
}

// formVectors are byte strings that are no transaction.
func formVectors() (offers []offer) {
	tap := fare()
	batch := story().Fork[65].Block.Txs[0].Encoded
	claim := story().Tip().Block.Txs[0].Encoded
	withOps := func(ops ...byte) []byte {
		digest := sha256.Sum256(append([]byte{5}, ops...))
		return slices.Concat(batch[:113], digest[:], batch[145:209], ops)
	}
	exitWith := func(change func(*protocol.Request)) []byte {
		exit := protocol.NewExit(testChain, scenario.Alice, 0)
		change(&exit)
		exit.Sign(testChain, scenario.Alice)
		return exit.Encode(testChain)
	}
	for _, encoded := range [][]byte{
		exitWith(func(r *protocol.Request) { r.To = scenario.Bob.Key() }), exitWith(func(r *protocol.Request) { r.Amount = 1 }),
		exitWith(func(r *protocol.Request) { r.Nonce = 1 }), exitWith(func(r *protocol.Request) { r.Expiry-- }),
		slices.Concat(claim[:33], []byte{byte(protocol.KindPay)}, claim[34:]),
		testChain[:], tap.Encode(protocol.Hash{}), append(testChain[:], 10), tap.Encode(testChain)[1:], append(tap.Encode(testChain), 0),
		withOps(0, 0x80, 0), withOps(3), withOps(slices.Concat([]byte{1, 0x80, 0x80, 0x80, 0x80, 0x10}, make([]byte, 68))...),
		withOps(0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 2), slices.Concat(batch[:209], []byte{0, 1}),
		claim[:len(claim)-1], claim[:len(claim)-32], slices.Concat(claim, make([]byte, 64*32)),
		withOps(slices.Concat([]byte{10}, make([]byte, 8+69))...),
	} {
		_, err := protocol.DecodeTx(testChain, encoded)
		offers = append(offers, offer{hex.EncodeToString(encoded), protocol.CodeOf(err)})
	}
	return offers
}

func vectors() []byte {
	var signatures []object
	for i, c := range edgeCases() {
		if i < 7 || i%15 == 7 { // of the 196 pairs of small order, one for each encoding
			signatures = append(signatures, object{"case": c.name, "request": hex.EncodeToString(c.request.Encode(testChain)), "valid": c.valid})
		}
	}
	keys := object{}
	for _, name := range names {
		keys[name] = scenario.Signer(name).Key().Hex()
	}
	tap := fare()
	op := story().Op(&tap)
	admitted := op
	admitted.Attempt = scenario.Operator.EncryptAttempt(tap.ID(testChain), 7)
	exit := protocol.NewExit(testChain, scenario.Alice, 7)
	return append(must(json.MarshalIndent(object{
		"keys": keys, "genesis": hex.EncodeToString(scenario.Genesis().Encode()), "chain_id": testChain,
		"payment":    object{"request": hex.EncodeToString(tap.Encode(testChain)), "id": tap.ID(testChain), "operation": hex.EncodeToString(op.Append(nil))},
		"signatures": signatures, "trees": treeVectors(), "nonces": nonceVectors(), "undecodable": formVectors(), "chain": chainVectors(story()),
		"exit": object{"request": hex.EncodeToString(exit.Encode(testChain)), "id": exit.ID(testChain)}, "chain_with_fees": chainVectors(feesAndExits()),
		"addresses": addressVectors(), "seeds": seedVectors(), "tickets": ticketVectors(),
		"orders": orderVectors(), "order_window": orderWindowVectors(), "appointment": appointmentVector(),
		"genesis_with_owner":      object{"file": hex.EncodeToString(withOrders().Genesis.Encode()), "owner": scenario.Owner.Key().Hex(), "chain_id": withOrders().Genesis.Chain},
		"chain_with_appointments": chainVectors(appointed()), "chain_with_orders": chainVectors(withOrders()),
		"admitted_payment": object{"attempt": 7, "operation": hex.EncodeToString(admitted.Append(nil))},
		"version_5":        version5Vectors(),
	}, "", " ")), '\n')
}

func TestVectors(t *testing.T) {
	if *rewrite {
		if err := os.WriteFile(vectorsPath, vectors(), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(vectors(), must(os.ReadFile(vectorsPath))) {
		t.Fatalf("the code no longer gives %s: the protocol has changed", vectorsPath)
	}
}

func TestTheDocumentShowsTrueVectorsAndEveryCode(t *testing.T) {
	document := string(must(os.ReadFile(documentPath)))
	example := string(must(os.ReadFile("README.md")))
	known := string(vectors())
	for _, encoding := range torsionEncodings() {
		known += hex.EncodeToString(encoding[:])
	}
	for _, shown := range regexp.MustCompile(`\b([0-9a-f]{64,}|(kes|ord)1\w+)\b`).FindAllString(document+example, -1) {
		if !strings.Contains(known, shown) {
			t.Errorf("%s is in no vector", shown)
		}
	}
	classes := map[protocol.Class]string{protocol.Refused: "refused", protocol.TryAgain: "try again", protocol.Unknown: "unknown"}
	for _, match := range regexp.MustCompile(`Code = "(\w+)"`).FindAllStringSubmatch(string(must(os.ReadFile("errors.go"))), -1) {
		code := protocol.Code(match[1])
		class := classes[code.Class()]
		if code.Early() {
			class += ", early"
		}
		if row := fmt.Sprintf("| `%s` | %s |", code, class); !strings.Contains(document, row) {
			t.Errorf("the table of errors has no row %s", row)
		}
	}
}
