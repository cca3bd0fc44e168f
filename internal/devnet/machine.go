package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet/isolate"
)

// machine is a node's place in the cluster: what lasts from one of its
// processes to the next. Isolation is among that, being the network's doing.
type machine struct {
	role              string
	number            int
	api               string
	disk, backup, log string

	binary      string
	processes   []*process
	wiring      isolate.Wiring
	hitAsLeader bool // a fault that was aimed at its group's leader fell on it
	diskLost    bool // it was wiped or restored, and has not been ready since; kept only for replicas
}

func (m *machine) name() string { return fmt.Sprintf("%s:%d", m.role, m.number) }

// process returns the process that is running, or nil.
func (m *machine) process() *process {
	if last := len(m.processes) - 1; last >= 0 && !m.processes[last].ended() {
		return m.processes[last]
	}
	return nil
}

func (m *machine) describe() Node {
	node := Node{Name: m.name(), Role: m.role, API: m.api, Log: m.log, Isolated: m.wiring == isolate.Isolated}
	if p := m.process(); p != nil {
		node.Running = true
		node.Paused = p.paused
		node.PID = p.pid
	} else if len(m.processes) > 0 {
		node.Crashed = m.latest().crash != nil
	}
	return node
}

// coresPerNode is the share of this machine that each node is told it has. A node
// that believed it had all of it would collect its garbage on every core at once,
// and stall the taps in nine other processes.
func (c *Config) coresPerNode() int { return cmp.Or(c.Threads, c.Cores, max(2, machineCores/4)) }

// machineCores is read at the start, since the load generator gives up most of its own while it runs.
var machineCores = runtime.GOMAXPROCS(0)

// CrossCheckVariable, if it is set, makes the last base node verify and hash with the libraries alone.
// Should package lanes differ from them, a node then halts. Every test sets it (journal/decisions/182).
const CrossCheckVariable = "KESTREL_CROSS_CHECK"

// LibraryCrypto tells that node so, in its environment.
const LibraryCrypto = "KESTREL_LIBRARY_CRYPTO=true"

func (n *Net) start(_ context.Context, m *machine) error {
	args := []string{m.binary, m.role, strconv.Itoa(m.number), "--dir", n.config.Dir, "--supervised"}
	if n.params.Development {
		args = append(args, "--allow-faults")
	}
	if n.config.TapsFirst && (m.role == deploy.Base || m.role == deploy.Follower) {
		args = append(args, "--spare-cores")
	}
	if m.wiring != isolate.Connected {
		args = append(args, "--"+m.wiring.String())
	}
	args = append(args, fmt.Sprint("--workers=", cmp.Or(n.config.Workers, n.config.coresPerNode())))
	if n.config.SnapshotAfterBytes != 0 && n.file.Replicas(m.role) != nil {
		args = append(args, fmt.Sprint("--snapshot-after-bytes=", n.config.SnapshotAfterBytes))
	}
	if n.config.NoFallbacks && m.role == deploy.Follower {
		args = append(args, "--no-fallbacks")
	}
	args = slices.Concat(args, n.config.Flags[m.role], n.config.Flags[m.name()])
	var env []string
	if limit, limited := n.config.MemoryLimits[m.role]; limited {
		env = append(env, fmt.Sprint("GOMEMLIMIT=", limit))
	}
	if os.Getenv(CrossCheckVariable) != "" && m.role == deploy.Base && m.number == len(n.file.APIs(deploy.Base))-1 {
		env = append(env, LibraryCrypto)
	}
	p, err := startProcess(args, env, m.log, &n.config)
	if err != nil {
		return err
	}
	p.wiring = m.wiring
	m.processes = append(m.processes, p)
	if m.role == deploy.Sequencer && n.order != nil {
		n.sendOrder(m)
	}
	return nil
}

func (*Net) kill(_ context.Context, m *machine) error {
	if p := m.process(); p != nil {
		p.kill()
	}
	return nil
}

func (*Net) stop(_ context.Context, m *machine) error {
	if p := m.process(); p != nil {
		p.terminate()
	}
	return nil
}

func (*Net) pause(ctx context.Context, m *machine) error { return m.latest().pause(ctx) }

func (*Net) resume(ctx context.Context, m *machine) error {
	m.latest().resume()
	return m.rewire(ctx)
}

// latest returns the newest process, which may have crashed a moment ago.
func (m *machine) latest() *process { return m.processes[len(m.processes)-1] }

func (n *Net) isolate(ctx context.Context, m *machine) error { return n.cut(ctx, m, isolate.Isolated) }
func (n *Net) sever(ctx context.Context, m *machine) error   { return n.cut(ctx, m, isolate.Severed) }

func (n *Net) cut(ctx context.Context, m *machine, wiring isolate.Wiring) error {
	if !n.params.Development {
		return errors.New("only a node of a development chain can be isolated")
	}
	m.wiring = wiring
	return m.rewire(ctx)
}

func (*Net) heal(ctx context.Context, m *machine) error {
	m.wiring = isolate.Connected
	return m.rewire(ctx)
}

// rewire makes the process's switch agree with the machine. A paused process
// cannot answer, so its turn comes when it is resumed.
func (m *machine) rewire(ctx context.Context) error {
	if p := m.process(); p != nil && !p.paused && p.wiring != m.wiring {
		return p.rewire(ctx, m.wiring)
	}
	return nil
}

func (n *Net) wipe(ctx context.Context, m *machine) error {
	m.diskLost = true
	return errors.Join(n.kill(ctx, m), os.RemoveAll(m.disk))
}

// backUp holds the process still while it copies, so that the copy is of one instant.
func (*Net) backUp(ctx context.Context, m *machine) error {
	if err := os.RemoveAll(m.backup); err != nil {
		return fmt.Errorf("removing the last backup of %s: %w", m.name(), err)
	}
	if p := m.process(); p != nil && !p.paused {
		defer p.resume()
		if err := p.pause(ctx); err != nil {
			return err
		}
	}
	return copyTree(m.disk, m.backup)
}

func (m *machine) hasBackup() bool {
	_, err := os.Stat(m.backup)
	return err == nil
}

func (n *Net) restore(ctx context.Context, m *machine) error {
	if err := n.wipe(ctx, m); err != nil {
		return err
	}
	return copyTree(m.backup, m.disk)
}
