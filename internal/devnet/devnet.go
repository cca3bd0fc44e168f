// Package devnet runs a whole cluster on one machine, each node a process with
// its own sockets and directory, and injects faults into them on request.
// `kestrel up`, `kestrel-lab bench` and the tests in test/ are all built on it.
//
// No node outlives its Net, however the owning process ends. Each reads a pipe
// whose other end only the owner holds, and exits when that closes. A paused
// node cannot read, so the kernel is made to end it: see processAttributes.
package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/node"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	pollInterval = 20 * time.Millisecond
	probeTimeout = 2 * time.Second
)

// Config describes a local cluster.
type Config struct {
	Dir    string
	Binary string // the kestrel program; by default, this executable

	// Genesis starts a new chain, and is completed in place as
	// deploy.Init describes. If it is nil, the chain in Dir is resumed, and the
	// sizes and FirstPort are ignored.
	Genesis *protocol.Genesis
	// Production makes the new chain one for real money: it charges fees, has no
	// well-known keys, and its nodes cannot be isolated, or told to mine or censor.
	Production bool
	// Ownerless makes the new chain as protocol 3 did, and Version4 as that one did: see deploy.InitOwnerless.
	Ownerless, Version4 bool
	// How many nodes of each role there are; by default 3, 3, 2 and 2.
	Base, Sequencers, Gateways, Followers int
	// FirstPort is where the search for free ports begins; by default, anywhere.
	FirstPort int

	NoFallbacks        bool  // followers do not post fallback batches
	SnapshotAfterBytes int64 // 0 leaves it to the nodes
	Workers            int   // cores for each node's signatures and hashing; 0 leaves it to the nodes
	// Cores, if set, is how many cores all the nodes have to share. macOS cannot enforce
	// that, so there it only limits the threads of each.
	Cores int
	// Threads, if set, is how many cores each node is told it has.
	Threads int
	// MemoryLimits gives the nodes of some roles a GOMEMLIMIT, in bytes.
	MemoryLimits map[string]uint64
	// Flags are added to the command lines of some roles, or of single nodes such as follower:0.
	Flags map[string][]string
	// TapsFirst leaves base nodes and followers only the processor time that the
	// rest do not want. In a real network they are on other people's machines.
	TapsFirst bool
}

// Net is a local cluster. Its methods may be called from any goroutine.
type Net struct {
	config     Config
	file       *deploy.File
	params     protocol.Params
	adminToken string      // the operator's
	held       []io.Closer // the directory's lock, and the ports
	machines   []*machine

	mu     sync.Mutex // guards what changes in machines, and is held throughout a fault
	order  *kestrelv1.CensorRequest
	closed bool

	stopDeclaring context.CancelFunc // nil until a restore is first declared
}

// Node describes one node at one moment.
type Node struct {
	Name, Role, API           string
	Log                       string // the file that it logs to
	PID                       int    // 0 unless it is running
	Running, Paused, Isolated bool
	Crashed                   bool // its latest process ended without being told to
}

// Reachable reports whether the node can answer a call.
func (n Node) Reachable() bool { return n.Running && !n.Paused && !n.Isolated }

// Usage is what processes have consumed.
type Usage struct {
	CPU     time.Duration
	PeakRSS uint64 // bytes, of the largest process
	RSS     uint64 // bytes, of all that are running
	Written uint64 // bytes sent to the disk; only on Linux, and of a process that has ended as of the last look
}

// Create makes a cluster in config.Dir, or resumes the one there. It starts nothing.
func Create(config Config) (*Net, error) {
	n := &Net{config: config}
	if err := n.open(); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	for _, role := range deploy.Roles {
		for number, address := range n.file.APIs(role) {
			name := fmt.Sprintf("%s-%d", role, number)
			n.machines = append(n.machines, &machine{
				role:   role,
				number: number,
				api:    address,
				binary: n.config.Binary,
				disk:   n.file.DataDir(role, number),
				backup: filepath.Join(config.Dir, "backups", name),
				log:    filepath.Join(n.LogDir(), name+".log"),
			})
		}
	}
	return n, nil
}

func (n *Net) open() (err error) {
	if n.config.Binary == "" {
		n.config.Binary, err = os.Executable()
		if err != nil {
			return fmt.Errorf("finding this program: %w", err)
		}
	}
	if err := os.MkdirAll(n.LogDir(), 0o755); err != nil {
		return fmt.Errorf("making the directory for logs: %w", err)
	}
	lock := flock.New(filepath.Join(n.config.Dir, "devnet.lock"))
	n.held = append(n.held, lock)
	if locked, err := lock.TryLock(); err != nil || !locked {
		return cmp.Or(err, protocol.DirectoryInUse.With("a cluster is already running in %s", n.config.Dir))
	}
	if n.config.Genesis != nil {
		err = n.create()
	} else {
		err = n.reopen()
	}
	if err != nil {
		return err
	}
	n.params, err = node.LoadParams(n.file.GenesisPath())
	if err != nil {
		return fmt.Errorf("opening the cluster in %s: %w", n.config.Dir, err)
	}
	n.adminToken, err = n.file.AdminToken(deploy.Operator)
	if err != nil {
		return fmt.Errorf("reading the operator's token: %w", err)
	}
	return nil
}

func (n *Net) create() error {
	c := &n.config
	sizes := deploy.Sizes{
		Base:       cmp.Or(c.Base, 3),
		Sequencers: cmp.Or(c.Sequencers, 3),
		Gateways:   cmp.Or(c.Gateways, 2),
		Followers:  cmp.Or(c.Followers, 2),
	}
	addresses, err := n.reserveFree(sizes.Listeners(), c.FirstPort)
	if err != nil {
		return err
	}
	genesis := c.Genesis
	c.Genesis = nil // it may be large, and has no use after this
	genesis.Params.Development = !c.Production
	initialize := deploy.Init
	if c.Ownerless {
		initialize = deploy.InitOwnerless
	} else if c.Version4 {
		initialize = deploy.InitVersion4
	}
	n.file, err = initialize(c.Dir, sizes.Layout(addresses), genesis)
	if err != nil {
		return fmt.Errorf("starting the chain: %w", err)
	}
	return nil
}

func (n *Net) reopen() (err error) {
	n.file, err = deploy.Load(n.config.Dir)
	if err != nil {
		return err // as it is: it names the cluster file, and the remedy
	}
	for _, address := range n.file.Addresses() {
		if err := n.reserve(address); err != nil {
			return fmt.Errorf("the cluster in %s needs the address %s: %w", n.config.Dir, address, err)
		}
	}
	return nil
}

// File returns the cluster file.
func (n *Net) File() *deploy.File { return n.file }

// Binary returns the path of the program that the nodes run, unless SetBinary gave them another.
func (n *Net) Binary() string { return n.config.Binary }

// SetBinary makes a node, or a group as Do names one, run another program from its next start.
func (n *Net) SetBinary(target, binary string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, m := range n.machines {
		if m.matches(target) {
			m.binary = binary
		}
	}
}

// Params returns the chain's rules.
func (n *Net) Params() protocol.Params { return n.params }

// LogDir returns the directory that holds each node's log.
func (n *Net) LogDir() string { return filepath.Join(n.config.Dir, "logs") }

// Nodes describes every node, running or not.
func (n *Net) Nodes() []Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	nodes := make([]Node, len(n.machines))
	for i, m := range n.machines {
		nodes[i] = m.describe()
	}
	return nodes
}

// WaitReady returns once every reachable node has said that it can serve. It
// gives up at once if any node has crashed.
func (n *Net) WaitReady(ctx context.Context) error {
	for _, node := range n.Nodes() {
		for why := ""; node.Reachable(); {
			description, err := probe(ctx, node.API, n.file.Trust(node.Role))
			if err == nil && description.NotReady == "" {
				break
			}
			why = cmp.Or(description.GetNotReady(), why)
			if crashes := n.Crashes(); len(crashes) > 0 {
				return errors.Join(crashes...)
			}
			if !await.Sleep(ctx, pollInterval) {
				return fmt.Errorf("%s is not ready (%s): %w", node.Name, cmp.Or(why, "it does not answer"), ctx.Err())
			}
		}
	}
	return nil
}

// Usage returns what each role has consumed, over every process that its nodes have had.
// Except on Linux, a process counts only once it has ended.
func (n *Net) Usage() map[string]Usage {
	usage := map[string]Usage{}
	n.eachProcess(func(m *machine, p *process) {
		total := usage[m.role]
		used := p.measure()
		usage[m.role] = Usage{
			CPU:     total.CPU + used.CPU,
			PeakRSS: max(total.PeakRSS, used.PeakRSS),
			RSS:     total.RSS + used.RSS,
			Written: total.Written + used.Written,
		}
	})
	return usage
}

// Crashes describes each process that ended without being told to, or failed
// while stopping, with the end of its log.
func (n *Net) Crashes() (crashes []error) {
	n.eachProcess(func(m *machine, p *process) {
		if p.ended() && p.crash != nil {
			crashes = append(crashes, fmt.Errorf("%s %w", m.name(), p.crash))
		}
	})
	return crashes
}

func (n *Net) eachProcess(visit func(*machine, *process)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, m := range n.machines {
		for _, p := range m.processes {
			visit(m, p)
		}
	}
}

// Close stops every node, and returns when they are gone. The directory stays,
// and Usage and Crashes go on working.
func (n *Net) Close() (err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.closed = true
	var stopping sync.WaitGroup
	for _, m := range n.machines {
		if p := m.process(); p != nil {
			stopping.Go(p.terminate)
		}
	}
	stopping.Wait()
	for _, held := range n.held {
		err = errors.Join(err, held.Close())
	}
	n.held = nil
	return err
}

func probe(ctx context.Context, address string, opts ...client.Option) (*kestrelv1.GetNodeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return client.Describe(ctx, address, opts...)
}
