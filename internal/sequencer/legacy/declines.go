package legacy

import (
	"cmp"
	"container/list"
	"iter"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/bounded"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	maxDeclined          = 1 << 18
	maxDeclinedSenders   = 1 << 18
	maxDeclinedStrangers = 1 << 16
	declinesPerSender    = 4
)

// attempt is one presentation of a request, however many copies retries make of it.
type attempt struct {
	request protocol.Hash
	number  uint64
}

// refusal is why an attempt was declined, and as much of its request as a trace needs.
type refusal struct {
	failure protocol.Code
	sender  protocol.Key
	nonce   protocol.Nonce
	expiry  protocol.Height
}

type decline = bounded.Write[attempt, refusal]

// declines remembers refused attempts: the newest of all, and the newest few of each sender.
// A refusal costs nothing, so anyone can push out the first kind. Only requests in a sender's name
// replace the second, and to push her out takes as many senders as the list holds.
// What is in neither place any more becomes a trace.
type declines struct {
	newest   bounded.Map[attempt, refusal]
	accounts senderList // of the refusals that take the key of an open account
	// strangers has those that anyone can get in any number of names, with new keys or with payments
	// copied from blocks. They are apart so that they push out none of the others.
	strangers senderList
}

// senderList has the last few refusals of each of the senders that were declined most lately.
type senderList struct {
	byAge    *list.List // of *senderDeclines, by the age of their last, oldest first
	bySender map[protocol.Key]*list.Element
	limit    int
}

// senderDeclines never changes, so a snapshot may share it.
type senderDeclines struct {
	sender protocol.Key
	last   []decline // oldest first
}

func newDeclines(maxNewest, maxAccounts, maxStrangers int) declines {
	return declines{
		newest:    bounded.NewMap[attempt, refusal](maxNewest),
		accounts:  newSenderList(maxAccounts),
		strangers: newSenderList(maxStrangers),
	}
}

func newSenderList(limit int) senderList {
	return senderList{byAge: list.New(), bySender: map[protocol.Key]*list.Element{}, limit: limit}
}

// get returns why an attempt was refused, if that is remembered.
func (d *declines) get(sender *protocol.Key, of attempt) protocol.Code {
	return cmp.Or(d.accounts.get(sender, of), d.strangers.get(sender, of), d.newest.Get(of).failure)
}

func (l *senderList) get(sender *protocol.Key, of attempt) protocol.Code {
	for _, earlier := range l.of(sender) {
		if earlier.Key == of {
			return earlier.Value.failure
		}
	}
	return ""
}

func (l *senderList) of(sender *protocol.Key) []decline {
	element := l.bySender[*sender]
	if element == nil {
		return nil
	}
	return element.Value.(*senderDeclines).last
}

// add takes an attempt that is not remembered, and returns those that no longer are.
func (d *declines) add(of attempt, refused refusal) (forgotten []decline) {
	var evicted []decline
	if oldest, full := d.newest.NextToGo(); full {
		evicted = append(evicted, oldest)
	}
	d.newest.Push(of, refused)
	senders := &d.accounts
	switch refused.failure {
	case protocol.UnknownAccount, protocol.NonceUsed, protocol.Spent:
		senders = &d.strangers
	}
	earlier := senders.of(&refused.sender)
	surplus := max(0, len(earlier)+1-declinesPerSender)
	last := slices.Concat(earlier[surplus:], []decline{{Key: of, Value: refused}})
	evicted = append(evicted, earlier[:surplus]...)
	evicted = append(evicted, senders.push(&senderDeclines{sender: refused.sender, last: last})...)
	return slices.DeleteFunc(evicted, func(old decline) bool { return d.get(&old.Value.sender, old.Key) != "" })
}

// push returns the declines of the sender that has to make room, if one does.
func (l *senderList) push(newest *senderDeclines) (evicted []decline) {
	if element := l.bySender[newest.sender]; element != nil {
		l.byAge.Remove(element)
	}
	l.bySender[newest.sender] = l.byAge.PushBack(newest)
	if l.byAge.Len() <= l.limit {
		return nil
	}
	oldest := l.byAge.Remove(l.byAge.Front()).(*senderDeclines)
	delete(l.bySender, oldest.sender)
	return oldest.last
}

// clear forgets everything but the limits.
func (d *declines) clear() { *d = newDeclines(d.newest.Limit(), d.accounts.limit, d.strangers.limit) }

// capture returns a function that writes the declines as they are now, from any goroutine.
func (d *declines) capture() func(*codec.Writer) {
	newest := d.newest.History()
	accounts := d.accounts.capture()
	strangers := d.strangers.capture()
	return func(w *codec.Writer) {
		writeDeclines(w, newest.Len(), newest.All)
		accounts(w)
		strangers(w)
	}
}

func (l *senderList) capture() func(*codec.Writer) {
	senders := make([]*senderDeclines, 0, l.byAge.Len())
	for element := l.byAge.Front(); element != nil; element = element.Next() {
		senders = append(senders, element.Value.(*senderDeclines))
	}
	return func(w *codec.Writer) {
		w.Len(len(senders))
		for _, s := range senders {
			w.Fixed(s.sender[:])
			writeDeclines(w, len(s.last), slices.Values(s.last))
		}
	}
}

// read fills declines that are empty.
func (d *declines) read(r *codec.Reader) {
	for _, each := range readDeclines(r) {
		d.newest.Push(each.Key, each.Value)
	}
	d.accounts.read(r)
	d.strangers.read(r)
}

func (l *senderList) read(r *codec.Reader) {
	for range r.Each {
		l.push(&senderDeclines{sender: r.Key(), last: readDeclines(r)})
	}
}

func writeDeclines(w *codec.Writer, count int, all iter.Seq[decline]) {
	w.Len(count)
	for each := range all {
		w.Fixed(each.Key.request[:])
		w.Uint(each.Key.number)
		w.Bytes([]byte(each.Value.failure))
		w.Fixed(each.Value.sender[:])
		w.Uint(uint64(each.Value.nonce))
		w.Uint(uint64(each.Value.expiry))
	}
}

func readDeclines(r *codec.Reader) (all []decline) {
	for range r.Each {
		of := attempt{request: r.Hash(), number: r.Uint()}
		refused := refusal{failure: protocol.Code(r.Bytes()), sender: r.Key(), nonce: protocol.Nonce(r.Uint()), expiry: protocol.Height(r.Uint())}
		all = append(all, decline{Key: of, Value: refused})
	}
	return all
}
