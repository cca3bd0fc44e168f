package raft

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	writeSeconds, writeEntries, snapshotSeconds prometheus.Histogram
	failures                                    prometheus.Counter
}

func (n *Node) newMetrics() *metrics {
	const prefix = "kestrel_replica_"
	factory := promauto.With(n.config.Metrics)
	histogram := func(name, help string, smallest float64) prometheus.Histogram {
		buckets := prometheus.ExponentialBuckets(smallest, 2, 14)
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: buckets})
	}
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, value)
	}
	oneIf := map[bool]float64{true: 1}
	gauge("term", "The Raft term, which rises with each election, and leaps when most members restart.", func() float64 { return float64(n.Status().Term) })
	gauge("leader", "The leader's ID, or 0.", func() float64 { return float64(n.Status().Leader) })
	gauge("leading", "1 on the leader, once it has applied all that came before it.", func() float64 { return oneIf[n.Status().Leading] })
	gauge("late", "1 on a leader whose commands have been overdue for a while.", func() float64 { return oneIf[n.Status().Late] })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: prefix + "give_ways_total", Help: "Times that it asked a quicker peer to lead."},
		func() float64 { return float64(n.Status().GiveWays) })
	gauge("committed_index", "The last entry known to be committed.", func() float64 { return float64(n.Status().Committed) })
	gauge("applied_index", "The last entry applied.", func() float64 { return float64(n.Status().Applied) })
	gauge("recovering", "1 while the restart rule holds this member back.", func() float64 { return oneIf[n.Status().Recovering != ""] })
	gauge("round_trip_seconds", "To the farthest peer that is connected; 0 except on Linux.", n.roundTripSeconds)
	gauge("election_timeout_seconds", "The longest that a silent leader, or an election, is waited for. The topology's round-trip lengthens it.", n.config.ElectionTimeout.Seconds)
	writes := &writeTimes{Histogram: histogram("write_seconds", "Time to write and sync one batch of the log.", 0.000125)}
	gauge("recent_write_seconds", "The median of the last few of those times; 0 if there have been too few lately.", writes.median)
	return &metrics{
		writeSeconds:    writes,
		writeEntries:    histogram("write_entries", "Entries in one batch of the log.", 1),
		snapshotSeconds: histogram("snapshot_seconds", "Time to save a snapshot.", 0.01),
		failures: factory.NewCounter(prometheus.CounterOpts{
			Name: prefix + "failed_proposals_total", Help: "Proposals that were refused, or whose outcome is unknown.",
		}),
	}
}
