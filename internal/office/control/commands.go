package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// commandTimeout bounds the reading or storing of the commands.
	commandTimeout = 30 * time.Second
	// TokenPrefix begins every token of staff, so that a page can refuse any other secret before it sends it.
	TokenPrefix = "staff1-"

	// DefaultHold and LongestHold are how long gates stay open or shut, unless they are told otherwise sooner.
	DefaultHold, LongestHold = 4 * time.Hour, 7 * 24 * time.Hour
	maxStaff                 = 1000
)

var staffName = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN ._@'-]{0,63}$`)

// Action is what a [Command] does.
type Action string

const (
	HoldOpen     Action = "open"   // the gates at a place, or the gate of a name
	HoldShut     Action = "shut"   // likewise
	Resume       Action = "resume" // likewise
	RevokeGate   Action = "revoke-gate"
	RevokePhone  Action = "revoke-phone"  // by its address
	RevokePermit Action = "revoke-permit" // likewise. She can still pay
	Restore      Action = "restore"       // any of those
	AddStaff     Action = "add-staff"     // only the administrator may do these two
	RemoveStaff  Action = "remove-staff"
)

// Role is what a token is good for. The administrator has every role but [Provider].
type Role string

const (
	Controller Role = "control"   // the control room
	Clerk      Role = "clerk"     // the desk, and inspections
	Inspector  Role = "inspector" // inspections
	Provider   Role = "provider"  // top-ups
)

// Command is one act of staff. Giving it twice does no more than giving it once, except that a hold begins again and a token is replaced.
type Command struct {
	Action Action `json:"action"`
	Target string `json:"target"`
	ForMs  int64  `json:"forMs,omitempty"` // of a hold; 0 for DefaultHold
	Role   Role   `json:"role,omitempty"`  // of a new token; empty for that of the one it replaces, or else Controller
}

// Outcome is what a command has done.
type Outcome struct {
	Gates int    `json:"gates,omitempty"` // how many it is for, if it names any
	Token string `json:"token,omitempty"` // of new staff. It is not kept
}

// Hold keeps some gates open or shut.
type Hold struct {
	Mode    gate.Mode `json:"mode"`
	UntilMs int64     `json:"untilMs"`
	By      string    `json:"by"`
}

// Store keeps what is commanded, for all the offices of an agency.
type Store interface {
	// Commands returns nil if there have been no changes.
	Commands(ctx context.Context) (commands []byte, changes uint64, err error)
	// ReplaceCommands fails unless there have been just so many.
	ReplaceCommands(ctx context.Context, changes uint64, commands []byte) error
}

// Commanded is all that is in force. Once it is shared it is never changed.
type Commanded struct {
	Holds   map[string]Hold          `json:"holds"`             // by a gate's name, or else its place
	Gates   map[protocol.Key]string  `json:"gates"`             // that are revoked, with their names
	Phones  map[protocol.Key]string  `json:"phones"`            // that are revoked, and by whom
	Permits map[protocol.Key]string  `json:"permits,omitempty"` // likewise, by their riders
	Staff   map[string]protocol.Hash `json:"staff"`             // the digest of each one's token
	Roles   map[string]Role          `json:"roles"`

	changes     uint64 // that the store has had
	revocations gate.Revocations
}

func (c *Commanded) clone() *Commanded {
	next := &Commanded{Holds: map[string]Hold{}, Gates: map[protocol.Key]string{}, Phones: map[protocol.Key]string{}, Staff: map[string]protocol.Hash{}}
	next.Permits = map[protocol.Key]string{}
	maps.Copy(next.Permits, c.Permits)
	next.Roles = map[string]Role{}
	maps.Copy(next.Roles, c.Roles)
	maps.Copy(next.Holds, c.Holds)
	maps.Copy(next.Gates, c.Gates)
	maps.Copy(next.Phones, c.Phones)
	maps.Copy(next.Staff, c.Staff)
	return next
}

// holdOf returns the zero Hold for a gate that works as usual.
func (c *Commanded) holdOf(key protocol.Key, name, place string, now time.Time) Hold {
	if c.Gates[key] != "" {
		return Hold{Mode: gate.HeldShut, UntilMs: math.MaxInt64}
	}
	for _, target := range []string{name, place} {
		if hold := c.Holds[target]; now.UnixMilli() < hold.UntilMs {
			return hold
		}
	}
	return Hold{}
}

func (c *Commanded) directiveFor(beat *gate.Heartbeat, name string, now time.Time) gate.Directive {
	hold := c.holdOf(beat.Gate, name, beat.Place, now)
	directive := gate.Directive{Mode: hold.Mode, UntilMs: hold.UntilMs}
	if c.Gates[beat.Gate] == "" { // a thief is not sent the list
		directive.Revoked, directive.HasMore = c.revocations.For(beat.Revocations)
	}
	return directive
}

// loadCommands takes up what other offices have been told, or a restore has undone. The caller holds commanding.
func (r *Room) loadCommands(ctx context.Context) error {
	content, changes, err := r.config.Store.Commands(ctx)
	stored := new(Commanded)
	if err == nil && content != nil {
		err = json.Unmarshal(content, stored)
	}
	if err != nil {
		return fmt.Errorf("reading what staff have commanded: %w", err)
	}
	next := stored.clone()
	next.changes = changes
	r.share(next)
	return nil
}

// refreshCommands leaves them as they were, if it fails.
func (r *Room) refreshCommands(ctx context.Context) error {
	r.commanding.Lock()
	defer r.commanding.Unlock()
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	return r.loadCommands(ctx)
}

func (r *Room) share(next *Commanded) {
	next.revocations = gate.RevocationsOf(slices.Collect(maps.Keys(next.Phones)), slices.Collect(maps.Keys(next.Permits)))
	r.commanded.Store(next)
}

// Obey returns once a command is stored. Each gate hears of it at its next heartbeat.
func (r *Room) Obey(ctx context.Context, command Command, by string) (Outcome, error) {
	r.commanding.Lock()
	defer r.commanding.Unlock()
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	if err := r.loadCommands(ctx); err != nil {
		return Outcome{}, err
	}
	last := r.commanded.Load()
	next := last.clone()
	next.changes = last.changes + 1
	now := r.config.Now()
	maps.DeleteFunc(next.Holds, func(_ string, hold Hold) bool { return hold.UntilMs <= now.UnixMilli() })
	outcome, err := next.apply(command, by, now, r.survey())
	if err != nil {
		return Outcome{}, err
	}
	content, _ := json.Marshal(next) // it is plain data
	if err := r.config.Store.ReplaceCommands(ctx, last.changes, content); err != nil {
		return Outcome{}, protocol.Unavailable.With("the command could not be stored, so give it again: %v", err)
	}
	r.share(next)
	r.config.Log.Info("staff have given a command", "by", by, "action", command.Action, "target", command.Target, "gates", outcome.Gates)
	return outcome, nil
}

func (c *Commanded) apply(command Command, by string, now time.Time, rows []Row) (Outcome, error) {
	target := strings.TrimSpace(command.Target)
	if target == "" {
		return Outcome{}, protocol.Malformed.With("a command needs a target")
	}
	switch command.Action {
	case HoldOpen, HoldShut, Resume:
		return c.hold(command, target, by, now, rows)
	case RevokeGate:
		named := slices.DeleteFunc(rows, func(row Row) bool { return row.Name != target && row.Address.String() != target })
		if len(named) != 1 {
			return Outcome{}, protocol.NotFound.With("%d enrolled gates are called %.80q: give one's name or address", len(named), target)
		}
		c.Gates[named[0].Address] = named[0].Name
		return Outcome{Gates: 1}, nil
	case RevokePhone, RevokePermit:
		key, err := protocol.ParseKey(target)
		if err != nil {
			return Outcome{}, err // as it is: it has a code, for the caller
		}
		if command.Action == RevokePhone {
			c.Phones[key] = by
		} else {
			c.Permits[key] = by
		}
		if len(c.Phones)+len(c.Permits) > gate.MaxRevoked {
			return Outcome{}, protocol.TooLarge.With("at most %d phones and permits can be revoked: restore some whose money has been moved", gate.MaxRevoked)
		}
	case Restore:
		before := len(c.Gates) + len(c.Phones) + len(c.Permits)
		key, _ := protocol.ParseKey(target) // it may be a name
		maps.DeleteFunc(c.Gates, func(revoked protocol.Key, name string) bool { return revoked == key || name == target })
		delete(c.Phones, key)
		delete(c.Permits, key)
		if len(c.Gates)+len(c.Phones)+len(c.Permits) == before {
			return Outcome{}, protocol.NotFound.With("no gate, phone or permit called %.80q is revoked", target)
		}
	case AddStaff:
		c.Roles[target] = cmp.Or(command.Role, c.Roles[target], Controller)
		if !slices.Contains([]Role{Controller, Clerk, Inspector, Provider}, c.Roles[target]) {
			return Outcome{}, protocol.Malformed.With("a role is %s, %s, %s or %s", Controller, Clerk, Inspector, Provider)
		}
		token := TokenPrefix + rand.Text()
		c.Staff[target] = sha256.Sum256([]byte(token))
		if !staffName.MatchString(target) || target == administrator || len(c.Staff) > maxStaff {
			return Outcome{}, protocol.Malformed.With("there may be %d staff, each with a name of up to 64 letters, digits, spaces and . _ @ ' -", maxStaff)
		}
		return Outcome{Token: token}, nil
	case RemoveStaff:
		if _, found := c.Staff[target]; !found {
			return Outcome{}, protocol.NotFound.With("nobody called %.80q has a token", target)
		}
		delete(c.Staff, target)
		delete(c.Roles, target)
	default:
		return Outcome{}, protocol.Malformed.With("there is no action %.80q", command.Action)
	}
	return Outcome{}, nil
}

// hold lets the last command win: one for a place ends those for its single gates.
func (c *Commanded) hold(command Command, target, by string, now time.Time, rows []Row) (outcome Outcome, err error) {
	if command.ForMs < 0 || command.ForMs > LongestHold.Milliseconds() {
		return Outcome{}, protocol.Malformed.With("gates can be held for at most %v", LongestHold)
	}
	_, wasHeld := c.Holds[target]
	var placesHold Hold
	for _, row := range rows {
		if row.Name == target || row.Place == target {
			outcome.Gates++
			delete(c.Holds, row.Name)
		}
		if row.Name == target && row.Place != target {
			placesHold = c.Holds[row.Place]
		}
	}
	if outcome.Gates == 0 && !wasHeld {
		return Outcome{}, protocol.NotFound.With("no gate has the name %.80q, or has said that it is at that place", target)
	}
	delete(c.Holds, target)
	if command.ForMs == 0 {
		command.ForMs = DefaultHold.Milliseconds()
	}
	if command.Action != Resume {
		c.Holds[target] = Hold{Mode: gate.Mode(command.Action), UntilMs: now.UnixMilli() + command.ForMs, By: by}
	} else if placesHold.UntilMs != 0 { // the rest of its place stays held
		c.Holds[target] = Hold{Mode: gate.Normal, UntilMs: placesHold.UntilMs, By: by}
	}
	return outcome, nil
}

// staffWith returns who has a token, if anyone. The time that this takes can reveal only digests.
func (c *Commanded) staffWith(token string) string {
	digest := protocol.Hash(sha256.Sum256([]byte(token)))
	for name, known := range c.Staff {
		if known == digest {
			return name
		}
	}
	return ""
}

// IsRevoked reports whether staff have given a gate up.
func (r *Room) IsRevoked(key protocol.Key) bool { return r.commanded.Load().Gates[key] != "" }

// BarsPermits reports whether staff have revoked a rider's phone, or her permits.
func (r *Room) BarsPermits(key protocol.Key) bool {
	commanded := r.commanded.Load()
	return commanded.Phones[key] != "" || commanded.Permits[key] != ""
}

// IsPhoneRevoked reports whether staff have stopped a key from riding.
func (r *Room) IsPhoneRevoked(key protocol.Key) bool { return r.commanded.Load().Phones[key] != "" }

// trustedGates is the last answer of [Room.Trusted], and what it was made from.
type trustedGates struct {
	enrolled, trusted map[protocol.Key]string
	commanded         *Commanded
}

// Trusted returns the enrolled gates that are not revoked, for the office to go by. The caller must not change the map.
func (r *Room) Trusted() map[protocol.Key]string {
	enrolled := r.config.Gates()
	commanded := r.commanded.Load()
	if len(commanded.Gates) == 0 {
		return enrolled
	}
	last := r.trusted.Load()
	if last != nil && last.commanded == commanded && reflect.ValueOf(last.enrolled).Pointer() == reflect.ValueOf(enrolled).Pointer() {
		return last.trusted
	}
	trusted := maps.Clone(enrolled)
	maps.DeleteFunc(trusted, func(key protocol.Key, _ string) bool { return commanded.Gates[key] != "" })
	r.trusted.Store(&trustedGates{enrolled: enrolled, trusted: trusted, commanded: commanded})
	return trusted
}
