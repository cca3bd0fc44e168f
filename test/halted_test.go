package test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// buildWithBug builds kestrel as if one piece of one source file were replaced, and returns its path.
func buildWithBug(t *testing.T, file, sound, buggy string) string {
	t.Helper()
	devnettest.Binary(t) // which skips under -short, and leaves little to compile
	original, err := filepath.Abs(filepath.Join("..", file))
	if err != nil {
		t.Fatal(err)
	}
	source := readFile(t, original)
	if strings.Count(source, sound) != 1 {
		t.Fatalf("%s does not have %q just once, so the bug must be planted anew", file, sound)
	}
	dir := t.TempDir()
	write := func(name string, content []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, content, 0o644); err != nil {
			t.Fatal(err)
		}
		return path
	}
	planted := write("planted.go", []byte(strings.Replace(source, sound, buggy, 1)))
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: planted}}) // strings always encode
	program := filepath.Join(dir, "kestrel")
	if err := devnettest.Build(program, devnettest.RaceDetector(), "-overlay", write("overlay.json", overlay)); err != nil {
		t.Fatal(err)
	}
	return program
}

// Only a bug or a bad machine makes the audit fail. So the replicas run a release that posts forgeries.
func TestRunbookANodeHasHalted(t *testing.T) {
	buggy := buildWithBug(t, "internal/sequencer/post.go", "if slices.Contains(forged, true) {", "if len(forged) < 0 {")
	s := newSite(t)
	replicas := s.named(deploy.Sequencer)
	s.kill(replicas...)
	s.bootProgram(buggy, replicas...)
	s.untilHealth(health.Healthy)

	forgery := s.sign(protocol.KindPay, s.alice, s.bob, 1)
	forgery.Amount = startRollup
	s.forge(forgery.Request)
	halts := func() { // the last replica may be left without a leader before it gets that far
		halted := func(name string) bool { return strings.Contains(s.nodes[name].said(), "kestrel: halted") }
		s.until("a replica to halt", func() bool { return slices.ContainsFunc(replicas, halted) })
		s.untilHealth(health.Failing)
		for _, name := range replicas {
			if halted(name) {
				s.nodes[name].wantExit(5, "differs from settlement's")
			}
		}
	}
	halts()
	s.kill(replicas...)
	s.boot(replicas...) // the sound release, on the old directories
	halts()
	s.run("replay")

	s.kill(replicas...)
	s.empty(replicas...)
	s.boot(replicas...)
	s.members("restored")
	s.untilHealth(health.Healthy)
	s.finish(s.startTraffic()) // which finds alice's money where it was
}
