//go:build linux

package main

import (
	"bufio"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/lab/hosts"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	ridePrice      = protocol.Amount(2_75)
	keyLimitAtGate = 3
	turnstileCount = 3
	// scanLimit is how long a gate may be silent about a code before it counts as hung.
	scanLimit = time.Minute
)

// agency is a kestrel office, its gates and its riders.
type agency struct {
	office     *machine
	turnstiles []*turnstile // the last has a bad line
	payee      *person
	// Commuters have money. The broke have less than a fare. Each of the greedy and the cheats does her mischief once.
	// Visitors have no pass, and tickets so short that an outage can leave them owing.
	commuters, broke, greedy, cheats, visitors []*person
	passes                                     map[protocol.Key]*gate.Pass
	rides                                      sync.WaitGroup
}

// turnstile is a kestrel gate on a host of its own.
type turnstile struct {
	name, data string
	host       *hosts.Host

	mu       sync.Mutex // held by whoever stands at it, or restarts it
	process  *exec.Cmd
	scanner  io.Writer
	verdicts chan gate.Verdict // closed when the process has ended
}

// setUpAgency lists and certifies the office, and gives each gate a host.
func (w *world) setUpAgency() {
	a := w.agency
	// A day goes by in minutes here, so riders ride and gates settle more often than the defaults allow.
	a.office = w.addMachines("office", 1, 7410, "--name", "Metro", "--fare", ridePrice.String(), "--payee", a.payee.Key().String(),
		"--key-limit-at-gate", fmt.Sprint(keyLimitAtGate), "--key-limit", "100", "--settle-rate", "50")[0]
	file, err := deploy.Load(w.dir)
	must(err)
	layout := file.Layout
	layout.Offices = addresses(a.office)
	must(file.Extend(layout))
	must(shell(w.program(false), "certify", a.office.name, "--dir", w.dir))
	key, err := deploy.NewestKey(file.AgencyKeyPath())
	must(err)
	w.record.Agency = &AgencyRecord{Payee: a.payee.Key(), Office: key.Key()}
	for number := range turnstileCount {
		host, err := w.network.Add()
		must(err)
		name := fmt.Sprint("gate-", number)
		a.turnstiles = append(a.turnstiles, &turnstile{name: name, data: filepath.Join(w.dir, name), host: host})
	}
}

func (w *world) agencyFile() string { return filepath.Join(w.dir, "agency.txt") }

// fundOffice deposits the money for refunds, and sends that again after each reorg that drops it.
func (w *world) fundOffice() {
	deposit := w.sign("first deposit", w.riders[0], w.draft(protocol.KindDeposit, w.riders[0], w.record.Agency.Office, 500_00))
	w.submit(w.random(50), deposit)
	signed := w.request(deposit)
	w.clients.Go(func() {
		isFixed := func(at client.Inclusion, tip protocol.Height) bool { return at.Height+protocol.MaxReorgDepth <= tip }
		if _, err := w.admin.Land(w.living, signed.Request.Encode(w.chain), isFixed); err != nil {
			w.say("funding the office: %v", err)
		}
	})
}

// openAgency does what docs/office.md says once the office runs, and gives the riders their passes.
func (w *world) openAgency() {
	a := w.agency
	must(shell("cp", filepath.Join(a.office.data, "agency.txt"), w.agencyFile()))
	var enrolled []byte
	for _, t := range a.turnstiles {
		address, err := exec.Command(w.program(false), "gate", "--agency", w.agencyFile(), "--data", t.data, "--address").Output()
		must(err)
		enrolled = fmt.Appendf(enrolled, "%s,%s", t.name, address)
	}
	must(os.WriteFile(filepath.Join(w.dir, "gates.csv"), enrolled, 0o644))
	for _, t := range a.turnstiles {
		w.startTurnstile(t)
	}
	w.fundOffice()
	a.passes = map[protocol.Key]*gate.Pass{}
	limit := w.now() + readyFromEmptyDisk
	await := func(what string, done func() bool) {
		for ; !done(); time.Sleep(100 * time.Millisecond) {
			if w.now() > limit {
				must(fmt.Errorf("the office gave no %s", what))
			}
		}
	}
	for _, rider := range slices.Concat(a.commuters, a.greedy, a.cheats, a.broke) {
		await("pass", func() bool {
			a.passes[rider.Key()] = w.fetchPass(rider.Key())
			return a.passes[rider.Key()] != nil
		})
	}
	for _, t := range a.turnstiles {
		await("standing", func() bool {
			_, err := os.Stat(filepath.Join(t.data, "standing"))
			return err == nil
		})
	}
}

// fetchPass returns nil if the office gives none.
func (w *world) fetchPass(rider protocol.Key) *gate.Pass {
	ctx, cancel := context.WithTimeout(w.living, patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("https://%s/agency/riders/%v", w.agency.office.api, rider), nil)
	must(err)
	response, err := w.operatorHTTP.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	var answer struct{ Pass []byte }
	_ = json.NewDecoder(response.Body).Decode(&answer) // then it has none
	pass, _ := gate.DecodePass(answer.Pass)            // likewise
	return pass
}

func (w *world) startTurnstile(t *turnstile) {
	logPath := filepath.Join(w.logs, t.name+".log")
	complaints, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	defer complaints.Close()
	process := w.command(context.Background(), "gate", "--agency", w.agencyFile(), "--data", t.data)
	process.Stderr = complaints
	t.scanner, err = process.StdinPipe()
	must(err)
	barrier, err := process.StdoutPipe()
	must(err)
	must(t.host.Start(process))
	w.onStart(false)
	verdicts := make(chan gate.Verdict, 1)
	t.process = process
	t.verdicts = verdicts
	go func() {
		defer close(verdicts)
		for lines := bufio.NewScanner(barrier); lines.Scan(); {
			var verdict gate.Verdict
			_ = json.Unmarshal(lines.Bytes(), &verdict) // then it is shut with no code, which is a breach
			verdicts <- verdict
		}
		if err := process.Wait(); process.ProcessState.ExitCode() > 0 {
			w.onDeath(fmt.Sprintf("%s ended by itself (%v): %s", t.name, err, lastWords(logPath)))
		}
	}()
}

// scan gives the gate one line, and returns its answer. The caller holds mu.
func (t *turnstile) scan(line string) (verdict gate.Verdict, answered bool) {
	_, _ = fmt.Fprintln(t.scanner, line) // a gate that has ended gives no answer
	select {
	case verdict, answered = <-t.verdicts:
	case <-time.After(scanLimit):
		t.stop(syscall.SIGKILL) // or its answer would be taken for the next code's
	}
	return verdict, answered
}

func (t *turnstile) stop(signal syscall.Signal) {
	_ = t.process.Process.Signal(signal) // it may have ended
	for range t.verdicts {
	}
}

// readBooks records what kestrel books says of every tap, and returns nil if it says nothing.
func (w *world) readBooks() *Books {
	ctx, cancel := context.WithTimeout(w.living, 10*patience)
	defer cancel()
	start := w.now()
	table, err := w.command(ctx, "books", "--agency", w.agencyFile(), "--taps", "all").Output()
	if err != nil {
		return nil
	}
	books := &Books{Span: w.since(start)}
	lines, err := csv.NewReader(strings.NewReader(string(table))).ReadAll()
	must(err)
	for _, cells := range lines[1:] {
		cell := func(column string) string { return cells[slices.Index(lines[0], column)] }
		id, _ := protocol.ParseHash(cell("id")) // a bad one matches nothing
		books.Rows = append(books.Rows, BookRow{Gate: cell("gate"), ID: id, Outcome: cell("outcome")})
	}
	totals, err := w.command(ctx, "books", "--agency", w.agencyFile()).Output()
	if err != nil {
		return nil
	}
	must(json.Unmarshal(totals, &books.Totals))
	w.note(func(r *Record) { r.Agency.Books = append(r.Agency.Books, *books) })
	return books
}

// closeBooks waits until the books have every scan, no honest fare is unsettled, and two readings agree. An office
// looks up a fare of which no gate has news only every 1,800 blocks, so once the usual wait is over it hurries the chain.
func (w *world) closeBooks() {
	const usualWait, longestWait = 4 * protocol.FinalityDepth, 1800 + 8*protocol.FinalityDepth
	w.agency.rides.Wait()
	var scans []Scan
	w.note(func(r *Record) { scans = r.Agency.Scans })
	isWhole := func(books *Books) bool {
		outcomes := map[sighting][]string{}
		for _, row := range books.Rows {
			at := sighting{row.Gate, row.ID}
			outcomes[at] = append(outcomes[at], row.Outcome)
		}
		return !books.Totals.Entering && !slices.ContainsFunc(scans, func(scan Scan) bool {
			listed := outcomes[sighting{scan.Gate, scan.ID}]
			return scan.Answered && scan.Flaw != protocol.BadSignature && (len(listed) == 0 || scan.Story != "cheat" && slices.Contains(listed, "unsettled"))
		})
	}
	from := w.tip()
	limit := w.now() + 10*time.Minute // in case the chain has stopped
	var last *Books
	for w.tip() < from+longestWait && w.now() < limit && sleep(w.living, time.Second) {
		books := w.readBooks()
		if books != nil && last != nil && w.tip() > from+protocol.FinalityDepth && isWhole(books) && slices.Equal(books.Rows, last.Rows) && books.Totals == last.Totals {
			break
		}
		last = books
		if w.tip() > from+usualWait || w.blockTime > hurriedBlockTime {
			ctx, cancel := context.WithTimeout(w.living, patience)
			_, _ = w.admin.Mine(ctx, w.tip()+10) // it only saves time
			cancel()
		}
	}
	w.say("the books were closed after %d blocks", w.tip()-from)
	for _, t := range w.agency.turnstiles {
		t.stop(syscall.SIGTERM)
	}
}
