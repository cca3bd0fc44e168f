package bench

import (
	"time"

	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// generatorRole is the name under which the load generator's own consumption is reported.
	generatorRole = "player"
	// tooLate is the lateness, at the 99th percentile, beyond which the load generator
	// has not offered the load that it was asked to.
	tooLate Ms = 5000
	// Lags are level within these, in blocks.
	levelGrowth, levelPostLag = 1, 4
)

// Report is report.json. lab/bench/README.md defines each figure.
type Report struct {
	OK         bool     `json:"ok"`
	Violations []string `json:"violations"`
	Name       string   `json:"name"`
	Machine    Machine  `json:"machine"`
	Standby    bool     `json:"standby_lines"`
	StartedUs  int64    `json:"started_unix_us"`

	Rows     int     `json:"rows"`
	Applied  int     `json:"applied"`
	Covered  int     `json:"covered"`
	Unjudged int     `json:"unjudged"`
	Offered  float64 `json:"offered_per_s"`
	Final    float64 `json:"final_per_s"`

	Wait       Percentiles `json:"wait_ms"`
	Worst5sP99 Ms          `json:"worst_5s_p99_ms"`
	Late       Percentiles `json:"late_ms"`
	Baselines  Baselines   `json:"floors_ms,omitzero"`

	PostLagP99      protocol.Height `json:"post_lag_blocks_p99"`
	SettlementLag   Lag             `json:"settlement_lag_blocks"`
	FollowerLag     Lag             `json:"follower_lag_blocks"`
	LagsLevel       bool            `json:"lags_level"`
	BytesPerPayment float64         `json:"bytes_per_payment"`
	BlockP50        Ms              `json:"block_ms_p50"`
	BlockP99        Ms              `json:"block_ms_p99"`
	BlockMax        Ms              `json:"block_ms_max"`

	ConfirmedNotFinal int          `json:"confirmed_not_final"`
	NotFinalBecause   audit.Unkept `json:"not_final_because"`
	CauseToRebase     bool         `json:"cause_to_rebase"`
	OwnProofs         int          `json:"claims_proved_by_player"`

	Locked      protocol.Amount   `json:"locked"`
	Claimed     protocol.Amount   `json:"claimed"`
	Float       *protocol.Amount  `json:"float,omitempty"`
	Fees        protocol.Amount   `json:"fees"`
	StateHeight protocol.Height   `json:"state_height"`
	StateRoots  map[string]string `json:"state_roots"`
	Retired     []string          `json:"retired,omitempty"`

	CPU               map[string]float64 `json:"cpu_s"`
	PeakRSS           map[string]float64 `json:"peak_rss_mib"`
	CPUPerPayment     map[string]float64 `json:"cpu_us_per_payment"`
	SteadyCPU         map[string]float64 `json:"steady_cpu_us_per_row"`
	WrittenPerPayment map[string]float64 `json:"written_bytes_per_payment"`
	MemoryPerPayment  map[string]float64 `json:"memory_bytes_per_payment"`

	ClusterDir string `json:"cluster_dir,omitempty"` // if its disks and logs were kept
}

// result runs the last checks, and works out the figures. All else has stopped.
func (r *run) result(found findings) *Result {
	result := &Result{
		History:       r.History,
		Blocks:        r.Auditor.Blocks(),
		Faults:        r.injected(),
		Start:         r.Start,
		Clock:         r.clockAt,
		FastForwarded: r.fastForwarded,
		Rollup:        found.rollup,
		Base:          found.base,
		Dropped:       found.circumstances.Dropped,
	}
	result.Headers = r.headerLog.merge(result.Blocks)
	status := r.Auditor.Status()
	report := &result.Report
	*report = Report{
		Name:              r.workload.Name,
		ConfirmedNotFinal: len(r.History.Unkept()),
		OwnProofs:         r.claimer.ownProofs,
		CauseToRebase:     status.Overtaken,
		Locked:            status.Tip.Locked,
		Claimed:           status.Tip.Claimed,
		Fees:              found.fees,
		StateHeight:       found.rootsHeight,
		StateRoots:        map[string]string{},
		Retired:           found.retired,
		Baselines:         r.baselines,
		Standby:           r.standby,
		StartedUs:         r.Start.UnixMicro(),
	}
	if found.roots != nil {
		report.StateRoots = found.roots
	}
	if found.rollup != nil {
		report.Float = &found.rollup[r.workload.Accounts]
	}
	r.countRows(report)
	result.Seconds = r.measureWaits(report)
	loaded := result.Seconds[:min(len(r.lags), int(r.workload.Span()/time.Second)+1)]
	report.SettlementLag = lagOf(loaded, func(s *Second) protocol.Height { return s.SettlementLag })
	report.FollowerLag = lagOf(loaded, func(s *Second) protocol.Height { return s.FollowerLag })
	r.measureBlocks(report, result.Headers)
	report.LagsLevel = max(report.SettlementLag.Growth, report.FollowerLag.Growth) <= levelGrowth && report.PostLagP99 <= levelPostLag
	r.measureCosts(report, &found)

	if c := found.circumstances; found.complete {
		c.DisksFirstLostUs, c.DisksLostUs = r.disksLostUs()
		c.HeightProbes = r.probes
		c.HeldBackUntilUs = heldBackUntilUs(result.Faults, c.DisksLostUs)
		if r.Net != nil {
			c.Clock = r.clockAt
		}
		report.NotFinalBecause = r.Auditor.CheckAnswers(c)
	}
	r.checkRun(result)
	report.Violations = r.Auditor.Violations()
	report.OK = len(report.Violations) == 0
	if !report.OK || r.Keep {
		report.ClusterDir = r.scratch
	}
	return result
}

func (r *run) countRows(report *Report) {
	h := r.History
	for i, row := range h.Rows {
		if !r.Share.Plays(h.Workload, i) {
			continue
		}
		report.Rows++
		if h.Outcomes[i].Effect == audit.Applied {
			report.Applied++
		}
		if h.Outcomes[i].Covered {
			report.Covered++
		}
		if row.Kind.IsFare() && !h.Judged(i) {
			report.Unjudged++
		}
	}
	seconds := max(r.workload.Span(), time.Second).Seconds()
	report.Offered = round(float64(r.sent.Load()) / seconds)
	report.Final = round(float64(report.Applied) / seconds)
}

// checkRun fails a run that was not the one asked for.
func (r *run) checkRun(result *Result) {
	report := &result.Report
	if sent := int(r.sent.Load()); sent < report.Rows {
		r.Auditor.Violate(audit.Run, "only %d of %d rows were sent", sent, report.Rows)
	}
	if report.Late.P99 > tooLate {
		r.Auditor.Violate(audit.Run, "the load generator could not keep up: it sent 1%% of the payments over %v ms late", report.Late.P99)
	}
	if len(result.Faults) == 0 && r.Hook == nil {
		if stranded := r.History.Stranded(); stranded > 0 {
			r.Auditor.Violate(audit.Run, "%d taps were neither confirmed nor declined, with no fault to explain it", stranded)
		}
	}
	if r.Net != nil {
		for _, crash := range r.Net.Crashes() {
			r.Auditor.Violate(audit.Faults, "%v", crash)
		}
	}
}
