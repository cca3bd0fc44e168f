//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/kestrel-transit/kestrel/lab/bench"
)

// workerVariable holds a workerJob, and makes this program do that.
const workerVariable = "KESTREL_STRESS_WORKER"

// workerTimeout leaves time for all the workers' gates to connect.
const workerTimeout = 2 * time.Minute

type workerJob struct {
	Dir, Cluster, Coordinator  string
	Share                      bench.Share
	TapTimeout, CollectTimeout time.Duration
}

// startWorkers has copies of this program play the gates, since one process may open only so many files. It returns what ends them.
func (w *world) startWorkers(o *bench.Options) (stop func(), err error) {
	var started []*exec.Cmd
	stop = func() {
		for _, worker := range started {
			_ = worker.Process.Kill() // as a rule it has ended
			_ = worker.Wait()
		}
	}
	if w.workers == 0 {
		return stop, nil
	}
	o.Workers = uint32(w.workers)
	o.Timeout = workerTimeout
	o.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return stop, fmt.Errorf("listening for workers: %w", err)
	}
	for i := range o.Workers {
		job, err := json.Marshal(workerJob{
			Dir: w.dir, Cluster: o.Cluster, Coordinator: o.Listener.Addr().String(), Share: bench.Share{Index: i, Of: o.Workers},
			TapTimeout: o.TapTimeout, CollectTimeout: o.CollectTimeout,
		})
		worker := exec.Command("/proc/self/exe")
		worker.Env = append(os.Environ(), workerVariable+"="+string(job))
		worker.Stderr = os.Stderr
		if err := errors.Join(err, w.network.Self.Start(worker)); err != nil {
			return stop, fmt.Errorf("starting a worker: %w", err)
		}
		started = append(started, worker)
	}
	return stop, nil
}

func work(encoded string) error {
	var job workerJob
	if err := json.Unmarshal([]byte(encoded), &job); err != nil {
		return fmt.Errorf("reading a worker's job: %w", err)
	}
	out := filepath.Join(job.Dir, "worker"+strconv.Itoa(int(job.Share.Index)))
	if err := os.MkdirAll(out, 0o755); err != nil {
		return fmt.Errorf("making a worker's directory: %w", err)
	}
	_, err := bench.RunWorker(interruptible(), bench.Options{
		Workload: job.Dir, Out: out, Cluster: job.Cluster, Share: job.Share,
		Timeout: workerTimeout, TapTimeout: job.TapTimeout, CollectTimeout: job.CollectTimeout,
	}, job.Coordinator)
	return err // as it is: it says which step failed
}
