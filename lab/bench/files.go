package bench

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	secondsFile   = "seconds.csv"
	secondsHeader = "second,payments,p50_ms,p99_ms,p999_ms,max_ms,late_p99_ms,height,queued,settlement_lag,follower_lag,over_500ms"
)

// write leaves report.json for last, so that whoever finds it finds the rest.
func (r *Result) write(dir string, share Share) error {
	report, err := json.MarshalIndent(&r.Report, "", "  ")
	columns := "row,answered_us,answer,outcome,amount,height,batch_height,position,queue_index,poster,confirmed_position,dropped,nonce,guaranteed,busy_us"
	err = errors.Join(err,
		writeCSV(dir, "history.csv", columns, func(out *bufio.Writer) { r.writeHistory(out, share) }),
		writeCSV(dir, "balances.csv", "account,rollup,base", r.writeBalances),
		writeCSV(dir, "blocks.csv", "seen_us,height,hash,parent,canonical,locked,claimed,settled_supply,state_root,made_us", r.writeBlocks),
		writeCSV(dir, "faults.csv", "at_us,do,node", r.writeFaults),
		writeCSV(dir, secondsFile, secondsHeader, r.writeSeconds),
	)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "report.json"), append(report, '\n'), 0o644)
}

func writeCSV(dir, name, header string, lines func(*bufio.Writer)) error {
	file, err := os.Create(filepath.Join(dir, name))
	if err != nil {
		return fmt.Errorf("creating %s: %w", name, err)
	}
	out := bufio.NewWriterSize(file, 1<<20) // it keeps its first error for Flush
	out.WriteString(header + "\n")
	lines(out)
	return errors.Join(out.Flush(), file.Close())
}

// csvLine builds a line of a file that may have millions of them.
type csvLine []byte

func (l csvLine) text(text string) csvLine { return append(append(l, ','), text...) }

// number adds a cell, which stays empty unless it applies.
func (l csvLine) number(applies bool, n uint64) csvLine {
	if l = append(l, ','); applies {
		return strconv.AppendUint(l, n, 10)
	}
	return l
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

var (
	replies = [...]string{audit.Unsent: "unknown", audit.Unknown: "unknown", audit.Confirmed: "confirmed", audit.Accepted: "accepted", audit.Refused: "refused:"}
	effects = [...]string{audit.Absent: "absent", audit.Applied: "applied", audit.Failed: "failed:"}
	posters = map[protocol.Kind]string{protocol.KindBatch: "sequencer", protocol.KindFallback: "fallback", protocol.KindLastCall: "last-call"}
)

// writeLines writes so many lines in order, and makes them on every core. A call of line appends one, or none.
func writeLines(out *bufio.Writer, count int, line func(text []byte, i int) []byte) {
	const linesPerJob, jobs = 1 << 12, 64
	var texts [jobs][]byte
	for first := 0; first < count; first += jobs * linesPerJob {
		parallel.EveryCore()(jobs, func(job int) {
			text := texts[job][:0]
			from := first + job*linesPerJob
			for i := from; i < min(from+linesPerJob, count); i++ {
				text = line(text, i)
			}
			texts[job] = text
		})
		for _, text := range texts {
			out.Write(text)
		}
	}
}

func (r *Result) writeHistory(out *bufio.Writer, share Share) {
	h := r.History
	writeLines(out, len(h.Rows), func(text []byte, i int) []byte {
		if !share.Plays(h.Workload, i) {
			return text
		}
		row := &h.Rows[i]
		answer := &h.Answers[i]
		outcome := &h.Outcomes[i]
		included := outcome.Effect != audit.Absent
		executed := included && row.Kind != workload.Claim
		l := csvLine(strconv.AppendInt(text, int64(i), 10))
		l = l.number(answer.Reply > audit.Unknown, uint64(answer.AtUs))
		l = append(l.text(replies[answer.Reply]), h.Code(answer.Reason)...)
		if outcome.Covered {
			l = l.text("covered")
		} else {
			l = append(l.text(effects[outcome.Effect]), h.Code(outcome.Reason)...)
		}
		l = l.number(included, uint64(outcome.Moved)).number(outcome.Height > 0, uint64(outcome.Height))
		l = l.number(executed, uint64(outcome.BatchHeight)).number(executed, uint64(outcome.Position))
		l = l.number(executed && outcome.Height > 0, uint64(outcome.QueueIndex)).text(posters[outcome.Poster])
		dropped, asked := r.Dropped[i]
		l = l.number(answer.Reply == audit.Confirmed, uint64(answer.Position)).number(asked && outcome.Effect != audit.Applied, bit(dropped))
		l = l.number(row.Kind.TakesNonce(), uint64(h.Nonce(i))).number(answer.Reply == audit.Confirmed, bit(answer.Guaranteed))
		l = l.number(answer.BusyUs > 0, uint64(row.AtUs)+uint64(answer.BusyUs))
		return append(l, '\n')
	})
}

func (r *Result) writeBalances(out *bufio.Writer) {
	h := r.History
	slots := make([]uint32, h.Slots())
	for i := range slots {
		slots[i] = uint32(i)
	}
	slots = slices.DeleteFunc(slots, h.IsFloat)
	slices.SortFunc(slots[h.Accounts:], func(a, b uint32) int { return cmp.Compare(h.Account(a), h.Account(b)) })
	writeLines(out, len(slots), func(text []byte, i int) []byte {
		slot := slots[i]
		l := csvLine(strconv.AppendUint(text, h.Account(slot), 10))
		for _, column := range [][]protocol.Amount{r.Rollup, r.Base} {
			if column == nil {
				l = l.text("")
			} else {
				l = l.number(true, uint64(column[slot]))
			}
		}
		return append(l, '\n')
	})
}

func (r *Result) writeBlocks(out *bufio.Writer) {
	for _, b := range r.Headers {
		fmt.Fprintf(out, "%d,%d,%v,%v,%d,%d,%d,%d,%v,%d\n", r.Clock(b.SeenUs).Microseconds(), b.Height, b.Hash(), b.Parent,
			bit(b.Canonical), b.Locked, b.Claimed, b.Settled.Supply, b.Settled.StateRoot, r.Clock(int64(b.TimeMs)*1000).Microseconds())
	}
}

func (r *Result) writeFaults(out *bufio.Writer) {
	for _, fault := range r.Faults {
		fmt.Fprintf(out, "%d,%s,%s\n", fault.AtUs, fault.Do, fault.Node)
	}
}

func (r *Result) writeSeconds(out *bufio.Writer) {
	for i, s := range r.Seconds {
		fmt.Fprintf(out, "%d,%d,%v,%v,%v,%v,%v,%d,%d,%d,%d,%d\n", i, s.Payments, s.Wait.P50, s.Wait.P99, s.Wait.P999, s.Wait.Max,
			s.Late.P99, s.Height, s.Queued, s.SettlementLag, s.FollowerLag, s.Slow)
	}
}
