package node

import (
	"math"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Gauge exports a value that is worked out whenever it is asked for.
func (e *Env) Gauge(name, help string, value func() float64) {
	promauto.With(e.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
}

// WatchDisk exports the room on the file system that holds dir.
func (e *Env) WatchDisk(dir string) {
	bytes := func(blocks func(*syscall.Statfs_t) uint64) func() float64 {
		return func() float64 {
			var disk syscall.Statfs_t
			if syscall.Statfs(dir, &disk) != nil {
				return math.NaN()
			}
			return float64(blocks(&disk)) * float64(disk.Bsize)
		}
	}
	e.Gauge("kestrel_disk_free_bytes", "Room left on the disk of the node's data.", bytes(func(disk *syscall.Statfs_t) uint64 { return disk.Bavail }))
	e.Gauge("kestrel_disk_size_bytes", "The size of that disk.", bytes(func(disk *syscall.Statfs_t) uint64 { return disk.Blocks }))
}

func (s *Server) readiness() float64 {
	if s.describe().NotReady != "" {
		return 0
	}
	return 1
}
