package ordering

import (
	"container/list"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/bounded"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	maxDeclined        = 1 << 18
	maxDeclinedSenders = 1 << 18
	declinesPerSender  = 4
)

// attempt is one presentation of a request, however many copies retries make of it.
type attempt struct {
	request protocol.Hash
	number  uint64
}

type decline = bounded.Write[attempt, protocol.Code]

// declines remembers refused attempts: the newest of all, and the newest few of each account.
// A refusal costs nothing, so anyone can push out the first kind. Only an account's own requests
// replace the second, and to push it out takes the keys of maxDeclinedSenders open accounts.
type declines struct {
	newest   bounded.Map[attempt, protocol.Code]
	senders  *list.List // of *senderDeclines, by the age of their last, oldest first
	bySender map[protocol.Key]*list.Element
}

// senderDeclines never changes, so a snapshot may share it.
type senderDeclines struct {
	sender protocol.Key
	last   []decline // oldest first
}

func newDeclines() declines {
	return declines{
		newest:   bounded.NewMap[attempt, protocol.Code](maxDeclined),
		senders:  list.New(),
		bySender: map[protocol.Key]*list.Element{},
	}
}

// get returns why an attempt was refused, if that is remembered.
func (d *declines) get(sender *protocol.Key, of attempt) protocol.Code {
	for _, earlier := range d.of(sender) {
		if earlier.Key == of {
			return earlier.Value
		}
	}
	return d.newest.Get(of)
}

func (d *declines) of(sender *protocol.Key) []decline {
	element := d.bySender[*sender]
	if element == nil {
		return nil
	}
	return element.Value.(*senderDeclines).last
}

func (d *declines) add(sender *protocol.Key, of attempt, failure protocol.Code) {
	d.newest.Set(of, failure)
	switch failure {
	case protocol.UnknownAccount, protocol.NonceUsed, protocol.Spent:
		return // anyone can get these in any number of names, with new keys or with payments copied from blocks
	}
	earlier := d.of(sender)
	kept := earlier[max(0, len(earlier)+1-declinesPerSender):]
	d.push(&senderDeclines{sender: *sender, last: slices.Concat(kept, []decline{{Key: of, Value: failure}})})
}

func (d *declines) push(newest *senderDeclines) {
	if element := d.bySender[newest.sender]; element != nil {
		d.senders.Remove(element)
	}
	d.bySender[newest.sender] = d.senders.PushBack(newest)
	if d.senders.Len() > maxDeclinedSenders {
		oldest := d.senders.Remove(d.senders.Front()).(*senderDeclines)
		delete(d.bySender, oldest.sender)
	}
}

// capture returns a function that writes the declines as they are now, from any goroutine.
func (d *declines) capture() func(*codec.Writer) {
	newest := d.newest.History()
	senders := make([]*senderDeclines, 0, d.senders.Len())
	for element := d.senders.Front(); element != nil; element = element.Next() {
		senders = append(senders, element.Value.(*senderDeclines))
	}
	return func(w *codec.Writer) {
		writeDeclines(w, newest)
		w.Len(len(senders))
		for _, s := range senders {
			w.Fixed(s.sender[:])
			writeDeclines(w, s.last)
		}
	}
}

// read fills declines that are empty.
func (d *declines) read(r *codec.Reader) {
	for _, each := range readDeclines(r) {
		d.newest.Push(each.Key, each.Value)
	}
	for range r.Each {
		d.push(&senderDeclines{sender: r.Key(), last: readDeclines(r)})
	}
}

func writeDeclines(w *codec.Writer, all []decline) {
	w.Len(len(all))
	for _, each := range all {
		w.Fixed(each.Key.request[:])
		w.Uint(each.Key.number)
		w.Bytes([]byte(each.Value))
	}
}

func readDeclines(r *codec.Reader) (all []decline) {
	for range r.Each {
		all = append(all, decline{Key: attempt{request: r.Hash(), number: r.Uint()}, Value: protocol.Code(r.Bytes())})
	}
	return all
}
