// Package audit checks a run of a workload against the promises P1 to P8, that no
// exit is shut out (P9), that a fare opens one gate (P11), and that a decline sticks (P12). It
// believes two sources and no others: what clients were told, and the blocks of
// the base chain, those of abandoned forks included.
//
// A [History] has an entry for each row of the workload. The load generator fills in
// its answers, and an [Auditor] its outcomes. The auditor follows every fork
// with bookkeeping of its own, and executes each block once no reorg can reach
// it: with package settlement, for the roots, and with a naive model beside it,
// so that a mistake which all nodes share still shows. It keeps only the blocks
// that it has not yet executed, and does no I/O.
package audit

import (
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/lab/bench/spill"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

// History is what became of each row. Its slices hold no pointers.
type History struct {
	*workload.Workload
	Genesis *account.Genesis
	// Opened has the accounts by slot, as they are when the clock starts. It is the Genesis, unless deposits open them.
	Opened *account.Genesis
	// OrdersFrom is the lowest height that those deposits have left open for an order.
	OrdersFrom protocol.Height
	Answers    []Answer  // each is written by whoever sends the row, and read once all are in
	Outcomes   []Outcome // written by the Auditor

	expiry protocol.Height
	counts []uint32 // by row: how many came before it in its series
	// bySender lists the rows of each nonce series in turn, and series says
	// where each starts. So a sender and a nonce find their row without a hash.
	bySender, series []uint32
	fingerprints     []atomic.Uint64 // of the signatures made here; 0 for another load generator's row
	drawn            []atomic.Uint64 // the height of each row's order, if it DrawsLate and has been drawn
	// repeats lists the resends and readmits of each row that has any.
	repeats map[int][]int

	mu    sync.Mutex
	codes []protocol.Code // by Reason

	exitsMu sync.RWMutex
	exits   map[exitName]signedExit // every exit signed here
}

// exitName is all that tells one exit from another, since it has no nonce.
type exitName struct {
	slot     uint32
	signedAt protocol.Height
}

type signedExit struct {
	row         int
	fingerprint uint64
}

// Reply is the kind of answer that a sender got.
type Reply uint8

const (
	Unsent    Reply = iota // this load generator never sent the row
	Unknown                // no answer came, or one that left the outcome open
	Confirmed              // by the sequencer, through a gate
	Accepted               // by the base chain
	Refused
)

// Answer is what the sender of a row was told.
type Answer struct {
	AtUs       int64
	Position   protocol.Position // if Confirmed
	LateUs     uint32            // how long after its time the load generator sent the row
	BusyUs     uint32            // how long after its time its gate first heard "busy", or 0
	Reply      Reply
	Reason     Reason // if Refused
	Guaranteed bool   // if Confirmed
}

// Effect is what a row did on the final chain.
type Effect uint8

const (
	Absent Effect = iota
	Applied
	Failed // it was included, and moved no money
)

// Outcome is what the chain says of a row. Height follows the tip, and the rest
// is set when a block that no reorg can reach executes the row.
type Outcome struct {
	Position    protocol.Position
	Moved       protocol.Amount
	Height      uint32 // of the block that holds a deposit, forced request, exit or claim; else 0
	BatchHeight uint32
	QueueIndex  uint32
	Burn        uint32 // its place in the burn log
	Effect      Effect
	Reason      Reason        // if Failed
	Poster      protocol.Kind // of the batch
	Covered     bool          // it Failed, and the float paid its payee what it Moved
}

// PayeePaid reports whether the money moved, be it the sender's or the float's.
func (o *Outcome) PayeePaid() bool { return o.Effect == Applied || o.Covered }

// Reason stands for a [protocol.Code], in one byte.
type Reason uint8

// SameExpiryBlocks is how far into a workload all requests have one expiry.
const SameExpiryBlocks = protocol.DefaultLifetime / 2

// expiryOf keeps the later rows of a long workload both unexpired and within protocol.MaxTapLifetime.
func (h *History) expiryOf(row *workload.Row) protocol.Height {
	return h.expiry + protocol.Height(row.At()/h.BlockTime()).Minus(SameExpiryBlocks)
}

// NewHistory numbers each sender's requests in row order. Those of the first SameExpiryBlocks expire at expiry.
func NewHistory(w *workload.Workload, genesis *account.Genesis, expiry protocol.Height) *History {
	rows := len(w.Rows)
	h := &History{
		Workload:     w,
		Genesis:      genesis,
		Opened:       genesis,
		Answers:      make([]Answer, rows),
		Outcomes:     make([]Outcome, rows),
		expiry:       expiry,
		counts:       spill.Table[uint32](w.Spill, rows),
		bySender:     spill.Table[uint32](w.Spill, rows),
		series:       make([]uint32, 2*w.Slots()+1),
		fingerprints: spill.Table[atomic.Uint64](w.Spill, rows),
		codes:        []protocol.Code{""},
		exits:        map[exitName]signedExit{},
		repeats:      map[int][]int{},
	}
	if uint64(w.Slots()) > w.Accounts+1 {
		h.drawn = spill.Table[atomic.Uint64](w.Spill, rows)
	}
	for i, row := range w.Rows {
		if row.Kind.Repeats() {
			h.repeats[int(row.From)] = append(h.repeats[int(row.From)], i)
		}
		if row.Kind.TakesNonce() {
			count := &h.series[seriesOf(row.From, row.Kind == workload.Deposit)+1]
			h.counts[i] = *count
			*count++
		}
	}
	for s := 1; s < len(h.series); s++ {
		h.series[s] += h.series[s-1]
	}
	for i, row := range w.Rows {
		if row.Kind.TakesNonce() {
			h.bySender[h.series[seriesOf(row.From, row.Kind == workload.Deposit)]+h.counts[i]] = uint32(i)
		}
	}
	return h
}

// seriesOf names one of an account's two series of nonces: on the rollup, and on the base chain.
func seriesOf(slot uint32, base bool) int {
	if base {
		return 2*int(slot) + 1
	}
	return 2 * int(slot)
}

// sentBy returns the rows in one series, by nonce.
func (h *History) sentBy(slot uint32, base bool) []uint32 {
	s := seriesOf(slot, base)
	return h.bySender[h.series[s]:h.series[s+1]]
}

// Request returns what a row asks for, unsigned. A resend or readmit asks what its original did.
// It is not for exits: see [History.SignExit].
func (h *History) Request(row int) protocol.Request {
	row = h.Original(row)
	r := &h.Rows[row]
	kind := protocol.KindPay
	if r.Kind.Burns() {
		kind = protocol.KindBurn
	} else if r.Kind == workload.Deposit {
		kind = protocol.KindDeposit
	}
	return protocol.Request{
		Kind:   kind,
		Forced: r.Kind == workload.ForcePay || r.Kind == workload.ForceBurn,
		From:   h.Opened.Keys[r.From],
		To:     h.Opened.Keys[r.To],
		Amount: r.Amount,
		Nonce:  h.Nonce(row),
		Expiry: h.expiryOf(r),
	}
}

// Sign returns the request of a row with its signature, which for a forgery is
// made over another amount. Signing again gives the same bytes. It is safe for
// concurrent use.
func (h *History) Sign(row int, signer protocol.Signer) protocol.Request {
	request := h.Request(row)
	signed := request
	if h.Rows[row].Kind == workload.Forge {
		signed.Amount ^= 1
	}
	signed.Sign(h.Genesis.Chain, signer)
	request.Signature = signed.Signature
	h.fingerprints[h.Original(row)].Store(fingerprint(&request.Signature))
	return request
}

// SignExit returns the exit of a row, signed at a height, and remembers whose it is.
// A row may be signed at several heights. It is safe for concurrent use.
func (h *History) SignExit(row int, signer protocol.Signer, at protocol.Height) protocol.Request {
	exit := protocol.NewExit(h.Genesis.Chain, signer, at)
	h.exitsMu.Lock()
	defer h.exitsMu.Unlock()
	h.exits[exitName{slot: h.Rows[row].From, signedAt: at}] = signedExit{row: row, fingerprint: fingerprint(&exit.Signature)}
	return exit
}

// findExit knows only this load generator's exits, since another's do not follow from the workload.
func (h *History) findExit(slot uint32, r *protocol.Request) (row int, found bool) {
	h.exitsMu.RLock()
	defer h.exitsMu.RUnlock()
	exit, found := h.exits[exitName{slot: slot, signedAt: r.SignedAt()}]
	return exit.row, found && exit.fingerprint == fingerprint(&r.Signature)
}

var fingerprintSeed = maphash.MakeSeed()

func fingerprint(s *protocol.Signature) uint64 { return maphash.Bytes(fingerprintSeed, s[:]) | 1 }

// find returns the row that made a request, given its sender's slot. Another
// load generator's signature is taken on trust: were it bad, the base nodes would say so
// with a state root that differs from the auditor's.
func (h *History) find(slot uint32, r *protocol.Request) (row int, found bool) {
	if int(slot) >= h.Slots() {
		return 0, false
	}
	if r.Kind == protocol.KindExit {
		return h.findExit(slot, r)
	}
	sent := h.sentBy(slot, r.Kind == protocol.KindDeposit)
	count := countOf(slot, r.Nonce)
	if count >= uint64(len(sent)) {
		return 0, false
	}
	row = int(sent[count])
	if h.DrawsLate(row) && r.Nonce.IsTry() { // another load generator may have drawn it
		h.drawn[row].CompareAndSwap(0, uint64(r.Nonce.Order().Height()))
	}
	want := h.Request(row)
	want.Signature = r.Signature
	made := h.fingerprints[row].Load()
	return row, want == *r && (made == 0 || made == fingerprint(&r.Signature))
}

// ClaimTag returns the tag that tells a claim row from its rivals.
func ClaimTag(row int) uint64 { return uint64(row) + 1 }

// Record notes the answer to a row: success, unless err says otherwise. It is
// safe for concurrent use on different rows.
func (h *History) Record(row int, atUs int64, position protocol.Position, err error) {
	answer := &h.Answers[row]
	answer.AtUs = atUs
	answer.Position = position
	switch {
	case err == nil && h.Rows[row].Kind.AtGate():
		answer.Reply = Confirmed
	case err == nil:
		answer.Reply = Accepted
	case protocol.CodeOf(err).Class() == protocol.Unknown:
		answer.Reply = Unknown
	default:
		answer.Reply = Refused
		answer.Reason = h.reason(protocol.CodeOf(err))
	}
}

// Code returns the code that a Reason stands for.
func (h *History) Code(reason Reason) protocol.Code {
	if reason == 0 {
		return ""
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.codes[reason]
}

func (h *History) reason(code protocol.Code) Reason {
	if code == "" {
		return 0
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := slices.Index(h.codes, code); i >= 0 {
		return Reason(i)
	}
	if len(h.codes) > math.MaxUint8 { // only a node that makes codes up gets here
		return 0
	}
	h.codes = append(h.codes, code)
	return Reason(len(h.codes) - 1)
}

// Judged reports whether a tap was confirmed, or refused for a fault of its own.
// Anything else left a rider standing at the gate.
func (h *History) Judged(row int) bool {
	answer := &h.Answers[row]
	if answer.Reply != Refused {
		return answer.Reply == Confirmed
	}
	switch h.Code(answer.Reason) {
	case protocol.InsufficientFunds, protocol.Declined, protocol.UnknownAccount, protocol.UnknownPayee, protocol.ZeroAmount, protocol.Overflow:
		return true
	case protocol.BadSignature:
		return h.Rows[row].Kind == workload.Forge
	case protocol.AlreadyUsed, protocol.Spent:
		// If no other row shows the bytes, the rider has paid and her own answer was lost.
		return len(h.repeats[h.Original(row)]) > 0
	}
	return false
}

// Unkept returns the rows that were confirmed, themselves or in a resend or readmit, and
// have not paid their payees. Nobody may be writing the history.
func (h *History) Unkept() []int {
	var rows []int
	for row := range h.Rows {
		if original := h.Original(row); h.Answers[row].Reply == Confirmed && !h.Outcomes[original].PayeePaid() {
			rows = append(rows, original)
		}
	}
	slices.Sort(rows)
	return slices.Compact(rows)
}

// Unanswered reports whether any tap has no answer and might still take effect.
// Nobody may be writing the history.
func (h *History) Unanswered() bool {
	for row := range h.Rows {
		if h.Answers[row].Reply == Unknown && h.Rows[row].Kind.AtGate() && !h.Outcomes[h.Original(row)].PayeePaid() {
			return true
		}
	}
	return false
}

// Stranded counts the taps that were sent and got no verdict at all, only silence or "try again".
func (h *History) Stranded() (taps int) {
	for row, answer := range h.Answers {
		if h.Rows[row].Kind.AtGate() && (answer.Reply == Unknown || answer.Reply == Refused && h.Code(answer.Reason).Class() != protocol.Refused) {
			taps++
		}
	}
	return taps
}
