package gate

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	directiveFileName = "directive"
	directiveSeed     = 3

	// MaxRevoked bounds the phones and permits that are revoked at one time.
	MaxRevoked = 10_000
	// maxReplySize has room for them all.
	maxReplySize = 256 << 10
)

// Mode is what staff have told a gate to do.
type Mode string

const (
	Normal   Mode = ""
	HeldOpen Mode = "open" // it opens for any scan, and charges nothing
	HeldShut Mode = "shut"
)

// Directive is what the control room wants of one gate.
type Directive struct {
	Mode    Mode  `json:"mode,omitempty"`
	UntilMs int64 `json:"untilMs,omitempty"` // when the mode ends by itself, so that a gate which is cut off does not stay in it
	// Revocations stands for the list of revoked phones, and is 0 for an empty one. The list is sent only to a gate that names another.
	Revocations uint64   `json:"revocations,omitempty"`
	Revoked     []uint64 `json:"revoked,omitempty"`
}

// RevocationsOf returns the last two fields of a directive that revokes some riders' keys, and only the permits of others.
func RevocationsOf(keys, permitsOf []protocol.Key) (revocations uint64, revoked []uint64) {
	for _, key := range keys {
		revoked = append(revoked, uint64(fingerprintOf(key[:])))
	}
	for _, key := range permitsOf {
		revoked = append(revoked, uint64(fingerprintOf(permitsName(key))))
	}
	if len(revoked) == 0 {
		return 0, nil
	}
	slices.Sort(revoked)
	digest := sha256.New()
	for _, each := range revoked {
		digest.Write(appendUint64(nil, each))
	}
	return uint64(fingerprintOf(digest.Sum(nil))) | 1, revoked
}

func (d *Directive) modeAt(now time.Time) Mode {
	if now.UnixMilli() >= d.UntilMs {
		return Normal
	}
	return d.Mode
}

func permitsName(rider protocol.Key) []byte { return append([]byte("permit "), rider[:]...) }

func (d *Directive) revokes(rider protocol.Key) bool { return d.lists(rider[:]) }

func (d *Directive) revokesPermit(rider protocol.Key) bool { return d.lists(permitsName(rider)) }

func (d *Directive) lists(name []byte) bool {
	if len(d.Revoked) == 0 {
		return false
	}
	_, found := slices.BinarySearch(d.Revoked, uint64(fingerprintOf(name)))
	return found
}

// directives holds the last that a gate has had, also on disk.
type directives struct {
	present atomic.Pointer[Directive]

	taking sync.Mutex
	beat   uint64 // which that answered
}

func (g *Gate) loadDirective() {
	directive := new(Directive)
	stored, err := disk.ReadFile(g.config.Dir, directiveFileName)
	if !errors.Is(err, fs.ErrNotExist) && json.Unmarshal(readFrame(directiveSeed, stored), directive) != nil {
		g.config.Log.Warn("the control room's last directive is damaged, and is passed over until it is sent again")
	}
	g.directives.present.Store(directive)
}

// takeDirective takes the answer to a heartbeat, unless a later one has had its own.
func (g *Gate) takeDirective(asked *Heartbeat, next Directive) {
	g.directives.taking.Lock()
	defer g.directives.taking.Unlock()
	last := g.directives.present.Load()
	if asked.Beat < g.directives.beat || asked.Revocations != last.Revocations {
		return
	}
	g.directives.beat = asked.Beat
	if next.Revocations == last.Revocations {
		if next.Mode == last.Mode && next.UntilMs == last.UntilMs {
			return
		}
		next.Revoked = last.Revoked
	}
	g.directives.present.Store(&next)
	g.config.Log.Info("the control room has sent a directive", "held", next.Mode, "revoked", len(next.Revoked))
	payload, err := json.Marshal(next)
	if err == nil {
		err = disk.Replace(g.config.Dir, directiveFileName, disk.Throttle{}, disk.Bytes(frameHead(directiveSeed, payload), payload))
	}
	if err != nil {
		g.config.Log.Warn("the directive could not be stored, so a restart forgets it", "error", err)
	}
}

// mode returns what staff want of the gate now.
func (g *Gate) mode() Mode {
	directive := g.directives.present.Load()
	if directive.Mode == Normal {
		return Normal
	}
	return directive.modeAt(g.config.Bulletin.clock.now())
}
