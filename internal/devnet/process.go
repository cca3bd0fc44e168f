package devnet

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devnet/isolate"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
)

const (
	// stopTimeout is how long a node gets to stop by itself, before it is killed.
	stopTimeout = 10 * time.Second
	// logTailSize is enough for a panic, or for a race report with four deep stacks.
	logTailSize = 32 << 10
)

// process is one incarnation of a node.
type process struct {
	pid     int
	handle  *os.Process
	running context.Context // ends once the process is gone
	crash   error           // set before running ends
	doomed  atomic.Bool     // it has been told to end
	stopped chan struct{}   // receives when all of its threads have stopped
	reports chan string     // the lines that it writes with ReportSwitch

	usageMu sync.Mutex
	usage   Usage

	// Guarded by the Net's lock.
	paused, armed bool
	wiring        isolate.Wiring
	lastOrder     chan struct{}
}

func startProcess(args, env []string, logPath string, config *Config) (*process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, fmt.Errorf("opening the node's log: %w", err)
	}
	defer log.Close()
	stdin, lifeline, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("making the node's standard input: %w", err)
	}
	defer stdin.Close()
	reports, stdout, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("making the node's standard output: %w", errors.Join(err, lifeline.Close()))
	}
	defer stdout.Close()

	running, end := context.WithCancel(context.Background())
	p := &process{running: running, stopped: make(chan struct{}, 1), reports: make(chan string, 1)}
	started := make(chan error)
	go p.readReports(reports)
	go func() {
		defer end()
		defer lifeline.Close()
		runtime.LockOSThread() // Linux ties a child's life to the thread that started it
		err := confineChildren(config.Cores)
		if err != nil {
			started <- err
			return
		}
		p.handle, err = os.StartProcess(args[0], args, &os.ProcAttr{
			Files: []*os.File{stdin, stdout, log}, Sys: processAttributes(),
			// Of two settings the first counts. In a program built with -race, GORACE
			// turns a race into a crash that we see.
			Env: slices.Concat(env, []string{fmt.Sprint("GOMAXPROCS=", config.coresPerNode()), "GORACE=halt_on_error=1 atexit_sleep_ms=0"}, os.Environ()),
		})
		if err != nil {
			started <- err
			return
		}
		p.pid = p.handle.Pid
		started <- nil
		if why := p.wait(); why != "" {
			p.crash = fmt.Errorf("%s; its log ends:\n%s", why, tail(logPath))
		}
	}()
	return p, <-started
}

// wait follows the process to its end, and says what was wrong with that, if
// anything. It calls wait4 itself because package os does not report stops.
func (p *process) wait() string {
	for {
		var status syscall.WaitStatus
		var used syscall.Rusage
		_, err := syscall.Wait4(p.pid, &status, syscall.WUNTRACED, &used)
		switch {
		case errors.Is(err, syscall.EINTR):
			continue
		case err != nil:
			return fmt.Sprint("was lost: ", err)
		case !status.Exited() && !status.Signaled():
			await.Wake(p.stopped)
			continue
		}
		p.record(finalUsage(&used))
		switch {
		case p.doomed.Load() && (status.Signaled() || status.ExitStatus() == 0):
			return ""
		case status.Signaled():
			return fmt.Sprintf("was ended by a signal (%v)", status.Signal())
		}
		return fmt.Sprint("exited with status ", status.ExitStatus())
	}
}

func (p *process) readReports(pipe *os.File) {
	defer pipe.Close()
	for lines := bufio.NewScanner(pipe); lines.Scan(); {
		select {
		case p.reports <- lines.Text():
		case <-p.running.Done():
		}
	}
}

func (p *process) ended() bool { return p.running.Err() != nil }

// signal can fail only because the process has ended, which wait reports.
func (p *process) signal(signal os.Signal) { _ = p.handle.Signal(signal) }

func (p *process) kill() {
	p.measure() // the last chance to learn its peak
	p.doomed.Store(true)
	p.signal(syscall.SIGKILL)
	<-p.running.Done()
}

func (p *process) terminate() {
	p.measure()
	p.doomed.Store(true)
	p.signal(syscall.SIGTERM)
	p.resume()
	select {
	case <-p.running.Done():
	case <-time.After(stopTimeout):
		p.kill()
	}
}

// pause returns once no thread of the process can do anything more.
func (p *process) pause(ctx context.Context) error {
	p.paused = true
	p.signal(syscall.SIGSTOP)
	_, err := receive(ctx, p, p.stopped)
	return err
}

func (p *process) resume() {
	p.paused = false
	p.signal(syscall.SIGCONT)
}

// rewire works the process's switches, and returns once that has taken effect.
func (p *process) rewire(ctx context.Context, wiring isolate.Wiring) error {
	if !p.armed { // until its first report, a signal would be lost or fatal
		if _, err := receive(ctx, p, p.reports); err != nil {
			return err
		}
		p.armed = true
	}
	p.wiring = wiring
	p.signal(wiring.Signal())
	for {
		if report, err := receive(ctx, p, p.reports); err != nil || report == wiring.String() {
			return err
		}
	}
}

func receive[T any](ctx context.Context, p *process, from <-chan T) (value T, err error) {
	select {
	case value = <-from:
	case <-p.running.Done():
		err = errors.New("the process has ended")
	case <-ctx.Done():
		err = ctx.Err()
	}
	return value, err
}

// UsageOf returns what any running process has consumed so far. Except on Linux, that is nothing.
func UsageOf(pid int) Usage { return currentUsage(pid) }

// measure returns what the process has consumed so far.
func (p *process) measure() Usage {
	if p.ended() {
		return p.record(Usage{})
	}
	return p.record(currentUsage(p.pid))
}

func (p *process) record(seen Usage) Usage {
	p.usageMu.Lock()
	defer p.usageMu.Unlock()
	p.usage = Usage{
		CPU:     max(p.usage.CPU, seen.CPU),
		PeakRSS: max(p.usage.PeakRSS, seen.PeakRSS),
		RSS:     seen.RSS,
		Written: max(p.usage.Written, seen.Written),
	}
	return p.usage
}

func cpuTime(used *syscall.Rusage) time.Duration {
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// tail returns the end of a log, or else why it cannot.
func tail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-logTailSize, io.SeekEnd) // fails for a short log, which is then read whole
	end, _ := io.ReadAll(file)
	return string(end)
}
