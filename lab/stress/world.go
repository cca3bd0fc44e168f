//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/lab/bench"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/lab/hosts"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	firstSite    = 'a' // it has both leaders at the start
	readyTime    = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
)

// node is one process on a host of its own.
type node struct {
	*hosts.Host
	role    string
	number  int
	site    rune
	process *os.Process
	ended   chan struct{}
}

func (n *node) String() string  { return fmt.Sprintf("%s:%d", n.role, n.number) }
func (n *node) machine() string { return fmt.Sprintf("%s%d", n.role, n.number) }

func (n *node) signal(signal syscall.Signal) { _ = n.process.Signal(signal) } // it may have died

// stop sends a signal, and waits for the node to end.
func (n *node) stop(signal syscall.Signal) {
	n.signal(signal)
	<-n.ended
}

func (n *node) running() bool { return n.process != nil && n.process.Signal(syscall.Signal(0)) == nil }

// world is a cluster, deployed from a topology as an operator would.
type world struct {
	*options
	dir     string
	steps   []step
	network *hosts.Network
	file    *deploy.File
	nodes   []*node

	cores, nodeCores []string
}

func (w *world) chain() string { return filepath.Join(w.dir, "chain") }

func (w *world) where(matches func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !matches(n) })
}

func (w *world) group(role string) []*node {
	return w.where(func(n *node) bool { return n.role == role })
}

func (w *world) stage(ctx context.Context, c *stressCase) (err error) {
	if err := w.findCores(c); err != nil {
		return err
	}
	accounts := make(chan error, 1)
	go func() { accounts <- w.writeAccounts() }()
	if err := errors.Join(w.layOut(c), <-accounts); err != nil {
		return err
	}
	topology := filepath.Join(w.dir, "topology.toml")
	if err := os.WriteFile(topology, []byte(w.topology()), 0o644); err != nil {
		return fmt.Errorf("writing the topology: %w", err)
	}
	if _, err := w.command(ctx, "init", "--topology", topology); err != nil {
		return err
	}
	w.file, err = deploy.Load(filepath.Join(w.chain(), "cluster.json"))
	if err != nil {
		return fmt.Errorf("reading the cluster's file: %w", err)
	}
	if err := errors.Join(w.start(w.nodes...), w.awaitReady(ctx, w.nodes...)); err != nil {
		return err
	}
	for _, role := range []string{deploy.Base, deploy.Sequencer} {
		if _, err := w.command(ctx, "members", "lead", w.group(role)[0].String()); err != nil {
			return err
		}
	}
	return nil
}

func (w *world) spec() workload.Spec { return w.traffic.Spec(protocol.DefaultBlockTime) }

// writeAccounts goes by a workload with no fares, and so need not wait for the real one.
func (w *world) writeAccounts() error {
	empty := filepath.Join(w.dir, "no-fares")
	if err := workload.Write(empty, w.spec(), paced(w.traffic, nil)); err != nil {
		return fmt.Errorf("describing the accounts: %w", err)
	}
	if _, err := bench.Prepare(empty, w.dir); err != nil {
		return fmt.Errorf("writing the accounts: %w", err)
	}
	return nil
}

func allowedCores() (cores []string, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("finding the cores: %w", err)
	}
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores, nil
}

func (w *world) findCores(c *stressCase) (err error) {
	w.cores, err = allowedCores()
	if err != nil {
		return err
	}
	count := w.nodeCoreCount
	if c.isCrowded {
		count = cmp.Or(count, fewCores)
	}
	if least := max(c.leastCores, count+1); len(w.cores) < least {
		return fmt.Errorf("%s needs %d cores", c.name, least)
	}
	w.nodeCores = w.cores
	if count > 0 {
		w.nodeCores = w.cores[:count]
		pin(os.Getpid(), w.cores[count:]) // and so the relays that delay packets
	}
	return nil
}

// layOut makes a host for each node, and puts the distances between them.
func (w *world) layOut(c *stressCase) (err error) {
	w.network, err = hosts.NewNetwork()
	if err != nil {
		return fmt.Errorf("making a network: %w", err)
	}
	// Or else a rate of loss would apply to lumps of 64 KB.
	const oneSegmentAPacket = "ip link set eth0 gso_max_segs 1"
	problems := []error{w.network.Self.Shell(oneSegmentAPacket)}
	members := "abcab"[:min(w.members, 5)]
	sites := map[string]string{deploy.Base: members, deploy.Sequencer: members, deploy.Gateway: cmp.Or(c.gateways, "abcb"), deploy.Follower: "ab"}
	for _, role := range []string{deploy.Base, deploy.Sequencer, deploy.Gateway, deploy.Follower} {
		for number, site := range sites[role] {
			host, err := w.network.Add()
			if err != nil {
				return fmt.Errorf("adding a host: %w", err)
			}
			problems = append(problems, host.Shell(oneSegmentAPacket))
			w.nodes = append(w.nodes, &node{Host: host, role: role, number: number, site: site})
		}
	}
	delay := func(from *hosts.Host, to []*node, roundTrip time.Duration) {
		var far []*hosts.Host
		for _, n := range to {
			far = append(far, n.Host)
		}
		if roundTrip > 0 {
			problems = append(problems, w.network.Delay(from, far, roundTrip/2))
		}
	}
	for _, n := range w.nodes {
		delay(n.Host, w.where(func(other *node) bool { return other.site != n.site }), w.siteTrip)
	}
	for _, n := range w.group(deploy.Gateway) {
		delay(w.network.Self, []*node{n}, w.gateTrip) // one relay for all gateways would be a narrow link
		delay(n.Host, []*node{{Host: w.network.Self}}, w.gateTrip)
	}
	return errors.Join(problems...)
}

func (w *world) topology() string {
	spec := w.spec()
	text := fmt.Sprintf("[chain]\naccounts = 'accounts.csv'\ndevelopment = true\nfloat = '%v'\n[network]\nround-trip = '%v'\n", spec.Float, w.siteTrip)
	text += fmt.Sprintf("[settings.sequencer]\nguarantee = '%s'\n", spec.GuaranteedPayees())
	for _, n := range w.nodes {
		text += fmt.Sprintf("[[%s]]\nhost = '%s'\nmachine = '%s'\nsite = '%c'\n", n.role, n.Address, n.machine(), n.site)
	}
	return text
}

// command runs kestrel as the administrator.
func (w *world) command(ctx context.Context, words ...string) (string, error) {
	output, err := exec.CommandContext(ctx, w.kestrel, append(words, "--dir", w.chain())...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("kestrel %s: %w: %s", strings.Join(words, " "), err, output)
	}
	return string(output), err
}

func (w *world) start(nodes ...*node) error {
	for _, n := range nodes {
		output, err := os.OpenFile(filepath.Join(w.dir, n.machine()+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
		if err != nil {
			return fmt.Errorf("opening the log of %v: %w", n, err)
		}
		command := onCores(w.nodeCores, w.kestrel, n.role, "--dir", filepath.Join(w.chain(), "machines", n.machine()))
		if os.Getenv(devnet.CrossCheckVariable) != "" && n.String() == "base:2" {
			command.Env = append(os.Environ(), devnet.LibraryCrypto)
		}
		command.Stdout = output
		command.Stderr = output
		if err := errors.Join(n.Start(command), output.Close()); err != nil {
			return fmt.Errorf("starting %v: %w", n, err)
		}
		ended := make(chan struct{})
		n.process = command.Process
		n.ended = ended
		go func() {
			_ = command.Wait() // a node that ends unasked is found at the end of the case
			close(ended)
		}()
	}
	return nil
}

func onCores(cores []string, command ...string) *exec.Cmd {
	return exec.Command("taskset", append([]string{"--cpu-list", strings.Join(cores, ",")}, command...)...)
}

// pin moves a process. The command also fails if one of its threads ends meanwhile, which does no harm.
func pin(pid int, cores []string) {
	_ = exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", strings.Join(cores, ","), strconv.Itoa(pid)).Run()
}

// describe returns nil if the node does not answer.
func (w *world) describe(ctx context.Context, n *node) *kestrelv1.GetNodeResponse {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	description, _ := client.Describe(ctx, w.file.ServingNodes(n.role)[n.number].Address, w.file.Trust(n.role))
	return description
}

func (w *world) awaitReady(ctx context.Context, nodes ...*node) error {
	ctx, cancel := context.WithTimeout(ctx, readyTime)
	defer cancel()
	for _, n := range nodes {
		for description := w.describe(ctx, n); description == nil || description.NotReady != ""; description = w.describe(ctx, n) {
			if !n.running() || !await.Sleep(ctx, pollInterval) {
				return fmt.Errorf("%v is not ready: %s", n, cmp.Or(description.GetNotReady(), "it does not answer"))
			}
		}
	}
	return nil
}

func (w *world) halt() {
	for _, n := range w.where((*node).running) {
		n.stop(syscall.SIGKILL)
	}
}
