package legacy

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/bounded"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A payment that overtakes others of its sender leaves them in a gap, and a full window forgets its lowest
// gap to make another. Overloads and outages reorder a busy sender's payments by the thousand, through gates
// and gateways that know nothing of each other. Only here is it known that one would void others that are
// still being sent, so it is told to try again. One that shortens a gap makes none (journal/decisions/151).
//
// A gap ages by its sender's clock, which is the base height less most of each pause in that sender's taps. From here
// an outage of the sequencer, the gateways or the sender's own link is such a pause (journal/decisions/350).
// One that has aged, and that a late payment revives, goes by the base height, or it would hold up her next ride however late that came.

const (
	// A gap is kept for as long as the Go client tries a tap.
	keepGapMs = 60_000
	// At level 2 an admit waits less, and the base height is every sender's clock.
	level2KeepGapForAdmitMs = 10_000
	// longestPauseMs is the most that a pause counts for. Even the narrowest window, if it is
	// filled one ride at a time, has outlasted keepGapMs, so a rider never waits for a wasted code.
	longestPauseMs = keepGapMs / (protocol.FreeGaps - 2)
	// A gap of more than mostOvertaken payments is taken for a jump, which overtakes nothing.
	mostOvertaken = 1 << 12
	maxLiveGaps   = 1 << 18
	// revived is added to the date of such a gap.
	revived protocol.Height = 1 << 63
)

// liveGaps has, for a narrow gap, its sender's time after that at which a payment last ran beside it.
type liveGaps struct {
	bounded.Map[gapEnd, protocol.Height]
	clocks bounded.Map[protocol.AccountIndex, senderClock] // of senders that have made a narrow gap
}

type senderClock struct {
	heardBefore protocol.Height // the height after that of the sender's last tap, so never 0
	uncounted   protocol.Height
}

// datedGap is an entry of liveGaps.
type datedGap struct {
	gapEnd
	date protocol.Height
}

// gapEnd names a gap by its To, which is never 0.
type gapEnd struct {
	sender protocol.AccountIndex
	nonce  protocol.Nonce
}

func newLiveGaps() liveGaps {
	return liveGaps{
		Map:    bounded.NewMap[gapEnd, protocol.Height](maxLiveGaps),
		clocks: bounded.NewMap[protocol.AccountIndex, senderClock](maxLiveGaps),
	}
}

// hearFrom ends a pause in a sender's taps. A sender that has no clock gets one only if it needs one.
func (m *Machine) hearFrom(sender protocol.AccountIndex, needsClock bool) {
	clock := m.liveGaps.clocks.Get(sender)
	if clock.heardBefore > 0 {
		blockMs := m.genesis.Params.BlockTime.Milliseconds()
		pause := m.highest + 1 - clock.heardBefore
		clock.uncounted += pause.Minus(protocol.Height((longestPauseMs + blockMs - 1) / blockMs))
	} else if !needsClock {
		return
	}
	clock.heardBefore = m.highest + 1
	m.liveGaps.clocks.Set(sender, clock)
}

// timeOf reads the clock of a sender that has just been heard from.
func (m *Machine) timeOf(sender protocol.AccountIndex) protocol.Height {
	return m.highest - m.liveGaps.clocks.Get(sender).uncounted
}

// checkGaps reports whether a tap must wait for its sender's earlier payments. If not,
// it returns the narrow gaps that it would leave beside it, which are live once it has run.
func (m *Machine) checkGaps(tap *Tap, now protocol.Height) (live []datedGap, mustWait bool) {
	request := &tap.Request
	if m.level == level1 || m.level == level2 && request.Kind != protocol.KindPay {
		return nil, false
	}
	sender, open := m.unsafeState.FindWith(m.partiesOf(request).From, &request.From)
	if !open {
		return nil, false
	}
	beside, atRisk := m.unsafeState.GapsAround(sender, request.Nonce, request.Amount)
	order := request.Nonce.Order()
	isNarrow := func(gap protocol.Gap) bool {
		width := protocol.Order(gap.To - gap.From)
		return width > 0 && width <= mostOvertaken*(order.Next()-order)
	}
	for _, gap := range beside {
		if isNarrow(gap) {
			live = append(live, datedGap{gapEnd: gapEnd{sender, gap.To}})
		}
	}
	keepMs := int64(keepGapMs)
	if m.level > level2 {
		m.hearFrom(sender, len(live) > 0)
	} else if tap.Purpose == Admit {
		keepMs = level2KeepGapForAdmitMs
	}
	awaited := func(gap protocol.Gap) bool {
		since := m.liveGaps.Get(gapEnd{sender, gap.To})
		time := m.timeOf(sender)
		if since > revived {
			time = revived + m.highest
		}
		return since > 0 && time < since+protocol.Height(keepMs/m.genesis.Params.BlockTime.Milliseconds())
	}
	if slices.ContainsFunc(atRisk, awaited) {
		_, receipt := m.unsafeState.Preview(request, now)
		return nil, receipt.Failure == "" || receipt.UsedTry
	}
	if len(live) == 0 {
		return nil, false
	}
	date := m.timeOf(sender) + 1
	if old := m.gapThatHolds(sender, order, beside); m.level > level2 && isNarrow(old) {
		if !awaited(old) || m.liveGaps.Get(gapEnd{sender, old.To}) > revived {
			date = revived + m.highest + 1
		}
	}
	for i := range live {
		live[i].date = date
	}
	return live, false
}

// gapThatHolds takes the gaps that an order would leave beside it. It returns none for an order that is above all the others.
func (m *Machine) gapThatHolds(sender protocol.AccountIndex, order protocol.Order, beside [2]protocol.Gap) protocol.Gap {
	end := protocol.Nonce(order.Next())
	if beside[1].To == 0 && m.unsafeState.Unused(sender, end) {
		return protocol.Gap{}
	}
	gap := protocol.Gap{From: protocol.Nonce(order), To: max(end, beside[1].To)}
	if beside[0].To > 0 {
		gap.From = beside[0].From
	}
	return gap
}

// capture returns a function that writes the book as it is now, from any goroutine.
func (o *liveGaps) capture(at level) func(*codec.Writer) {
	writes := o.History()
	clocks := o.clocks.History()
	return func(out *codec.Writer) {
		out.Len(writes.Len())
		for each := range writes.All {
			out.Uint(uint64(each.Key.sender))
			out.Uint(uint64(each.Key.nonce))
			out.Uint(uint64(each.Value))
		}
		if at == level2 {
			return
		}
		out.Len(clocks.Len())
		for each := range clocks.All {
			out.Uint(uint64(each.Key))
			out.Uint(uint64(each.Value.heardBefore))
			out.Uint(uint64(each.Value.uncounted))
		}
	}
}

// read fills a book that is empty.
func (o *liveGaps) read(r *codec.Reader, at level) {
	for range r.Each {
		which := gapEnd{protocol.AccountIndex(r.Uint()), protocol.Nonce(r.Uint())}
		o.Push(which, r.Height())
	}
	if at == level2 {
		return
	}
	for range r.Each {
		sender := protocol.AccountIndex(r.Uint())
		o.clocks.Push(sender, senderClock{heardBefore: r.Height(), uncounted: r.Height()})
	}
}
