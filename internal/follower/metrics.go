package follower

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (f *follower) registerMetrics(registry *prometheus.Registry) {
	metrics := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return metrics.NewCounter(prometheus.CounterOpts{Namespace: "kestrel", Subsystem: role, Name: name, Help: help})
	}
	gauge := func(name, help string, value func(*Progress) uint64) {
		options := prometheus.GaugeOpts{Namespace: "kestrel", Subsystem: role, Name: name, Help: help}
		metrics.NewGaugeFunc(options, func() float64 { return float64(value(f.progress())) })
	}
	f.reorgs = counter("reorgs_total", "Reorgs that the follower was told of.")
	f.rebuilds = counter("rebuilds_total", "Times that the disk was found damaged.")
	f.fallbacks = counter("fallbacks_posted_total", "Fallback batches that the base chain took into its mempool.")
	gauge("height", "The newest block executed.", func(p *Progress) uint64 { return uint64(p.Tip.Height) })
	gauge("final_height", "The newest block settled.", func(p *Progress) uint64 { return uint64(p.Tip.Settled.Height) })
	gauge("posted_position", "Requests and queue entries executed.", func(p *Progress) uint64 { return uint64(p.Position) })
	gauge("lag_blocks", "Blocks heard of and not yet executed.", func(p *Progress) uint64 {
		return uint64(f.freshness.baseHeight(p) - p.Tip.Height)
	})
	gauge("queue_depth", "Deposits and forced requests that no batch has processed.", func(p *Progress) uint64 {
		return uint64(p.Tip.Queue.Length - p.Tip.Inbox.Processed)
	})
	gauge("backfill_remaining_blocks", "Blocks whose receipts are still to be backfilled, after a checkpoint sync.", func(*Progress) uint64 {
		if provisional := f.provisional.Load(); provisional != nil {
			return uint64(provisional.executed().Minus(f.full.Load().executed()))
		}
		return 0
	})
	gauge("watchers", "Open event streams.", func(*Progress) uint64 { return uint64(f.watchers.Used()) })
}
