//go:build linux

// Package hosts lays out a private network on one machine. Each host is a network namespace, and a
// router between them can drop and delay packets without either end's kernel knowing. Nothing leads out.
//
// A program calls [Enter] first, and is then a host itself, at [Own]. It needs the commands ip and nft.
package hosts

import (
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
)

// Own is the address of the program that made the network.
const Own = "10.200.0.2"

// partVariable tells a copy of the program what it is for.
const (
	partVariable = "KESTREL_LAB_PART"
	insidePart   = "inside"
	delayPart    = "delay"
)

// The main thread must stay in the program's own network, so no host may take it.
func init() { runtime.LockOSThread() }

// Enter returns only in a copy of the program that has a network and mounts of its own.
// The original waits for that copy, and exits as it did.
func Enter() {
	Relay()
	if !Inside() {
		os.Exit(RunInside(os.Args[1:]...))
	}
}

// Relay never returns in a copy that [Network.Delay] has started. A program that does not call Enter must call it first.
func Relay() {
	if os.Getenv(partVariable) == delayPart {
		log.Fatal(relay())
	}
}

// Inside reports whether this is the copy of the program that has a network of its own.
func Inside() bool { return os.Getenv(partVariable) == insidePart }

// RunInside is Enter for an original that has work to do before and after. It returns the copy's exit status.
func RunInside(arguments ...string) int {
	inside := again(insidePart, arguments...)
	inside.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
	inside.SysProcAttr.Unshareflags = syscall.CLONE_NEWNS
	if os.Getuid() != 0 {
		inside.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		inside.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}
		inside.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}
	}
	if err := inside.Run(); inside.ProcessState == nil {
		log.Print("making a network namespace: ", err)
		return 2
	}
	return inside.ProcessState.ExitCode()
}

// again returns a command that runs this program, and dies with it.
func again(part string, arguments ...string) *exec.Cmd {
	command := exec.Command("/proc/self/exe", arguments...)
	command.Env = append(os.Environ(), partVariable+"="+part, "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// Host is one network namespace. It lasts as long as the program.
type Host struct {
	Address string
	Link    string      // the router's end of its cable. Its own end is eth0
	inside  chan func() // runs on a thread that is in the namespace
	thread  int
}

func newHost() (*Host, error) {
	h := &Host{inside: make(chan func())}
	entered := make(chan error)
	go func() {
		runtime.LockOSThread()
		h.thread = syscall.Gettid()
		entered <- syscall.Unshare(syscall.CLONE_NEWNET)
		for job := range h.inside {
			job()
		}
	}()
	return h, <-entered
}

func (h *Host) do(job func() error) error {
	if h.inside == nil {
		return job()
	}
	done := make(chan error)
	h.inside <- func() { done <- job() }
	return <-done
}

// Start starts a command on the host. It dies with the program.
func (h *Host) Start(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return h.do(command.Start)
}

// Shell runs a script on the host, and stops it at the first command that fails.
func (h *Host) Shell(format string, arguments ...any) error {
	script := fmt.Sprintf(format, arguments...)
	return h.do(func() error {
		output, err := exec.Command("sh", "-ec", script).CombinedOutput()
		if err != nil {
			return fmt.Errorf("%s: %w: %s", script, err, output)
		}
		return nil
	})
}

// Network is some hosts and their router. Only Cut may be called concurrently.
type Network struct {
	Router, Self *Host
	cables       int
	delays       int

	mu   sync.Mutex
	cuts map[*[]string]bool
}

// NewNetwork returns a network whose one host is the program.
func NewNetwork() (*Network, error) {
	router, err := newHost()
	if err != nil {
		return nil, fmt.Errorf("making the router: %w", err)
	}
	n := &Network{Router: router, Self: &Host{thread: os.Getpid()}, cuts: map[*[]string]bool{}}
	// A delayed packet comes back by another link than the one that leads to its sender.
	err = router.Shell("ip link set lo up; cd /proc/sys/net/ipv4; echo 1 >ip_forward; echo 0 >conf/all/rp_filter; echo 0 >conf/default/rp_filter")
	return n, errors.Join(err, n.connect(n.Self))
}

// Add makes another host.
func (n *Network) Add() (*Host, error) {
	h, err := newHost()
	if err != nil {
		return nil, fmt.Errorf("making a host: %w", err)
	}
	return h, n.connect(h)
}

func (n *Network) connect(h *Host) error {
	subnet := fmt.Sprintf("10.200.%d.", n.cables)
	h.Address = subnet + "2"
	h.Link = fmt.Sprint("v", n.cables)
	n.cables++
	return errors.Join(
		n.Router.Shell("ip link add %[1]s type veth peer name eth0 netns %d; ip address add %s1/24 dev %[1]s; ip link set %[1]s up", h.Link, h.thread, subnet),
		h.Shell("ip link set lo up; ip address add %s/24 dev eth0; ip link set eth0 up; ip route add default via %s1", h.Address, subnet))
}
