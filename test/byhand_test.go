package test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// byHand is a node that a test has started itself, as an operator would: to give
// it flags, to watch it fail, or because the cluster did not begin with it.
type byHand struct {
	w       *world
	command *exec.Cmd
	log     string
	ended   chan struct{}
}

func (w *world) startByHand(name string, flags ...string) *byHand {
	w.Helper()
	role, number := splitName(name)
	return w.launch(name, append([]string{role, strconv.Itoa(number), "--dir", w.net.File().Dir(), "--workers=2"}, flags...)...)
}

func (w *world) launch(name string, args ...string) *byHand {
	w.Helper()
	return w.launchProgram(devnettest.Binary(w), name, args...)
}

func (w *world) launchProgram(program, name string, args ...string) *byHand {
	w.Helper()
	log, err := os.Create(filepath.Join(w.TempDir(), "log"))
	w.must(err)
	defer log.Close()
	args = append(args, "--supervised")
	node := &byHand{w, exec.Command(program, args...), log.Name(), make(chan struct{})}
	node.command.Stderr = log
	if name == "base:2" { // as in the clusters that devnet starts
		node.command.Env = append(os.Environ(), devnet.LibraryCrypto)
	}
	_, err = node.command.StdinPipe() // so that it ends with the test, however that ends
	w.must(errors.Join(err, node.command.Start()))
	go func() {
		defer close(node.ended)
		_ = node.command.Wait() // the status is in ProcessState
	}()
	w.Cleanup(func() {
		node.kill()
		if w.Failed() {
			w.Logf("%s, started by hand, said:\n%s", name, node.said())
		}
	})
	return node
}

func (n *byHand) said() string {
	log, _ := os.ReadFile(n.log)
	return string(log)
}

func (n *byHand) kill() {
	_ = n.command.Process.Kill() // it may have ended already
	<-n.ended
}

// stop asks the node to end, as a service manager would.
func (n *byHand) stop() {
	n.w.Helper()
	n.w.must(n.command.Process.Signal(syscall.SIGTERM))
	n.wantExit(0)
}

// wantExit waits for the node to end by itself, having said all of the phrases.
func (n *byHand) wantExit(status int, phrases ...string) {
	n.w.Helper()
	select {
	case <-n.ended:
	case <-n.w.ctx.Done():
		n.w.Fatal("gave up waiting for a node to end")
	}
	if got := n.command.ProcessState.ExitCode(); got != status {
		n.w.Fatalf("the node ended with status %d, want %d", got, status)
	}
	for _, phrase := range phrases {
		if !strings.Contains(n.said(), phrase) {
			n.w.Fatalf("the node ended without saying %q", phrase)
		}
	}
}

func splitName(name string) (role string, number int) {
	role, digits, _ := strings.Cut(name, ":")
	number, _ = strconv.Atoi(digits)
	return role, number
}

// api returns a node's address, as the cluster file has it now.
func (w *world) api(name string) string {
	w.Helper()
	file, err := deploy.Load(w.net.File().Dir())
	w.must(err)
	role, number := splitName(name)
	return file.APIs(role)[number]
}

func (w *world) disk(name string) string { return w.net.File().DataDir(splitName(name)) }

// describe returns what a node says of itself, or nil if it does not answer.
func (w *world) describe(name string) *kestrelv1.GetNodeResponse {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.ctx, 5*time.Second)
	defer cancel()
	description, _ := client.Describe(ctx, w.api(name))
	return description
}

func (w *world) untilReady(names ...string) {
	w.Helper()
	for _, name := range names {
		w.until(name+" to be ready", func() bool { node := w.describe(name); return node != nil && node.NotReady == "" })
	}
}

func (w *world) untilSays(name, phrase string) {
	w.Helper()
	w.until(name+" to say "+phrase, func() bool { return strings.Contains(w.describe(name).GetNotReady(), phrase) })
}

// untilNewcomerWaits is for a machine that is no member yet, beside a group that works. Its poll ends with a fresh entry.
func (w *world) untilNewcomerWaits(name string) {
	w.Helper()
	w.untilSays(name, "waiting for a leader")
}

// members runs `kestrel members`, again for as long as it says to try again.
func (w *world) members(args ...string) {
	w.Helper()
	w.until("kestrel members "+strings.Join(args, " "), func() bool {
		command := exec.CommandContext(w.ctx, devnettest.Binary(w), append([]string{"members", "--dir", w.net.File().Dir()}, args...)...)
		output, err := command.CombinedOutput()
		if status := command.ProcessState.ExitCode(); err != nil && status != 3 && status != 4 {
			w.Fatalf("kestrel members %v: %v\n%s", args, err, output)
		}
		return err == nil
	})
}

// asGateway returns a client of one sequencer replica, with a gateway's credential.
func (w *world) asGateway(name string) kestrelv1.SequencerServiceClient {
	w.Helper()
	identity, err := w.net.File().Identity(pki.Name{Role: deploy.Gateway})
	w.must(err)
	transport := rpc.NewTransport(w.net.File().Dial(identity, rpc.DialTCP))
	w.Cleanup(transport.CloseIdleConnections)
	return kestrelv1.NewSequencerServiceClient(&http.Client{Transport: transport}, rpc.URL(w.api(name)))
}
