package wallet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/wallet/choose"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// outboxSize is how many requests are remembered before the wallet looks for those that can no longer be charged.
	outboxSize = 256
	// outboxLimit is how many of one chain are remembered before the wallet takes on no more without a base node.
	// Only a base node can show that one is safe to forget: any confirmation may be false.
	outboxLimit   = 4096
	outboxVersion = 3
)

// outboxFile is all that a wallet remembers of what it has signed.
type outboxFile struct {
	Version  int         `json:"version"`
	Requests outbox      `json:"requests"`
	Runs     []*orderRun `json:"runs"`
}

// outbox is the requests that a wallet has lately signed or sent, oldest first. Each is on disk before it leaves.
type outbox []*outgoing

// outgoing is one request, and what the rider was last told of it.
type outgoing struct {
	Encoded  []byte             `json:"request"`
	Told     choose.Told        `json:"told"`
	Bill     bool               `json:"bill,omitempty"`     // the wallet was given its order
	Sender   string             `json:"sender,omitempty"`   // the process that waits for its answer, while Told is Sending
	Position *protocol.Position `json:"position,omitempty"` // where the operator confirmed it
	InBlock  bool               `json:"in_block,omitempty"` // a block has held it
	// Retracted says that it is unpaid though nobody refused it, so that a feed which shows it again makes it taken.
	Retracted bool `json:"retracted,omitempty"`
	// PostedAt is the highest block in which it was shown as posted, or that a feed named in showing it, until it is shown as final.
	PostedAt protocol.Height `json:"posted_at,omitempty"`
	// Fee is what a transfer or deposit cost, if the wallet knows.
	Fee protocol.Amount `json:"fee,omitempty"`
	// AsGiven says that the wallet was given its bytes or its nonce, and so cannot tell whether it pays a bill.
	AsGiven bool `json:"as_given,omitempty"`
	// Unseen says that nobody has had its bytes but a base node, which refused them.
	Unseen bool `json:"unseen,omitempty"`
	// Inherited says that another copy of this wallet may have it too.
	Inherited bool `json:"inherited,omitempty"`
	// Unsettled says that a bill has been without a verdict, and that whatever she has heard since leaves it able to be charged.
	Unsettled bool `json:"unsettled,omitempty"`

	request protocol.Request
	id      protocol.Hash
	account account
}

func (o *outgoing) decode() (err error) {
	var chain protocol.Hash
	copy(chain[:], o.Encoded)
	o.request, err = protocol.DecodeRequest(chain, o.Encoded)
	o.id = o.request.ID(chain)
	o.account = accountOf(chain, o.request.From, o.request.Kind)
	return err
}

// tell records what the rider is about to hear. No setback reopens an order that is closed.
func (o *outgoing) tell(told choose.Told) {
	o.Unsettled = o.Bill && o.isUnsettled() && told != choose.Taken && told != choose.Closed
	if o.Told != choose.Closed || told == choose.Taken {
		o.Told = told
	}
	o.Sender = ""
	o.Retracted = false
	o.Unseen = false
}

// account is a key on one layer of one chain, which has nonces of its own.
type account struct {
	chain  protocol.Hash
	key    protocol.Key
	onBase bool
}

func accountOf(chain protocol.Hash, key protocol.Key, kind protocol.Kind) account {
	return account{chain: chain, key: key, onBase: !kind.OnRollup()}
}

// find returns the request with an ID, or nil.
func (box outbox) find(id protocol.Hash) *outgoing {
	for _, item := range box {
		if item.id == id {
			return item
		}
	}
	return nil
}

func (box *outbox) remove(unwanted func(*outgoing) bool) { *box = slices.DeleteFunc(*box, unwanted) }

func (s *Store) outboxPath() string { return filepath.Join(s.Dir, "outbox", "requests.json") }

// where returns the requests that pass a test.
func (box outbox) where(wanted func(*outgoing) bool) outbox {
	return slices.DeleteFunc(slices.Clone(box), func(item *outgoing) bool { return !wanted(item) })
}

// tries returns an account's requests for one order.
func (box outbox) tries(payer account, order protocol.Order) outbox {
	return box.where(func(item *outgoing) bool { return item.account == payer && item.request.Nonce.Order() == order })
}

// add returns the record of a request, which it makes the newest. A new one has no Told.
func (box *outbox) add(signed *Signed) *outgoing {
	item := cmp.Or(box.find(signed.ID), &outgoing{Encoded: signed.Encoded, Bill: signed.bill, AsGiven: signed.asGiven, request: signed.Request, id: signed.ID, account: signed.account()})
	box.remove(func(other *outgoing) bool { return other == item })
	*box = append(*box, item)
	return item
}

// readOutbox needs no lock, since the file is replaced in one step.
func (s *Store) readOutbox() (outbox, error) {
	file, err := s.readOutboxFile()
	return file.Requests, err
}

func (s *Store) readOutboxFile() (outboxFile, error) {
	text, err := os.ReadFile(s.outboxPath())
	if errors.Is(err, fs.ErrNotExist) {
		return outboxFile{}, nil
	}
	if err != nil {
		return outboxFile{}, fmt.Errorf("reading the outbox: %w", err)
	}
	var file outboxFile
	err = json.Unmarshal(text, &file)
	if file.Version > outboxVersion {
		return outboxFile{}, fmt.Errorf("the outbox %s has version %d, and this program reads up to %d; use a newer one", s.outboxPath(), file.Version, outboxVersion)
	}
	if file.Version == 2 {
		file.Requests, err = readOutbox2(text)
	}
	isDamaged := func(item *outgoing) bool { return item == nil || item.Told == "" || item.decode() != nil }
	if err != nil || file.Version < 2 || slices.ContainsFunc(file.Requests, isDamaged) || slices.Contains(file.Runs, nil) {
		return outboxFile{}, fmt.Errorf("the outbox %s is damaged; delete it, and look in `kestrel history` before you repeat a declined payment", s.outboxPath())
	}
	return file, nil
}

// updateOutbox changes the outbox while no other process can, and returns once that is on disk.
func (s *Store) updateOutbox(change func(*outboxFile)) error {
	return locked(filepath.Dir(s.outboxPath()), func() error {
		file, err := s.readOutboxFile()
		if err != nil {
			return err
		}
		s.noteIfCopied(&file)
		s.noteDeadSenders(file.Requests)
		change(&file)
		file.Version = outboxVersion
		err = disk.WriteFile(s.outboxPath(), func(w io.Writer) error { return json.NewEncoder(w).Encode(file) })
		if err != nil {
			return fmt.Errorf("writing the outbox: %w", err)
		}
		s.stampOutbox()
		return nil
	})
}

// forgottenPath names an empty file, which says that the outbox may no longer hold all that the wallet has signed.
func (s *Store) forgottenPath() string { return filepath.Join(s.Dir, "outbox", "forgotten") }

func mayExist(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// makeRoom forgets requests that can no longer be charged, if the outbox is full. It forgets no others, so it
// fails if the outbox is at its limit and no base node has answered.
func (w *Wallet) makeRoom(ctx context.Context, terms *Terms, payer account) error {
	box, _ := w.Store.readOutbox() // whoever adds to it reads it again, and reports a failure
	box.remove(func(item *outgoing) bool { return item.account.chain != payer.chain })
	if len(box) >= outboxLimit && !terms.fromBase {
		return protocol.Unavailable.With("this command sent nothing: the wallet remembers %d requests, and only a base node (--base) can show which of them can no longer be charged", len(box))
	}
	if len(box) < outboxSize || !terms.fromBase {
		return nil
	}
	isSpare := w.findSpare(ctx, terms, payer)
	mayGo := func(item *outgoing) bool { // a program may repeat a named order for as long as it lives
		return isSpare(item) && (!item.Bill || terms.isDead(&item.request) || len(box) >= outboxLimit)
	}
	_ = w.Store.updateOutbox(func(file *outboxFile) { // a failure only makes the outbox longer
		if mayExist(w.Store.forgottenPath()) || disk.WriteFile(w.Store.forgottenPath(), disk.Bytes(nil)) == nil {
			file.Requests.shrink(outboxSize, mayGo)
		}
	})
	return nil
}

// findSpare returns a test for the requests that a base node shows can no longer be charged. The terms must be a base node's.
func (w *Wallet) findSpare(ctx context.Context, terms *Terms, payer account) func(*outgoing) bool {
	var nonces protocol.Nonces // none of which is used
	if w.Base != nil && !payer.onBase {
		briefly, cancel := optional(ctx, true)
		defer cancel()
		nonces, _ = w.Base.Nonces(briefly, payer.key) // silence only makes the outbox longer
	}
	return func(item *outgoing) bool {
		return item.account.chain == payer.chain && terms.isDead(&item.request) ||
			item.account == payer && !nonces.Unused(lastTry(item.request.Nonce.Order()))
	}
}

func lastTry(order protocol.Order) protocol.Nonce { return order.Try(protocol.Tries - 1) }

// shrink forgets the oldest orders whose requests are all spare, until there are fewer than size requests. An order
// goes whole, or its declined tries would make it unpaid again. One that she may yet repeat goes only at outboxLimit.
func (box *outbox) shrink(size int, isSpare func(*outgoing) bool) {
	isNeeded := func(item *outgoing) bool { return !isSpare(item) }
	awaitsNothing := func(item *outgoing) bool {
		return item.Told == choose.Taken || item.Told == choose.Closed || item.Told == choose.HandedOut
	}
	for _, item := range box.where(isSpare) {
		if len(*box) < size {
			return
		}
		tries := box.tries(item.account, item.request.Nonce.Order())
		if !slices.ContainsFunc(tries, isNeeded) && (slices.ContainsFunc(tries, awaitsNothing) || len(*box) >= outboxLimit) {
			box.remove(func(other *outgoing) bool { return slices.Contains(tries, other) })
		}
	}
}
