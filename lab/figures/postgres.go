package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

const (
	startScript = "lab/peers/start-postgres.sh"
	primaryPort = 6430 // as in that script
	standbys    = 2
	nobody      = 65534
)

// Three connections give PostgreSQL its shortest wait, and six its highest rate (lab/peers/results.md).
var postgresConnections = []int{3, 6}

// playPostgres plays the city's rates against the setup that is nearest to Kestrel: batched, with live balances and a
// synchronous standby.
func (s *sitting) playPostgres(ctx context.Context, c benchmark, dir string) (runs []run, failed error) {
	workload := filepath.Join(dir, "workload")
	if err := s.bench(ctx, c, workload, "--prepare"); err != nil {
		return nil, err
	}
	defer func() { failed = errors.Join(failed, stopPostgres(dir)) }()
	if err := startPostgres(dir); err != nil {
		return nil, err
	}

	var rates []string
	for _, rate := range cityRates {
		rates = append(rates, strconv.Itoa(rate))
	}
	for _, connections := range postgresConnections {
		for server := range 1 + standbys { // which frees its log files for reuse
			if err := asOwner(dir, "psql", address(server), "--command", "checkpoint"); err != nil {
				return runs, err
			}
		}
		printed, err := s.output(ctx, nil, "peers", "postgres", "--workload", workload, "--address", address(0),
			"--batch", "10000", "--step", "10s", "--connections", strconv.Itoa(connections), "--rates", strings.Join(rates, ","))
		if err != nil {
			return runs, err
		}
		runs = append(runs, readSteps(string(printed), connections)...)
	}
	return runs, nil
}

// readSteps takes the lines of figures from what `peers` printed once the balances were found right.
func readSteps(printed string, connections int) (runs []run) {
	for line := range strings.Lines(printed) {
		r := run{Counts: true, Connections: connections}
		var p999 wait
		if _, err := fmt.Sscan(line, &r.Rate, &r.P50, &r.P99, &p999, &r.ServersCPU); err == nil {
			runs = append(runs, r)
		}
	}
	return runs
}

func address(server int) string {
	return fmt.Sprintf("postgres://postgres@127.0.0.1:%d/postgres", primaryPort+server)
}

func startPostgres(dir string) error {
	script, err := os.ReadFile(startScript) // which the servers' owner may not be allowed to read
	if err != nil {
		return fmt.Errorf("reading PostgreSQL's settings: %w", err)
	}
	if os.Getuid() == 0 {
		if err := os.Chown(dir, nobody, nobody); err != nil {
			return fmt.Errorf("giving PostgreSQL its directory: %w", err)
		}
	}
	return asOwner(dir, "sh", "-c", string(script), startScript, ".", strconv.Itoa(standbys))
}

func stopPostgres(dir string) (failed error) {
	for server := range 1 + standbys {
		data := strconv.Itoa(server)
		if _, err := os.Stat(filepath.Join(dir, data, "postmaster.pid")); err == nil {
			failed = errors.Join(failed, asOwner(dir, "pg_ctl", "--pgdata", data, "--mode", "immediate", "stop"))
		}
	}
	return failed
}

// asOwner runs a command as the user who owns the servers. PostgreSQL refuses to run as root.
func asOwner(dir, program string, arguments ...string) error {
	command := exec.Command(program, arguments...)
	command.Dir = dir
	if os.Getuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	if printed, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", program, err, printed)
	}
	return nil
}
