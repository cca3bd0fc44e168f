package ledger

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	height, forks, pool, queueDepth, settlementLag, missingBlocks prometheus.Gauge
	blockInterval, buildSeconds, settleSeconds                    prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Namespace: "kestrel", Subsystem: role, Name: name, Help: help})
	}
	histogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{
			Namespace: "kestrel", Subsystem: role, Name: name, Help: help,
			Buckets: []float64{.001, .01, .03, .1, .3, 1, 1.8, 2.2, 3, 5, 10, 30},
		})
	}
	return &metrics{
		height:        gauge("height", "The height of the tip."),
		forks:         gauge("forks", "Reorgs since the genesis."),
		pool:          gauge("pool_transactions", "Transactions that wait for a block."),
		queueDepth:    gauge("queue_depth", "Deposits and forced requests that no batch has processed yet."),
		settlementLag: gauge("settlement_lag_blocks", "Fixed blocks that wait to be settled. At 24 the chain waits too."),
		missingBlocks: gauge("archive_missing_blocks", "Old blocks that this node has yet to fetch from its peers."),
		blockInterval: histogram("block_interval_seconds", "Time between blocks, as this node saw them."),
		buildSeconds:  histogram("build_seconds", "Time to make a block or carry out a reorg."),
		settleSeconds: histogram("settle_seconds", "Time to settle a block."),
	}
}

func (m *metrics) observe(v *view) {
	m.height.Set(float64(v.tip.Height))
	m.forks.Set(float64(v.tip.Fork))
	m.queueDepth.Set(float64(v.tip.Queue.Length - v.tip.Inbox.Processed))
}
