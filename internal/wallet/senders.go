package wallet

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"

	"github.com/kestrel-transit/kestrel/internal/wallet/choose"
)

// A request with no answer holds up the next to its payee, unless the command that sent it is still
// waiting: commands may run side by side. So each holds a lock on a file of its own, which ends with it.

func (s *Store) senderPath(name string) string {
	return filepath.Join(s.Dir, "outbox", "sender-"+filepath.Base(name))
}

// markSending notes that this process waits for the answer to a request. The caller holds the outbox.
func (w *Wallet) markSending(item *outgoing) {
	if item.Told == choose.Taken || item.Told == choose.Closed {
		return
	}
	item.tell(choose.Unanswered)
	if w.presence == nil {
		lock := flock.New(w.Store.senderPath(rand.Text()))
		if lock.Lock() != nil {
			return
		}
		w.presence = lock
	}
	item.Told = choose.Sending
	item.Sender = strings.TrimPrefix(filepath.Base(w.presence.Path()), "sender-")
}

// isSending reports whether this process was the last to mark a request so.
func (w *Wallet) isSending(item *outgoing) bool {
	return w.presence != nil && w.presence.Path() == w.Store.senderPath(item.Sender)
}

func (w *Wallet) leave() {
	if w.presence != nil {
		discard(w.presence)
		w.presence = nil
	}
}

func discard(lock *flock.Flock) {
	_ = os.Remove(lock.Path()) // an empty file that is left does no harm
	_ = lock.Close()
}

func (s *Store) noteDeadSenders(box outbox) {
	for _, item := range box {
		if item.Told != choose.Sending {
			continue
		}
		lock := flock.New(s.senderPath(item.Sender))
		free, err := lock.TryLock()
		if free || err != nil {
			item.tell(choose.Unanswered)
			discard(lock)
		}
	}
}
