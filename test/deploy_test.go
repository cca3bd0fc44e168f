package test

import (
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// site is a cluster deployed as docs/operating.md says. A directory stands for each
// machine, and its node is started by the systemd unit's command line.
type site struct {
	shell
	office, machines string // the administrator's directory, and the machines'

	listed  []string          // the nodes of the topology, in order
	entries map[string]string // their parts of it
	nodes   map[string]*byHand
}

func newSite(t *testing.T) *site {
	s := planSite(t)
	s.deployWith(devnettest.Binary(t))
	return s
}

// planSite stops short of `kestrel init`.
func planSite(t *testing.T) *site {
	w := emptyWorld(t)
	w.net = devnettest.Create(t, devnet.Config{Genesis: testGenesis()}) // starts nothing, and only lends ports
	s := &site{office: t.TempDir(), machines: t.TempDir(), entries: map[string]string{}, nodes: map[string]*byHand{}}
	s.shell = w.laptop().with("KESTREL_DIR=" + filepath.Join(s.office, "chain"))
	for _, node := range w.net.Nodes() {
		s.list(node.Name)
	}
	accounts := "account,rollup,base\n"
	for _, name := range []string{"alice", "bob", "carol", "dave", "metro"} {
		accounts += fmt.Sprintf("%s,%v,%v\n", name, startRollup, startBase)
	}
	s.must(os.WriteFile(filepath.Join(s.office, "accounts.csv"), []byte(accounts), 0o644))
	return s
}

// deployWith has a program make the chain and run every node.
func (s *site) deployWith(program string) {
	s.startWith(program)
	s.untilHealth(health.Healthy)
}

func (s *site) startWith(program string) {
	s.program = program
	s.init("")
	s.program = ""
	s.chain = s.net.File().Chain
	for _, name := range s.listed {
		s.must(os.Rename(filepath.Join(s.office, "chain", "machines", machineOf(name)), s.folder(name)))
	}
	s.bootProgram(program, s.listed...)
}

func machineOf(name string) string { return strings.Replace(name, ":", "-", 1) }

func (s *site) folder(name string) string { return filepath.Join(s.machines, machineOf(name)) }
func (s *site) data(name string) string   { return filepath.Join(s.folder(name), "data") }

// named returns the nodes of some roles that are not retired.
func (s *site) named(roles ...string) []string {
	return slices.DeleteFunc(slices.Clone(s.listed), func(name string) bool {
		role, _ := splitName(name)
		return !slices.Contains(roles, role) || slices.Contains(s.net.File().Revoked, name)
	})
}

// list appends a node to the topology.
func (s *site) list(name string) {
	addresses, err := s.net.SpareAddresses(2)
	s.must(err)
	role, _ := splitName(name)
	host, port, _ := net.SplitHostPort(addresses[0])
	s.entries[name] = fmt.Sprintf("[[%s]]\nmachine = %q\nhost = %q\nport = %s\nsettings = { workers = 2 }\n", role, machineOf(name), host, port)
	if _, peerPort, _ := net.SplitHostPort(addresses[1]); role == deploy.Base || role == deploy.Sequencer {
		s.entries[name] += "peer-port = " + peerPort + "\n"
	}
	s.listed = append(s.listed, name)
}

func (s *site) retire(name string) { s.entries[name] += "retired = true\n" }

// init runs `kestrel init`, and turns the world's clients to the cluster that it describes.
func (s *site) init(flags string) {
	s.Helper()
	text := fmt.Sprintf("[chain]\naccounts = 'accounts.csv'\ndevelopment = true\nblock-time = '%v'\ndeadline = %d\n", testBlockTime, protocol.MinDeadline)
	for _, name := range s.listed {
		text += s.entries[name]
	}
	path := filepath.Join(s.office, "topology.toml")
	s.must(os.WriteFile(path, []byte(text), 0o644))
	s.says("init --topology "+path+" "+flags, "MACHINE")
	file, err := deploy.Load(filepath.Join(s.office, "chain"))
	s.must(err)
	*s.net.File() = *file
	s.connect()
}

// sendOut is the runbook's "Change the topology".
func (s *site) sendOut() {
	s.Helper()
	s.init("--update")
	written := filepath.Join(s.office, "chain", "machines")
	s.must(fs.WalkDir(os.DirFS(written), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() {
			return os.MkdirAll(filepath.Join(s.machines, path), 0o700)
		}
		return disk.WriteBytes(filepath.Join(s.machines, path), []byte(readFile(s.T, filepath.Join(written, path))), 0o600)
	}))
}

func (s *site) boot(names ...string) {
	s.Helper()
	s.bootProgram(devnettest.Binary(s), names...)
}

func (s *site) bootProgram(program string, names ...string) {
	s.Helper()
	command := regexp.MustCompile(`(?m)^ExecStart=\S+ (.*)`).FindStringSubmatch(readFile(s.T, "../deploy/systemd/kestrel@.service"))[1]
	for _, name := range names {
		role, _ := splitName(name)
		s.nodes[name] = s.launchProgram(program, name, strings.Fields(strings.NewReplacer("%i", role, "/var/lib/kestrel", s.folder(name)).Replace(command))...)
	}
}

func (s *site) kill(names ...string) {
	for _, name := range names {
		s.nodes[name].kill()
	}
}

func (s *site) signal(signal os.Signal, names ...string) {
	for _, name := range names {
		s.must(s.nodes[name].command.Process.Signal(signal))
	}
}

func (s *site) empty(names ...string) {
	for _, name := range names {
		s.must(os.RemoveAll(s.data(name)))
	}
}

// untilStatus runs `kestrel status --check` until what it shows holds. Every time, the exit status must match.
func (s *site) untilStatus(what string, holds func(*health.Report) bool) (o health.Report) {
	s.Helper()
	defer func() {
		if s.Failed() {
			s.Logf("kestrel status last said: %s %q", o.Health, o.Problems)
		}
	}()
	s.until("kestrel status to show "+what, func() bool {
		command := s.command("status --check --json")
		output, _ := command.Output()
		o = health.Report{}
		s.must(json.Unmarshal(output, &o))
		want := map[health.Health]int{health.Healthy: 0, health.Degraded: 1, health.Failing: 3}[o.Health]
		if got := command.ProcessState.ExitCode(); got != want {
			s.Fatalf("kestrel status ended with %d, for %s", got, output)
		}
		return holds(&o)
	})
	return o
}

func (s *site) untilHealth(report health.Health) health.Report {
	s.Helper()
	return s.untilStatus(string(report), func(o *health.Report) bool { return o.Health == report })
}

func stateOf(o *health.Report, name string) health.State {
	return o.Nodes[slices.IndexFunc(o.Nodes, func(node health.Node) bool { return node.Name == name })].State
}

// scrape reads a node's metrics as Prometheus would: over TLS, by its party's authority.
func (s *site) scrape(name string) string {
	s.Helper()
	role, _ := splitName(name)
	transport := rpc.WithRoots(s.net.File().Authority(role), rpc.NewTransport(nil))
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Get("https://" + s.api(name) + "/metrics")
	s.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	s.must(err)
	return string(text)
}

func (s *site) metric(name, series string) float64 {
	s.Helper()
	_, rest, _ := strings.Cut(s.scrape(name), "\n"+series+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		s.Fatalf("%s does not export %s", name, series)
	}
	return value
}

// finish ends the traffic, and checks every confirmation and every node's roots.
func (s *site) finish(load *traffic) {
	s.Helper()
	load.carriesOn()
	load.finish()
	s.untilHealth(health.Healthy)
	for _, name := range s.named(deploy.Base, deploy.Sequencer, deploy.Follower) {
		s.wantRoot(s.api(name))
	}
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestAClusterFromATopologyPaysAndExportsWhatIsWatched(t *testing.T) {
	s := newSite(t)
	s.must(os.RemoveAll(filepath.Join(s.office, "chain", "secrets"))) // nobody needs them from here on
	s.check(s.run("pay alice metro 2.75 --wait=final").State == "final", "no final payment")
	s.wantFinal(s.metro, startRollup+2_75)
	s.fails(1, protocol.InsufficientFunds, "pay alice metro 1000000")

	var exported string
	for _, name := range s.listed {
		exported += "\n" + s.scrape(name)
		s.until(name+" to export that it is ready", func() bool { return s.metric(name, "kestrel_node_ready") == 1 })
	}
	watched := readFile(t, "../deploy/prometheus/alerts.yml") + readFile(t, "../deploy/grafana/dashboard.json") + readFile(t, "../docs/runbook.md")
	watched += strings.ReplaceAll(readFile(t, "../internal/deploy/health/vitals.go"), "confirmation_seconds", "confirmation_seconds_count")
	names := regexp.MustCompile(`\b(kestrel|process|go)_\w+`).FindAllString(watched, -1)
	s.check(len(names) > 30, names)
	for _, name := range names {
		if strings.HasPrefix(name, "kestrel_gates") || strings.HasPrefix(name, "kestrel_office_") { // there is no office here, and package control checks its own
			continue
		}
		if !strings.Contains(exported, "\n"+name+" ") && !strings.Contains(exported, "\n"+name+"{") {
			t.Errorf("no node exports %s", name)
		}
	}
	free := s.metric("base:0", "kestrel_disk_free_bytes")
	size := s.metric("base:0", "kestrel_disk_size_bytes")
	s.check(0 < free && free <= size, []float64{free, size})
	s.check(s.metric("base:0", "kestrel_base_locked_cents") == float64(5*startRollup+deploy.DevelopmentFloat), "other funds")
}

func TestStatusTellsFrozenFromDownAndDegradedFromFailing(t *testing.T) {
	s := newSite(t)
	s.signal(syscall.SIGSTOP, "base:0", "sequencer:0")
	s.kill("gateway:0")
	s.untilStatus("two frozen nodes and a dead one", func(o *health.Report) bool {
		return o.Health == health.Degraded && len(o.Problems) == 3 && o.Chain != nil &&
			stateOf(o, "base:0") == health.Silent && stateOf(o, "sequencer:0") == health.Silent && stateOf(o, "gateway:0") == health.Down
	})
	s.signal(syscall.SIGSTOP, "sequencer:1")
	s.untilStatus("no sequencer", func(o *health.Report) bool {
		return o.Health == health.Failing && o.Chain != nil && stateOf(o, "gateway:1") == health.Waiting
	})
	s.signal(syscall.SIGSTOP, "base:1", "base:2")
	s.untilStatus("no base chain", func(o *health.Report) bool { return o.Health == health.Failing && o.Chain == nil })
	s.fails(3, protocol.Unavailable, "status")

	s.signal(syscall.SIGCONT, "base:0", "base:1", "base:2", "sequencer:0", "sequencer:1")
	s.boot("gateway:0")
	s.untilHealth(health.Healthy)
}

func TestMineSkipsAWait(t *testing.T) {
	genesis := testGenesis()
	genesis.Params.BlockTime = protocol.DefaultBlockTime
	s := newWorld(t, devnet.Config{Genesis: genesis}).shell()
	deposit := s.run("deposit alice 10")
	before := s.tip().Height
	mined := s.run("mine 200")
	s.check(mined.Height >= uint64(before)+200, mined) // which would outlast the test's timeout at the usual pace
	s.run("status %s --wait=posted", deposit.ID)
}
