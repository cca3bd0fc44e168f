// Package devnettest gives tests a cluster of real processes.
package devnettest

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devnet"
)

const (
	startTimeout = 3 * time.Minute
	// logLinesShown is how much of each node's log a failed test prints.
	logLinesShown = 25
)

// EndlessDisk is a flag of `go build`. With it a base node takes its disk to be far from its reserve,
// however little the machine has free. The tests of the reserve are in internal/base.
const EndlessDisk = "-ldflags=-X github.com/kestrel-transit/kestrel/internal/base.assumeEndlessDisk=yes"

// Binary returns the path of the kestrel program, which it builds on first use:
// with the race detector, if the test has it. Under -short it skips the test.
func Binary(t testing.TB) string {
	t.Helper()
	return binary(t, RaceDetector())
}

// ShippedBinary is Binary, but never with the race detector.
func ShippedBinary(t testing.TB) string {
	t.Helper()
	return binary(t, false)
}

func binary(t testing.TB, race bool) string {
	t.Helper()
	if testing.Short() {
		t.Skip("it runs the kestrel program")
	}
	path, err := builds[race]()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var builds = map[bool]func() (string, error){
	false: sync.OnceValues(func() (string, error) { return build(false) }),
	true:  sync.OnceValues(func() (string, error) { return build(true) }),
}

func build(race bool) (string, error) {
	test, testErr := os.Executable()
	module, moduleErr := exec.Command("go", "env", "GOMOD").Output()
	if err := errors.Join(testErr, moduleErr); err != nil {
		return "", err
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	// Having looked at the sources keeps `go test` from reusing a result after they change.
	for _, dir := range []string{"cmd", "internal", "web/dist"} {
		if err := filepath.WalkDir(filepath.Join(root, dir), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", fmt.Errorf("listing the sources in %s: %w", dir, err)
		}
	}
	path := filepath.Join(filepath.Dir(test), fmt.Sprint("kestrel-race-", race)) // `go test` removes that directory
	command := exec.Command("go", "build", "-buildvcs=false", EndlessDisk, fmt.Sprint("-race=", race), "-o", path, "./cmd/kestrel")
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building kestrel: %w\n%s", err, output)
	}
	return path, nil
}

// RaceDetector reports whether the test, and so each node, runs under the race detector.
func RaceDetector() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// Create is devnet.Create, with the program and a directory supplied. The
// cluster ends with the test, and fails it if any node has crashed.
func Create(t testing.TB, config devnet.Config) *devnet.Net {
	t.Helper()
	config.Binary = Binary(t)
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	cluster, err := devnet.Create(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			showLogs(t, cluster)
		}
		if err := errors.Join(cluster.Close(), errors.Join(cluster.Crashes()...)); err != nil {
			t.Error(err)
		}
	})
	return cluster
}

// Start is Create, and then starts the targets, or else every node, and waits
// until they are ready.
func Start(t testing.TB, config devnet.Config, targets ...string) *devnet.Net {
	t.Helper()
	cluster := Create(t, config)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	if len(targets) == 0 {
		targets = []string{"all"}
	}
	for _, target := range targets {
		if _, err := cluster.Start(ctx, target); err != nil {
			t.Fatal(err)
		}
	}
	if err := cluster.WaitReady(ctx); err != nil {
		t.Fatal(err)
	}
	return cluster
}

func showLogs(t testing.TB, cluster *devnet.Net) {
	for _, node := range cluster.Nodes() {
		if log, err := os.ReadFile(node.Log); err == nil {
			lines := strings.SplitAfter(string(log), "\n")
			t.Logf("the log of %s ends:\n%s", node.Name, strings.Join(lines[max(0, len(lines)-logLinesShown):], ""))
		}
	}
}
