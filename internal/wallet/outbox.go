package wallet

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// outboxSize is how many requests are remembered before the wallet looks for those that can no longer be charged.
	outboxSize = 256
	// outboxLimit is how many of one chain are remembered before the wallet takes on no more without a base node.
	// Only a base node can show that one is safe to forget: any confirmation may be false.
	outboxLimit = 4096
	// outboxVersion is that of the file. The first was a bare list, with no transfers or deposits.
	outboxVersion = 2
	// declinedPerNonce is how many of those are remembered for one nonce, unless each is all that guards its payee.
	declinedPerNonce = 32
)

// outbox is the requests that a wallet has lately signed or sent, oldest first.
//
// A declined request stays valid until its nonce is used, and others have its bytes. So a nonce all of
// whose requests were declined is open: the next request takes it, and then at most one of them can be
// charged. That one's confirmation may be false, so unless it pays the same payee as much, a repeat of
// the declined one still takes the nonce (journal/decisions/078). docs/repeat-cases.json has the cases.
type outbox []*outgoing

// outgoing is one request, and what the rider was last told of it.
type outgoing struct {
	Encoded []byte `json:"request"`
	// Declined says that the rider heard that it had no effect, and so may replace it.
	Declined bool               `json:"declined,omitempty"`
	Position *protocol.Position `json:"position,omitempty"` // where the operator confirmed it
	// Retracted says that a feed has taken back its batch, and has not shown it posted again, or that nobody
	// who was asked could find it. It may have been taken, so its nonce is not open. But the rider may repeat it,
	// and the repeat must take that nonce.
	Retracted bool `json:"retracted,omitempty"`
	// PostedAt is the highest block in which it was shown as posted, or that a feed named in showing it, until it is shown as final.
	PostedAt protocol.Height `json:"posted_at,omitempty"`
	// Unfixed says that a block took it, which a reorg could reach when the wallet last looked.
	// A forced payment or burn stays so until a base node shows that its run succeeded, or checkDeclined finds its nonce used.
	Unfixed bool `json:"unfixed,omitempty"`
	// Offered says that it was signed for the base chain or sent there, and that the wallet has not heard whether a block took it.
	// It stays so if it is retracted only because there has been a reorg, since it may still be on its way.
	Offered bool `json:"offered,omitempty"`
	// OfferedOn is the base chain's fork before that. While the tip has it still, no reorg has dropped the request.
	OfferedOn uint64 `json:"offered_on,omitempty"`
	// SignedOnly says that the rider was handed its bytes and has not been shown it as taken, and that no block was seen to hold it.
	// She may know that she never used them, so it makes up for no declined request.
	SignedOnly bool `json:"signed_only,omitempty"`
	// Reissued says that it was written off, and that the rider was then handed its very bytes. So it awaits a repeat, and is a rival too.
	Reissued bool `json:"reissued,omitempty"`
	// Warned says that it was written off, and that checkDeclined has since found its nonce used, and said what there was to say.
	// A failure that is shown after that is an old one.
	Warned bool `json:"warned,omitempty"`
	// Missed says that it was written off, may have been charged since, and has yet to stop an order to its payee.
	Missed bool `json:"missed,omitempty"`
	// Doubted says that the operator's silence about it has stopped an order.
	Doubted bool `json:"doubted,omitempty"`
	// Lets is the amount of the last order that was stopped while this one kept its stop. It lets that order by.
	Lets protocol.Amount `json:"lets,omitempty"`
	// UsedBy is a block by which another request had used its nonce on the base layer.
	UsedBy *blockRef `json:"used_by,omitempty"`

	request protocol.Request
	id      protocol.Hash
	slot    slot
	back    comeback // as the command that holds the outbox has just found it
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

// slot is a nonce of one account. At most one request takes effect in each.
type slot struct {
	account
	nonce protocol.Nonce
}

func (o *outgoing) decode() (err error) {
	var chain protocol.Hash
	copy(chain[:], o.Encoded)
	o.request, err = protocol.DecodeRequest(chain, o.Encoded)
	o.id = o.request.ID(chain)
	o.slot = slot{account: accountOf(chain, o.request.From, o.request.Kind), nonce: o.request.Nonce}
	return err
}

// order returns what a request is for. Requests with equal orders are the same payment to the rider.
func (o *outgoing) order() Order {
	return Order{Kind: o.request.Kind, To: o.request.To, Amount: o.request.Amount}
}

// isRepeatedBy reports whether an order may be meant to make up for a request, in whole or in part.
func (o *outgoing) isRepeatedBy(order *Order) bool {
	return o.request.Kind == order.Kind && o.request.To == order.To
}

// covers reports whether running a declined request in o's place would take no more from the rider, and pay nobody else.
func (o *outgoing) covers(declined *outgoing) bool {
	order := o.order()
	if declined.request.Amount == protocol.Everything {
		return declined.order() == order
	}
	return declined.isRepeatedBy(&order) && order.Amount >= declined.request.Amount
}

func (o *outgoing) describe(name func(protocol.Key) string) string {
	return fmt.Sprintf("%s %v to %s (%v)", o.request.Kind, o.request.Amount, name(o.request.To), o.id)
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

func (box outbox) inSlot(s slot) outbox {
	return slices.DeleteFunc(slices.Clone(box), func(item *outgoing) bool { return item.slot != s })
}

func (box outbox) newest(count int) outbox { return box[max(0, len(box)-count):] }

func (box outbox) isOpen(s slot) bool {
	return !slices.ContainsFunc(box, func(item *outgoing) bool {
		return item.slot == s && (!item.Declined || item.Offered || item.back != notBack)
	})
}

// offer notes that a block may take a request from now on, without the wallet's hearing of it.
func (o *outgoing) offer(fork uint64) {
	if !o.Offered {
		o.Offered = true
		o.OfferedOn = fork
	}
}

// handOut notes that a request is only signed. If its very bytes were written off, a repeat still needs their nonce.
func (o *outgoing) handOut(writtenOff bool) {
	o.SignedOnly = true
	o.Retracted = writtenOff
	o.Reissued = writtenOff
}

// isWrittenOff reports whether the rider last heard that a request was declined or reverted.
func (o *outgoing) isWrittenOff() bool { return o.Declined || o.Retracted }

// awaitsRepeat reports whether a request was written off, and nothing that covers it has been taken in its slot.
func (box outbox) awaitsRepeat(item *outgoing) bool {
	return item.isWrittenOff() && !slices.ContainsFunc(box, func(other *outgoing) bool {
		return !other.isWrittenOff() && !other.SignedOnly && other.slot == item.slot && other.covers(item)
	})
}

// declined returns an account's requests that await a repeat.
func (box outbox) declined(signer account) outbox {
	return slices.DeleteFunc(slices.Clone(box), func(item *outgoing) bool {
		return item.slot.account != signer || !box.awaitsRepeat(item)
	})
}

// put adds a request, or replaces what is known of it.
func (box *outbox) put(item *outgoing) error {
	if err := item.decode(); err != nil {
		return err
	}
	box.remove(func(other *outgoing) bool { return other.id == item.id })
	rivals := box.inSlot(item.slot)
	if spare := rivals.leastNeeded(); len(rivals) >= declinedPerNonce && spare != nil {
		box.remove(func(other *outgoing) bool { return other == spare })
	}
	*box = append(*box, item)
	return nil
}

// shrink forgets the oldest slots that hold only spare requests and await no repeat, until there are fewer than size requests.
// A slot is forgotten whole, or its declined requests would open it again.
func (box *outbox) shrink(size int, spare func(*outgoing) bool) {
	kept := map[slot]bool{}
	for _, item := range *box {
		if box.awaitsRepeat(item) || !spare(item) {
			kept[item.slot] = true
		}
	}
	for len(*box) >= size {
		oldest := slices.IndexFunc(*box, func(item *outgoing) bool { return !kept[item.slot] })
		if oldest < 0 {
			return
		}
		box.forget((*box)[oldest].slot)
	}
}

// leastNeeded returns the oldest declined request of a slot that another declined one covers, or nil.
// Whatever repeats the one repeats the other, so no run of refusals can leave a repeat unguarded.
func (box outbox) leastNeeded() *outgoing {
	for _, item := range box {
		standsIn := func(other *outgoing) bool { return other != item && other.Declined && other.covers(item) }
		if item.Declined && slices.ContainsFunc(box, standsIn) {
			return item
		}
	}
	return nil
}

func (box *outbox) forget(s slot) { box.remove(func(item *outgoing) bool { return item.slot == s }) }

func (box *outbox) remove(unwanted func(*outgoing) bool) { *box = slices.DeleteFunc(*box, unwanted) }

type outboxFile struct {
	Version  int    `json:"version"`
	Requests outbox `json:"requests"`
}

func (s *Store) outboxPath() string { return filepath.Join(s.Dir, "outbox", "requests.json") }

// forgetting is a kind of request that the outbox may no longer hold all of. It names the empty file that says so.
type forgetting string

const (
	anyRequests  forgetting = "forgotten"
	baseRequests forgetting = "forgotten-base" // transfers and deposits
)

func (s *Store) forgottenPath(what forgetting) string {
	return filepath.Join(s.Dir, "outbox", string(what))
}

// noteForgetting records, before any is forgotten, that the outbox may no longer hold all of some requests.
func (s *Store) noteForgetting(what forgetting) error {
	path := s.forgottenPath(what)
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	return locked(filepath.Dir(path), func() error {
		return disk.WriteFile(path, func(io.Writer) error { return nil })
	})
}

func (s *Store) mayHaveForgotten(what forgetting) bool {
	_, err := os.Stat(s.forgottenPath(what))
	return !errors.Is(err, fs.ErrNotExist)
}

// readOutbox needs no lock, since the file is replaced in one step.
func (s *Store) readOutbox() (outbox, error) {
	text, err := os.ReadFile(s.outboxPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("reading the outbox: %w", err)
	}
	var file outboxFile
	if bytes.HasPrefix(text, []byte("[")) {
		err = json.Unmarshal(text, &file.Requests)
		file.Version = 1
	} else {
		err = json.Unmarshal(text, &file)
	}
	if file.Version > outboxVersion {
		return nil, fmt.Errorf("the outbox %s has version %d, and this program reads up to %d; use a newer one", s.outboxPath(), file.Version, outboxVersion)
	}
	box := file.Requests
	if err != nil || file.Version < 1 || slices.ContainsFunc(box, func(item *outgoing) bool { return item == nil || item.decode() != nil }) {
		return nil, fmt.Errorf("the outbox %s is damaged; delete it, and look in `kestrel history` before you repeat a declined payment", s.outboxPath())
	}
	return box, nil
}

// updateOutbox changes the outbox while no other process can, and returns once that is on disk.
func (s *Store) updateOutbox(change func(*outbox) error) error {
	return locked(filepath.Dir(s.outboxPath()), func() error {
		box, err := s.readOutbox()
		if err != nil {
			return err
		}
		if err := change(&box); err != nil {
			return err
		}
		file := outboxFile{Version: outboxVersion, Requests: box}
		return disk.WriteFile(s.outboxPath(), func(w io.Writer) error { return json.NewEncoder(w).Encode(file) })
	})
}

// noteFate is noteDeclined, if the rider is about to be told that a request has, or may have, had no effect.
// If she is to be told that it is in a block, noteFate notes that, since the command that sent it may not have lived to.
func (s *Store) noteFate(status *Status) error {
	if status.Failure != "" || status.RunFailure != "" || status.State == StateReverted && status.Reverts != StateClaimed {
		return s.noteDeclined(status.ID)
	}
	_ = s.noteRuns([]*Status{status}) // this is no refusal, and must be shown whatever the disk does
	return nil
}

// noteRuns is noteFate for the lines of a history or a feed, each of which tells of one run or one block.
// A reverted one declines nothing: a confirmation outlives its batch, and checkBlocks sees whether a transaction is back.
func (s *Store) noteRuns(runs []*Status) error {
	if len(runs) == 0 {
		return nil
	}
	note := func(box outbox) (changed bool) {
		byID := map[protocol.Hash]*outgoing{}
		for _, item := range box {
			byID[item.id] = item
		}
		for _, run := range runs {
			if item := byID[run.ID]; item != nil && item.noteRun(run, runs) {
				changed = true
			}
		}
		return changed
	}
	box, err := s.readOutbox()
	if err == nil && note(box) {
		err = s.updateOutbox(func(box *outbox) error {
			note(*box)
			return nil
		})
	}
	setback := slices.IndexFunc(runs, func(run *Status) bool { return run.Failure != "" || run.State == StateReverted })
	if err != nil && setback >= 0 {
		return errUnrecorded(runs[setback].ID, err)
	}
	return nil
}

// noteRun takes in one of some lines, and reports whether it was news.
func (o *outgoing) noteRun(run *Status, runs []*Status) bool {
	before := *o
	switch {
	case o.Declined, o.Warned:
	case run.Reverts == StateObserved:
		o.Unfixed = true
	case run.State == StateReverted:
		o.Retracted = o.Retracted || run.Reverts != StateClaimed && !o.slot.onBase
	case run.Failure != "":
		o.Declined = !o.outlives(run, runs)
	case run.Source == SourceBase && o.slot.onBase && run.Depth < protocol.MaxReorgDepth:
		o.Unfixed = true
	case run.Source == SourceBase && !o.slot.onBase && run.State == StateObserved:
		o.Unfixed = true
	case run.Tier != TierNone && !run.Unjudged:
		o.Retracted = false
		o.SignedOnly = false
		if run.Source == SourceOperator && !o.Unfixed && !o.Offered { // a ticket, of whose confirmation this is the first news
			o.Position = cmp.Or(o.Position, run.Position)
		}
		if run.Tier == TierPosted && !o.slot.onBase {
			o.PostedAt = max(o.PostedAt, cmp.Or(run.BatchHeight, run.Height))
		} else if run.Tier == TierFinal {
			o.PostedAt = 0
		}
	}
	if !o.Declined && !o.slot.onBase && run.Tier != TierFinal && run.State != StateReverted {
		o.PostedAt = max(o.PostedAt, run.shownAt)
	}
	return o.Declined != before.Declined || o.Retracted != before.Retracted || o.Unfixed != before.Unfixed || o.PostedAt != before.PostedAt ||
		o.Position != before.Position || o.SignedOnly != before.SignedOnly
}

// voided returns a reverted line for each request that a feed of some accounts, or of all, takes back by voiding the blocks above one.
func (box outbox) voided(above protocol.Height, keys []protocol.Key) []*Status {
	var lines []*Status
	for _, item := range box {
		watched := len(keys) == 0 || slices.Contains(keys, item.request.From) || slices.Contains(keys, item.request.To)
		if watched && item.PostedAt > above {
			lines = append(lines, &Status{ID: item.id, State: StateReverted, Reverts: StatePosted})
		}
	}
	return lines
}

// outlives reports whether a failed run leaves standing what the rider knows of a request's success.
func (o *outgoing) outlives(failed *Status, runs []*Status) bool {
	if slices.ContainsFunc(runs, func(run *Status) bool { return run.ID == o.id && run.rank() == rankSuccess }) {
		return true
	}
	if o.Position == nil {
		return false
	}
	earlier := failed.Source == SourceBase && *failed.Position < *o.Position
	return earlier || failed.Failure == protocol.NonceUsed // which is how any copy of a confirmed request ends
}

// noteDeclined opens the nonces of the wallet's own requests, if the rider is about to be
// told that they had no effect. That may be a lie, and the same bytes may yet succeed.
func (s *Store) noteDeclined(failed ...protocol.Hash) error {
	if len(failed) == 0 {
		return nil
	}
	isNews := func(item *outgoing) bool {
		return (!item.Declined || item.Offered) && !item.Warned && slices.Contains(failed, item.id)
	}
	box, err := s.readOutbox()
	if err == nil && slices.ContainsFunc(box, isNews) {
		err = s.updateOutbox(func(box *outbox) error {
			for _, item := range *box {
				if isNews(item) {
					item.Declined = true
					item.Offered = false
				}
			}
			return nil
		})
	}
	if err != nil {
		return errUnrecorded(failed[0], err)
	}
	return nil
}

// errUnrecorded stands in for a refusal that the wallet could not write down. A rider
// who took it for one would pay again under a new nonce, and might be charged for both.
func errUnrecorded(id protocol.Hash, err error) error {
	return protocol.OutcomeUnknown.With("%v is said to have had no effect, but it is still valid, and the wallet could not note that (%v)", id, err)
}
