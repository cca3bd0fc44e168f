package raft_test

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/raft"
)

const (
	groupName   = "test"
	testTimeout = 90 * time.Second
	// quiet is how long a test watches for something that must not happen: ten election timeouts.
	quiet = 1500 * time.Millisecond
)

// list is a machine that remembers its commands, the long ones by checksum.
type list struct {
	mutex    sync.Mutex
	commands []string
	restores int
	gate     sync.RWMutex // Apply blocks while a test holds it
}

func label(command []byte) string {
	if len(command) > 64 {
		return fmt.Sprintf("%d bytes, sum %x", len(command), crc32.ChecksumIEEE(command))
	}
	return string(command)
}

func (l *list) Apply(command []byte) any {
	l.gate.RLock()
	defer l.gate.RUnlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commands = append(l.commands, label(command))
	return len(l.commands)
}

func (l *list) Snapshot() func(io.Writer) error {
	commands := l.all()
	return func(w io.Writer) error {
		if err := gob.NewEncoder(w).Encode(commands); err != nil {
			return err
		}
		_, err := w.Write(make([]byte, 3<<20)) // so that a snapshot is several chunks long
		return err
	}
}

func (l *list) Restore(r io.Reader) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commands = nil
	l.restores++
	return gob.NewDecoder(r).Decode(&l.commands)
}

func (l *list) all() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.commands)
}

func (l *list) restored() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.restores > 0
}

// group is a group on real sockets and disks. A member's address is its name,
// which the group's dialler maps to the port of its current incarnation.
type group struct {
	t       testing.TB
	root    string
	members []raft.Member
	adjust  func(*raft.Config)
	prepare func(raft.Machine, []byte) func() any // may be nil
	running map[raft.ID]*member

	mutex sync.Mutex
	ports map[string]string
	cut   map[string]bool
}

type member struct {
	*raft.Node
	list *list
	stop context.CancelFunc
	done chan error
}

func named(id raft.ID) raft.Member {
	return raft.Member{ID: id, Address: fmt.Sprint("member-", id)}
}

// emptyGroup has neither directories nor running members yet.
func emptyGroup(t testing.TB, size int, adjust func(*raft.Config)) *group {
	g := &group{
		t: t, root: t.TempDir(), adjust: adjust,
		running: map[raft.ID]*member{}, ports: map[string]string{}, cut: map[string]bool{},
	}
	for id := range raft.ID(size) {
		g.members = append(g.members, named(id+1))
	}
	t.Cleanup(g.stopAll)
	return g
}

func newGroup(t testing.TB, size int, adjust func(*raft.Config)) *group {
	g := emptyGroup(t, size, adjust)
	for _, m := range g.members {
		g.check(raft.Create(g.dir(m.ID), groupName, m.ID, g.members))
	}
	g.startAll()
	return g
}

func (g *group) check(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

func (g *group) dir(id raft.ID) string { return filepath.Join(g.root, fmt.Sprint(id)) }

func (g *group) open(id raft.ID, machine raft.Machine) (*raft.Node, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	g.check(err)
	self := named(id).Address
	g.mutex.Lock()
	g.ports[self] = listener.Addr().String()
	g.mutex.Unlock()
	config := raft.Config{
		ID: id, Members: g.members, Group: groupName, Dir: g.dir(id), Listener: listener, Forward: true,
		Dial:      func(ctx context.Context, to string) (net.Conn, error) { return g.dial(ctx, self, to) },
		Heartbeat: 20 * time.Millisecond, ElectionTimeout: 150 * time.Millisecond,
	}
	if g.adjust != nil {
		g.adjust(&config)
	}
	if g.prepare != nil {
		config.Prepare = func(command []byte) func() any { return g.prepare(machine, command) }
	}
	return raft.Open(config, machine)
}

func (g *group) start(ids ...raft.ID) {
	g.t.Helper()
	for _, id := range ids {
		m := &member{list: &list{}, done: make(chan error, 1)}
		var err error
		m.Node, err = g.open(id, m.list)
		g.check(err)
		var ctx context.Context
		ctx, m.stop = context.WithCancel(context.Background())
		go func() { m.done <- m.Run(ctx) }()
		g.running[id] = m
	}
}

func (g *group) startAll() {
	for _, m := range g.members {
		g.start(m.ID)
	}
}

// stop is as good as a kill: a stopping node writes nothing and tells nobody.
func (g *group) stop(ids ...raft.ID) {
	g.t.Helper()
	for _, id := range ids {
		g.running[id].stop()
	}
	for _, id := range ids {
		if err := <-g.running[id].done; err != nil {
			g.t.Errorf("member %d: %v", id, err)
		}
		delete(g.running, id)
		g.mutex.Lock()
		delete(g.ports, named(id).Address)
		g.mutex.Unlock()
	}
}

func (g *group) stopAll() { g.stop(g.except(0)...) }

// except returns the running members but one.
func (g *group) except(id raft.ID) (others []raft.ID) {
	for other := range g.running {
		if other != id {
			others = append(others, other)
		}
	}
	slices.Sort(others)
	return others
}

func (g *group) wipe(id raft.ID) { g.check(os.RemoveAll(g.dir(id))) }

// backUp copies a stopped member's directory, and returns a function that puts the copy back.
func (g *group) backUp(id raft.ID) (restore func()) {
	backup := g.t.TempDir()
	g.check(os.CopyFS(backup, os.DirFS(g.dir(id))))
	return func() {
		g.wipe(id)
		g.check(os.CopyFS(g.dir(id), os.DirFS(backup)))
	}
}

// isolate makes a member's connections swallow everything, silently and for good.
func (g *group) isolate(id raft.ID, cut bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.cut[named(id).Address] = cut
}

func (g *group) dial(ctx context.Context, from, to string) (net.Conn, error) {
	g.mutex.Lock()
	port := g.ports[to]
	g.mutex.Unlock()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", port)
	if err != nil {
		return nil, err
	}
	swallowing := false
	return lossyConn{conn, func() bool {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		swallowing = swallowing || g.cut[from] || g.cut[to]
		return swallowing
	}}, nil
}

type lossyConn struct {
	net.Conn
	swallowing func() bool
}

func (c lossyConn) Write(data []byte) (int, error) {
	if c.swallowing() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c lossyConn) Read(buffer []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(buffer); err != nil || !c.swallowing() {
			return n, err
		}
	}
}

func (g *group) eventually(what string, condition func() bool) {
	g.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, m := range g.running {
				g.t.Logf("%+v", m.Status())
			}
			g.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (g *group) context() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	g.t.Cleanup(cancel)
	return ctx
}

// leader waits for one of the given members, or else of all, to lead.
func (g *group) leader(among ...raft.ID) (leader raft.ID) {
	g.t.Helper()
	if len(among) == 0 {
		among = g.except(0)
	}
	g.eventually("there is a leader", func() bool {
		for _, leader = range among {
			if g.running[leader].Status().Leading {
				return true
			}
		}
		return false
	})
	return leader
}

// commit tries until a command is acknowledged, so it may be applied more than once.
func (g *group) commit(command string, among ...raft.ID) {
	g.t.Helper()
	g.eventually("a command commits", func() bool {
		_, err := g.running[g.leader(among...)].Commit(g.context(), []byte(command))
		return err == nil
	})
}

func (g *group) catchUp(id raft.ID) {
	g.t.Helper()
	g.eventually(fmt.Sprint("member ", id, " catches up"), func() bool {
		err := g.running[id].ReadIndex(g.context())
		if !errors.Is(err, raft.ErrRecovering) {
			g.check(err)
		}
		return err == nil
	})
}

// agree checks that all running members hold exactly these commands, but for retries.
func (g *group) agree(want ...string) {
	g.t.Helper()
	for _, id := range g.except(0) {
		g.catchUp(id)
		if got := slices.Compact(g.running[id].list.all()); !slices.Equal(got, want) {
			g.t.Fatalf("member %d holds %q, want %q", id, got, want)
		}
	}
}

// commitMany commits distinct commands of the given size, and returns their labels.
func (g *group) commitMany(prefix string, count, size int) (labels []string) {
	g.t.Helper()
	for i := range count {
		command := make([]byte, size)
		copy(command, fmt.Sprint(prefix, i))
		g.commit(string(command))
		labels = append(labels, label(command))
	}
	return labels
}
