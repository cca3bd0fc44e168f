package sim

import (
	"maps"
	"slices"

	basemachine "github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/lab/oracle"
	"github.com/kestrel-transit/kestrel/protocol"
)

// fork is the observer's book of the base chain, kept from whichever node applies a
// command first. Package model says which operations succeed; the checker holds the
// blocks to the promises, and what needs balances or a node's insides is worked out here.
type fork struct {
	frames     []*frame            // the current fork, by height
	checker    *audit.ChainChecker // has seen the same fork
	known      map[protocol.Hash]*frame
	effects    map[protocol.Signature]effect // of the requests that succeeded on the current fork
	executed   []protocol.Entry              // the longest run of the queue that any fork has processed
	everPosted []*protocol.Tx                // sequencer batches, abandoned ones included
	// troubled is the last height at which P7's exception was in sight: the inbox's
	// last sequencer batch was late, or a fallback was ahead of it.
	troubled protocol.Height
	stolen   []protocol.Hash // the batches that a thief has signed
	robbed   bool            // some fork has held one
}

// frame is a block, and the books after it.
type frame struct {
	block     *protocol.Block
	model     *oracle.Ledger
	balances  map[protocol.Key]protocol.Amount
	processed int
	position  protocol.Position
	took      []protocol.Signature
	claimed   []protocol.BurnIndex
	runs      []run // of the requests in this block's batches
}

type effect struct {
	height   protocol.Height
	position protocol.Position
	queuedAt protocol.Height // 0 if it came in a batch
}

func (f *fork) tip() *frame             { return f.frames[len(f.frames)-1] }
func (f *fork) height() protocol.Height { return protocol.Height(max(len(f.frames), 1) - 1) }

func (f *fork) holds(header *protocol.Header) bool {
	return header.Height <= f.height() && f.frames[header.Height].block.Header == *header
}

func (w *world) openBooks() {
	origin := &frame{
		block: &protocol.Block{Header: basemachine.NewInline(w.genesis, new(newShelf()), silent).Bridge().Head()},
		model: oracle.NewLedger(w.genesis.Genesis, w.genesis.Chain), balances: map[protocol.Key]protocol.Amount{},
	}
	for i, balance := range w.genesis.Balances {
		origin.balances[w.genesis.Keys[i]] = balance
	}
	w.fork = fork{
		frames: []*frame{origin}, known: map[protocol.Hash]*frame{origin.block.Hash(): origin},
		effects: map[protocol.Signature]effect{},
	}
	burnsAfter := func(height protocol.Height) []protocol.Burn { return w.fork.frames[height].model.Rollup.Burns }
	w.fork.checker = audit.NewChainChecker(w.genesis.Genesis, burnsAfter, func(promise audit.Promise, format string, args ...any) {
		w.require(false, string(promise)+": "+format, args...)
	})
	w.verdicts = newVerdicts()
	w.batches = newBatches()
	w.readiness.proposals = map[*protocol.Request]int{}
}

// follow brings the books up to a node's tip.
func (w *world) follow(node *basemachine.Inline) {
	f := &w.fork
	tip := node.Bridge().Head()
	old := f.height()
	w.require(tip.Height >= old, "P4: the height fell to %d", tip.Height)
	var added []*protocol.Block
	for header := tip; !f.holds(&header); {
		block, err := node.Block(header.Height)
		w.must(err)
		added = append(added, block)
		w.require(header.Height > old.Minus(w.params.Depths.Reorg), "P4: block %d was fixed, and has been replaced", header.Height)
		if f.frames[min(header.Height-1, old)].block.Hash() == header.Parent {
			break
		}
		header, err = node.Header(header.Height - 1)
		w.must(err)
	}
	if len(added) == 0 {
		return
	}
	w.unwind(tip.Height - protocol.Height(len(added)))
	for _, block := range slices.Backward(added) {
		w.extend(block)
	}
	queue := f.tip().model.Queue
	w.require(len(queue) >= len(f.executed) && slices.Equal(queue[:len(f.executed)], f.executed), "P2: a reorg took an entry that had been processed")
	w.checkAccounts(node.Bridge())
	w.takeInFixedBlocks()
	if w.crowd.members != nil {
		w.city.spawn(w.besiege)
	}
	if tip.Inbox.Clock > tip.Inbox.BatchClock || tip.Inbox.BatchClock < w.params.Overdue(tip.Height+1) {
		f.troubled = max(f.troubled, tip.Height)
	}
}

// checkAccounts compares what no header covers: base balances and turns.
func (w *world) checkAccounts(tip *bridge.Bridge) {
	ledger := w.fork.tip().model
	head := tip.Head()
	keys := ledger.BaseAccounts()
	money := head.Locked - head.Claimed
	for _, key := range keys {
		balance, _ := tip.Account(&key)
		money += balance
	}
	issued := w.genesis.Locked()
	for _, balance := range w.genesis.BaseBalances {
		issued += balance
	}
	w.require(money == issued, "P1: base accounts and the bridge hold %d, of %d at genesis", money, issued)

	for _, key := range keys {
		balance, _ := tip.Account(&key)
		w.require(balance == ledger.Balance(key), "P1: an account has %d on the base chain, and not %d", balance, ledger.Balance(key))
		activity, _ := tip.Activity(&key)
		turn := ledger.Turn(key)
		w.require(activity.Turn == turn, "P9: an account has turn %d, and on this fork should have %d", activity.Turn, turn)
	}
}

func (w *world) unwind(to protocol.Height) {
	f := &w.fork
	if to < f.height() {
		w.tell("a reorg goes back to block %d", to)
		w.reach("reorg")
		w.restartWaits()
	}
	if f.frames[to].model.Mandate() != f.tip().model.Mandate() {
		w.reach("appointment undone by a reorg")
		w.batches.keyWentBack = true
	}
	for _, orphan := range f.frames[to+1:] {
		for _, signature := range orphan.took {
			delete(f.effects, signature)
		}
	}
	f.frames = f.frames[:to+1]
	f.checker.Rewind(to)
}

func (w *world) extend(block *protocol.Block) {
	f := &w.fork
	parent := w.fork.tip()
	next := &frame{
		block: block, model: parent.model.Next(), balances: maps.Clone(parent.balances),
		processed: parent.processed, position: parent.position, claimed: slices.Clip(parent.claimed),
	}
	for _, tx := range block.Txs {
		if tx.Kind != protocol.KindLastCall {
			refusal := next.model.Add(tx)
			w.require(refusal == "", "P6: block %d holds a %v that the rules refuse: %s", block.Height, tx.Kind, string(refusal))
		}
	}
	next.model.Close()
	want := next.model.Header()
	want.Parent = parent.block.Hash()
	want.Fork = block.Fork
	want.TimeMs = block.TimeMs
	want.TxHash = protocol.TxHash(block.Txs)
	w.require(block.Header == want, "P6: block %d has the header\n%+v\nand not\n%+v", block.Height, &block.Header, &want)
	f.frames = append(f.frames, next)
	f.known[block.Hash()] = next
	f.checker.Add(block)
	for _, tx := range block.Txs {
		w.enter(next, tx)
	}
	w.checkSolvency(next)
	w.checkQueue(next, len(parent.model.Queue))
	w.checkWaits(parent.model, next.model)
	w.checkRuns(next)
}

// checkQueue looks at the entries from first on, which are new.
func (w *world) checkQueue(f *frame, first int) {
	queue := f.model.Queue
	for i := first; i < len(queue); i++ {
		request := &queue[i].Request
		for earlier := range i {
			if queue[earlier].Request.Signature == request.Signature {
				w.require(false, "P9: the %v of block %d is queued again in block %d", request.Kind, queue[earlier].Height, f.block.Height)
			}
		}
		if request.Kind == protocol.KindExit {
			w.reach("exit queued")
		}
	}
	if f.model.Narrowed() {
		w.reach("lanes narrowed")
	}
	w.must(f.model.CheckBacklog())
}

// waitsSince reports whether an entry of that block or an earlier one is unprocessed.
func (f *frame) waitsSince(height protocol.Height) bool {
	return f.processed < len(f.model.Queue) && f.model.Queue[f.processed].Height <= height
}

func (w *world) enter(f *frame, tx *protocol.Tx) {
	switch {
	case tx.IsFallback():
		w.tell("a %v for block %d is mined", tx.Kind, tx.Clock)
		w.reach(tx.Kind.String() + " mined")
		w.advance(f, tx.Clock)
		w.fork.troubled = max(w.fork.troubled, f.block.Height) // the sequencer's batches may follow in the same block
	case tx.Batch != nil:
		w.batches.mined[tx.ID] = true
		w.noteIfStolen(tx)
		for _, op := range tx.Batch.Ops.All() {
			switch {
			case op.Kind == protocol.KindAdvance:
				w.advance(f, op.Clock)
			case op.Mode == protocol.Draw:
				w.payFromFloat(f, f.model.Accounts()[op.To], f.model.Rollup.Outcomes[f.position].Moved)
				w.reach("draw mined")
				f.position++
			default:
				request := w.signedAs(op.Signature)
				f.runs = append(f.runs, run{request: request, outcome: f.model.Rollup.Outcomes[f.position], position: f.position, attempt: op.Attempt, mode: op.Mode})
				w.execute(f, request, effect{})
			}
		}
	case tx.Appointment != nil:
		w.tell("epoch %d is mined", tx.Appointment.Epoch)
		w.reach("appointment mined")
	case tx.Claim != nil:
		f.claimed = append(f.claimed, tx.Claim.Index)
		w.reach("claim paid")
		w.noteClaim(f, &tx.Claim.Burn)
	}
}

func (w *world) noteClaim(f *frame, burn *protocol.Burn) {
	switch {
	case burn.Exit:
		w.reach("claim of an exit paid")
	case !f.model.HasBaseAccount(burn.Recipient):
		w.reach("claim paid to the burner")
	case !w.fork.frames[f.block.Height-1].model.HasBaseAccount(burn.Recipient):
		w.reach("claim opened an account")
	}
}

func (w *world) advance(f *frame, clock protocol.Height) {
	for ; f.waitsSince(clock); f.processed++ {
		entry := &f.model.Queue[f.processed]
		credited := w.execute(f, &entry.Request, effect{queuedAt: entry.Height})
		w.require(credited || entry.Request.Kind != protocol.KindDeposit, "P2: deposit %d was not credited", f.processed)
		if f.processed == len(w.fork.executed) {
			w.fork.executed = append(w.fork.executed, *entry)
		}
	}
}

// execute enters the next operation in the books, and reports whether it succeeded.
func (w *world) execute(f *frame, r *protocol.Request, e effect) bool {
	outcome := f.model.Rollup.Outcomes[f.position]
	w.trail(r, "runs at %d, queued in block %d: %+v", f.position, e.queuedAt, outcome)
	f.position++
	if r.Kind == protocol.KindExit {
		w.require(outcome.Moved == f.balances[r.From], "P9: an exit takes %d of %d: %s", outcome.Moved, f.balances[r.From], string(outcome.Failure))
	}
	if outcome.Covered {
		w.payFromFloat(f, r.To, outcome.Moved)
		w.requireNotRefused(r)
	}
	if outcome.Failure != "" {
		return false
	}
	_, again := w.fork.effects[r.Signature]
	w.require(!again, "P1: one signed %v took effect twice", r.Kind)
	w.noteCharge(r)
	w.requireNotRefused(r)
	e.height = f.block.Height
	e.position = f.position - 1
	w.fork.effects[r.Signature] = e
	f.took = append(f.took, r.Signature)
	if r.Kind != protocol.KindDeposit {
		w.require(f.balances[r.From] >= outcome.Moved, "P1: a %v overdraws its account", r.Kind)
		f.balances[r.From] -= outcome.Moved
	}
	if !r.Kind.Burns() {
		f.balances[r.To] += outcome.Moved
	}
	return true
}

func (w *world) payFromFloat(f *frame, to protocol.Key, amount protocol.Amount) {
	w.require(f.balances[protocol.FloatKey] >= amount, "P1: the float is overdrawn")
	f.balances[protocol.FloatKey] -= amount
	f.balances[to] += amount
}

func (w *world) checkSolvency(f *frame) {
	var held, claimed protocol.Amount
	locked := w.genesis.Locked()
	for _, balance := range f.balances {
		held += balance
	}
	for i, burn := range f.model.Rollup.Burns {
		held += burn.Amount
		if slices.Contains(f.claimed, protocol.BurnIndex(i)) {
			claimed += burn.Amount
		}
	}
	for i, entry := range f.model.Queue {
		if entry.Request.Kind == protocol.KindDeposit {
			locked += entry.Request.Amount
			if i >= f.processed {
				held += entry.Request.Amount
			}
		}
	}
	w.require(held == locked && f.block.Locked == locked && f.block.Claimed == claimed,
		"P1: %v is held and %v claimed of %v locked, and block %d says %v of %v", held, claimed, locked, f.block.Height, f.block.Claimed, f.block.Locked)
}
