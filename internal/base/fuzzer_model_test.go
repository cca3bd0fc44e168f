package base

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

// model is the fuzzer's idea of both layers. It is written from docs/protocol.md, shares no code with the
// rules, and spells out their numbers. It keeps the whole state after every block, so a reorg is a truncation.
type model struct {
	genesis  *account.Genesis
	fork     []*modelState // by height
	money    protocol.Amount
	included map[protocol.Hash]chain.Inclusion   // the requests on this fork
	signed   map[protocol.Hash]*protocol.Request // the requests that are not forgeries
	signers  map[protocol.Hash]protocol.Key      // of batches and appointments
	level    level.Level
}

type modelState struct {
	block           *protocol.Block
	base, rollup    map[protocol.Key]modelAccount
	opened          []protocol.Key // by index
	turn, lastExit  map[protocol.Key]protocol.Height
	queue           []protocol.Entry
	processed       int
	clock           protocol.Height
	burns           []protocol.Burn
	paid            map[protocol.BurnIndex]protocol.Height
	locked, claimed protocol.Amount
	receipts        []modelReceipt // by position
	usedTries       []int          // the positions of the failures that used a try
	mandate         protocol.Mandate
}

type modelReceipt struct {
	id      protocol.Hash // zero if it names an account that does not exist
	failure protocol.Code
}

type modelAccount struct {
	balance protocol.Amount
	plain   modelWindow
	tries   modelWindow // counted from 2^63
}

type modelWindow struct {
	next protocol.Nonce
	gaps []protocol.Gap
}

func (w modelWindow) isFresh(nonce protocol.Nonce) bool {
	return nonce >= w.next || slices.ContainsFunc(w.gaps, func(gap protocol.Gap) bool { return gap.From <= nonce && nonce < gap.To })
}

// using returns the window once the nonces from one up to another are used.
func (w modelWindow) using(from, to protocol.Nonce) modelWindow {
	after := modelWindow{next: max(w.next, to)}
	for _, gap := range append(slices.Clone(w.gaps), protocol.Gap{From: w.next, To: after.next}) {
		for _, rest := range []protocol.Gap{{From: gap.From, To: min(gap.To, from)}, {From: max(gap.From, to), To: gap.To}} {
			if rest.From < rest.To {
				after.gaps = append(after.gaps, rest)
			}
		}
	}
	return after
}

func (a modelAccount) isFresh(nonce protocol.Nonce) bool {
	if nonce >= 1<<63 {
		return a.tries.isFresh(nonce - 1<<63)
	}
	return a.plain.isFresh(nonce)
}

// using returns the account once a fresh nonce has succeeded.
func (a modelAccount) using(nonce protocol.Nonce) modelAccount {
	if order := nonce&^31 - 1<<63; nonce >= 1<<63 {
		a.tries = a.tries.using(order, order+32)
	} else {
		a.plain = a.plain.using(nonce, nonce+1)
	}
	return a
}

// paying returns the account after a debit, with only the gaps that the rest of its balance is a bond for.
func (a modelAccount) paying(amount protocol.Amount, fees protocol.Fees) modelAccount {
	a.balance -= amount
	width := int(min(1024, 8+a.balance/fees.GapBond))
	for _, w := range []*modelWindow{&a.plain, &a.tries} {
		w.gaps = w.gaps[max(0, len(w.gaps)-width):]
	}
	return a
}

func creditIn(accounts map[protocol.Key]modelAccount, key protocol.Key, amount protocol.Amount) {
	credited := accounts[key]
	credited.balance += amount
	accounts[key] = credited
}

func newModel(genesis *account.Genesis, origin protocol.Header) *model {
	s := &modelState{
		block:    &protocol.Block{Header: origin},
		base:     map[protocol.Key]modelAccount{genesis.Params.Fees.Account: {}},
		rollup:   map[protocol.Key]modelAccount{},
		turn:     map[protocol.Key]protocol.Height{},
		lastExit: map[protocol.Key]protocol.Height{},
		paid:     map[protocol.BurnIndex]protocol.Height{},
	}
	s.mandate = protocol.Mandate{Sequencer: operator.Key(), Owner: operator.Key(), OrdersFrom: protocol.Never, Version5From: protocol.Never}
	first := level.Released
	if genesis.Owner != (protocol.Key{}) {
		s.mandate = protocol.Mandate{Epoch: 1, Sequencer: operator.Key(), Owner: genesis.Owner, Version5From: protocol.Never}
		first = level.Orders
	}
	for i, key := range genesis.Keys {
		creditIn(s.base, key, genesis.BaseBalances[i])
	}
	for i, balance := range genesis.Balances {
		creditIn(s.rollup, genesis.Keys[i], balance)
		s.opened = append(s.opened, genesis.Keys[i])
		s.locked += balance
	}
	return &model{
		genesis:  genesis,
		fork:     []*modelState{s},
		money:    s.money(),
		included: map[protocol.Hash]chain.Inclusion{},
		signed:   map[protocol.Hash]*protocol.Request{},
		signers:  map[protocol.Hash]protocol.Key{},
		level:    first,
	}
}

func (m *model) tip() *modelState { return m.fork[len(m.fork)-1] }

// below returns the state some blocks under the tip, or else the genesis.
func (m *model) below(depth protocol.Height) *modelState {
	return m.fork[m.tip().block.Height.Minus(depth)]
}

func (m *model) rewind(height protocol.Height) {
	maps.DeleteFunc(m.included, func(_ protocol.Hash, at chain.Inclusion) bool { return at.Height > height })
	m.fork = m.fork[:height+1]
}

func (s *modelState) next(block *protocol.Block) *modelState {
	next := *s
	next.block = block
	next.base = maps.Clone(s.base)
	next.rollup = maps.Clone(s.rollup)
	next.turn = maps.Clone(s.turn)
	next.lastExit = maps.Clone(s.lastExit)
	next.paid = maps.Clone(s.paid)
	next.opened = slices.Clip(s.opened)
	next.queue = slices.Clip(s.queue)
	next.burns = slices.Clip(s.burns)
	next.receipts = slices.Clip(s.receipts)
	next.usedTries = slices.Clip(s.usedTries)
	return &next
}

// extend fails if the block holds anything that the protocol forbids, or its header is not what follows.
func (m *model) extend(block *protocol.Block) error {
	s := m.tip().next(block)
	final := m.fork[block.Height.Minus(64)]
	for _, tx := range block.Txs {
		if err := m.include(s, final, tx); err != nil {
			return fmt.Errorf("%v %v: %w", tx.Kind, tx.ID, err)
		}
	}
	if s.waitsSince(m.genesis.Params.Deadline) {
		return errors.New("P3: an entry has missed its deadline")
	}
	if money := s.money(); money != m.money {
		return fmt.Errorf("P1: there is %d in all, and there was %d", money, m.money)
	}
	want := block.Header
	want.Locked = s.locked
	want.Claimed = s.claimed
	want.Inbox.Processed = protocol.QueueIndex(s.processed)
	want.Inbox.Clock = s.clock
	want.Settled.Position = protocol.Position(len(final.receipts))
	want.Settled.StateRoot = naiveRoot(final.accountLeaves())
	want.Settled.BurnRoot = naiveRoot(final.burnLeaves())
	if block.Header != want {
		return fmt.Errorf("P6: the header is %+v, and should be %+v", block.Header, want)
	}
	m.fork = append(m.fork, s)
	return nil
}

// waitsSince reports whether an entry has been unprocessed for so many blocks.
func (s *modelState) waitsSince(blocks protocol.Height) bool {
	return s.processed < len(s.queue) && s.queue[s.processed].Height+blocks <= s.block.Height
}

func (m *model) include(s, final *modelState, tx *protocol.Tx) error {
	height := s.block.Height
	if r := tx.Request; r != nil {
		if _, repeated := m.included[tx.ID]; repeated || r.Expiry < height {
			return errors.New("it is on the fork twice, or has expired")
		}
		at := chain.Inclusion{Height: height}
		if tx.Kind.Queued() {
			at.QueueIndex = protocol.QueueIndex(len(s.queue))
			s.queue = append(s.queue, protocol.Entry{Height: height, Request: *r})
		}
		m.included[tx.ID] = at
	}
	switch r := tx.Request; tx.Kind {
	case protocol.KindTransfer, protocol.KindDeposit:
		return m.debit(s, r)
	case protocol.KindPay, protocol.KindBurn:
		if !slices.Contains(s.opened, r.From) {
			return errors.New("its account is not opened")
		}
		if height >= s.mandate.OrdersFrom && s.isOutOfForce(r.Nonce, height) {
			return errors.New("its order is too far ahead")
		}
	case protocol.KindExit:
		if !slices.Contains(s.opened, r.From) || r.SignedAt() >= height || s.turn[r.From] > r.SignedAt() || s.lastExit[r.From] > final.clock {
			return errors.New("it is not this account's turn")
		}
		s.turn[r.From] = height
		s.lastExit[r.From] = height
	case protocol.KindFallback, protocol.KindLastCall:
		if tx.Clock+m.genesis.Params.Deadline-48 > height {
			return errors.New("it is too early")
		}
		return m.advance(s, tx.Clock)
	case protocol.KindAppointment:
		return m.appoint(s, tx)
	case protocol.KindBatch:
		if m.signers[tx.ID] != m.tip().mandate.Sequencer {
			return errors.New("the sequencer did not sign it")
		}
		return m.executeBatch(s, tx.Batch)
	case protocol.KindClaim:
		return m.claim(s, final, tx.Claim)
	}
	return nil
}

func (m *model) hasRoom(s *modelState) bool {
	return len(s.base) < int(m.genesis.Params.Space.Accounts)
}

func (m *model) debit(s *modelState, r *protocol.Request) error {
	fees := m.genesis.Params.Fees
	sender, senderExists := s.base[r.From]
	_, payeeExists := s.base[r.To]
	opens := r.Kind == protocol.KindDeposit && !slices.Contains(s.opened, r.To)
	fee := fees.Flat
	if !payeeExists || opens {
		fee += fees.Opening
	}
	switch {
	case r.Amount == 0 || r.Amount >= 1<<63 || s.isOutOfForce(r.Nonce, s.block.Height) || !r.To.Usable():
		return errors.New("it is malformed")
	case !senderExists || !sender.isFresh(r.Nonce) || r.Amount+fee > sender.balance:
		return errors.New("its sender cannot pay it")
	case !payeeExists && !m.hasRoom(s):
		return errors.New("there is no room for its payee")
	}
	s.base[r.From] = sender.using(r.Nonce).paying(r.Amount+fee, fees)
	creditIn(s.base, fees.Account, fee)
	if r.Kind == protocol.KindTransfer {
		creditIn(s.base, r.To, r.Amount)
		return nil
	}
	creditIn(s.base, r.To, 0)
	s.locked += r.Amount
	if opens {
		s.opened = append(s.opened, r.To)
		s.turn[r.To] = s.block.Height
	}
	return nil
}

func (m *model) claim(s, final *modelState, c *protocol.PostedClaim) error {
	if int(c.Index) >= len(final.burns) || final.burns[c.Index] != c.Burn || s.paid[c.Index] != 0 {
		return errors.New("P5: the burn is not final, or has been paid")
	}
	s.paid[c.Index] = s.block.Height
	s.claimed += c.Burn.Amount
	fees := m.genesis.Params.Fees
	_, exists := s.base[c.Burn.Recipient]
	switch {
	case exists:
		creditIn(s.base, c.Burn.Recipient, c.Burn.Amount)
	case m.hasRoom(s):
		creditIn(s.base, fees.Account, fees.Opening)
		creditIn(s.base, c.Burn.Recipient, c.Burn.Amount-fees.Opening)
	default:
		creditIn(s.base, s.opened[c.Burn.Sender], c.Burn.Amount)
	}
	return nil
}

func (m *model) executeBatch(s *modelState, batch *protocol.Batch) error {
	for _, op := range batch.Ops.All() {
		if op.Kind != protocol.KindAdvance {
			s.receipts = append(s.receipts, m.execute(s, op))
		} else if err := m.advance(s, op.Clock); err != nil {
			return err
		}
	}
	if s.waitsSince(m.genesis.Params.Deadline - 48) {
		return errors.New("P3: it skips an entry that is overdue")
	}
	return nil
}

func (m *model) execute(s *modelState, op *protocol.Op) modelReceipt {
	switch {
	case int(op.From) >= len(s.rollup):
		return modelReceipt{failure: protocol.UnknownAccount}
	case op.Kind == protocol.KindPay && int(op.To) >= len(s.rollup):
		return modelReceipt{failure: protocol.UnknownPayee}
	}
	r := protocol.Request{Kind: op.Kind, From: s.opened[op.From], To: op.Recipient, Amount: op.Amount, Nonce: op.Nonce, Expiry: op.Expiry, Signature: op.Signature}
	if op.Kind == protocol.KindPay {
		r.To = s.opened[op.To]
	}
	id := r.ID(m.genesis.Chain)
	if m.signed[id] == nil {
		return modelReceipt{id: id, failure: protocol.BadSignature}
	}
	return modelReceipt{id: id, failure: m.spend(s, &r, s.clock)}
}

// advance processes the queue's entries up to a height.
func (m *model) advance(s *modelState, clock protocol.Height) error {
	for ; s.processed < len(s.queue) && s.queue[s.processed].Height <= clock; s.processed++ {
		entry := s.queue[s.processed]
		if entry.Height+64 > s.block.Height {
			return fmt.Errorf("P2: it processes an entry of block %d", entry.Height)
		}
		r := &entry.Request
		receipt := modelReceipt{id: r.ID(m.genesis.Chain)}
		sender, senderExists := s.rollup[r.From]
		_, payeeExists := s.rollup[r.To]
		switch {
		case r.Kind == protocol.KindDeposit:
			if !payeeExists && entry.Height >= s.mandate.OrdersFrom {
				s.rollup[r.To] = modelAccount{tries: modelWindow{next: protocol.Nonce(entry.Height+64) << 33}}
			}
			creditIn(s.rollup, r.To, r.Amount)
		case !senderExists:
			return errors.New("the queue holds a request of an account that is not open")
		case r.Kind == protocol.KindExit && sender.balance == 0:
			receipt.failure = protocol.InsufficientFunds
		case r.Kind == protocol.KindExit:
			s.burns = append(s.burns, protocol.Burn{Exit: true, Sender: s.indexOf(r.From), Recipient: r.From, Amount: sender.balance, Request: receipt.id})
			s.rollup[r.From] = sender.paying(sender.balance, m.genesis.Params.Fees)
		case r.Kind == protocol.KindPay && !payeeExists && (r.Nonce < 1<<63 || s.isOutOfForce(r.Nonce, entry.Height)):
			receipt.failure = protocol.UnknownPayee
		default:
			receipt.failure = m.spend(s, r, entry.Height)
		}
		s.receipts = append(s.receipts, receipt)
	}
	s.clock = max(s.clock, clock)
	return nil
}

// spend executes a payment or a burn on the rollup, or says why it fails.
func (m *model) spend(s *modelState, r *protocol.Request, now protocol.Height) protocol.Code {
	fees := m.genesis.Params.Fees
	sender := s.rollup[r.From]
	_, payeeExists := s.rollup[r.To]
	amount := r.Amount
	if amount == 0 {
		amount = sender.balance
	}
	switch {
	case r.Amount >= 1<<63 || s.isOutOfForce(r.Nonce, now):
		return protocol.Overflow
	case r.Amount == 0 && r.Kind != protocol.KindBurn:
		return protocol.ZeroAmount
	case r.Kind == protocol.KindBurn && !r.To.Usable():
		return protocol.BadKey
	case r.Nonce >= 1<<63 && sender.isFresh(r.Nonce|31) && !sender.isFresh(r.Nonce):
		return protocol.Declined
	case !sender.isFresh(r.Nonce):
		return protocol.NonceUsed
	case r.Expiry < now:
		return protocol.Expired
	case r.Kind == protocol.KindPay && !payeeExists:
		return m.decline(s, r, protocol.UnknownPayee)
	case amount > sender.balance || amount == 0:
		return m.decline(s, r, protocol.InsufficientFunds)
	case r.Kind == protocol.KindBurn && r.To != r.From && amount < fees.Opening:
		return m.decline(s, r, protocol.BelowFee)
	}
	s.rollup[r.From] = sender.using(r.Nonce).paying(amount, fees)
	if r.Kind == protocol.KindPay {
		creditIn(s.rollup, r.To, amount)
	} else {
		s.burns = append(s.burns, protocol.Burn{Sender: s.indexOf(r.From), Recipient: r.To, Amount: amount, Request: r.ID(m.genesis.Chain)})
	}
	return ""
}

// indexOf gives a key that is not opened the first index that no account has.
func (s *modelState) indexOf(key protocol.Key) protocol.AccountIndex {
	if i := slices.Index(s.opened, key); i >= 0 {
		return protocol.AccountIndex(i)
	}
	return protocol.AccountIndex(len(s.opened))
}

// incoming adds up the deposits that wait in the queue, by payee.
func (s *modelState) incoming() map[protocol.Key]protocol.Amount {
	amounts := map[protocol.Key]protocol.Amount{}
	for _, entry := range s.queue[s.processed:] {
		if entry.Request.Kind == protocol.KindDeposit {
			amounts[entry.Request.To] += entry.Request.Amount
		}
	}
	return amounts
}

func (s *modelState) money() (sum protocol.Amount) {
	for _, accounts := range []map[protocol.Key]modelAccount{s.base, s.rollup} {
		for _, each := range accounts {
			sum += each.balance
		}
	}
	for _, amount := range s.incoming() {
		sum += amount
	}
	for i, burn := range s.burns {
		if s.paid[protocol.BurnIndex(i)] == 0 {
			sum += burn.Amount
		}
	}
	return sum
}

func (s *modelState) accountLeaves() (leaves []protocol.Hash) {
	for _, key := range s.opened[:len(s.rollup)] {
		each := s.rollup[key]
		nonces := protocol.Nonces{Gaps: each.listedGaps()}
		leaf := protocol.AccountLeaf{Key: key, Balance: each.balance, NextNonce: each.plain.next, GapsHash: nonces.GapsHash()}
		leaves = append(leaves, leaf.Hash())
	}
	return leaves
}

func (s *modelState) burnLeaves() (leaves []protocol.Hash) {
	for i := range s.burns {
		leaves = append(leaves, s.burns[i].Hash())
	}
	return leaves
}

func (s *modelState) proveBurn(index int) protocol.Claim {
	claim := protocol.Claim{Burn: s.burns[index], Proof: protocol.Proof{Index: uint64(index), Size: uint64(len(s.burns))}}
	for level := s.burnLeaves(); len(level) > 1; level = levelAbove(level) {
		if sibling := index ^ 1; sibling < len(level) {
			claim.Proof.Path = append(claim.Proof.Path, level[sibling])
		}
		index /= 2
	}
	return claim
}

func naiveRoot(level []protocol.Hash) protocol.Hash {
	if len(level) == 0 {
		return protocol.Hash{}
	}
	for len(level) > 1 {
		level = levelAbove(level)
	}
	return level[0]
}

func levelAbove(level []protocol.Hash) (above []protocol.Hash) {
	for pair := range slices.Chunk(level, 2) {
		if len(pair) == 2 {
			above = append(above, protocol.NodeHash(&pair[0], &pair[1]))
		} else {
			above = append(above, pair[0])
		}
	}
	return above
}
