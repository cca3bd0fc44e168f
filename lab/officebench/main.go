// Command officebench times an office at a country's size. The office is a process of its own, with a node's server and TLS.
// This one plays its gates and its chain, and checks every answer and the books. docs/performance.md has the figures.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/office"
)

var (
	gates       = flag.Int("gates", 100_000, "how many are enrolled, each with a key and a journal of its own")
	connections = flag.Int("connections", 4_000, "how many they call on, since a process may not open one for each")
	riders      = flag.Int("riders", 4_000_000, "how many accounts there are. The busiest hundredth make a tenth of the taps")
	past        = flag.Int("past", 1_000_000, "taps of two days ago, which are not timed")
	taps        = flag.Int("taps", 3_000_000, "taps that are timed")
	rate        = flag.Int("rate", 0, "taps a second that are offered; 0 for as many as the office takes")
	isCapped    = flag.Bool("capped", false, "price by a tariff with a daily cap, and time the night's returns")
	isBacklog   = flag.Bool("backlog", false, "keep the timed taps at the gates until their payments are final, and then have all connect anew and hand them in")
	perUpload   = flag.Int("per-upload", 10, "the mean taps of an upload, with which a gate also asks for the standing")
	unusual     = flag.Float64("unusual", 0.02, "the share of taps that are declined, at risk, or passed in the next upload")
	finalAfter  = flag.Uint64("final-after", 4, "the blocks after which a payment is final. On a real chain it is 65, which adds four minutes")
	postgres    = flag.String("postgres", "", "the connection string of an empty database for the log")
	profile     = flag.String("profile", "", "a file for the office's CPU profile while it books; later ones add .reprice and .returns to the name")
	seed        = flag.Uint64("seed", uint64(time.Now().UnixNano()), "of the traffic")
	officeOf    = flag.String("office-of", "", "be the office of the benchmark that has this directory")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	run := measure
	if *officeOf != "" {
		run = serveOffice
	}
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "officebench:", err)
		os.Exit(1)
	}
}

func measure(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "officebench")
	if err != nil {
		return fmt.Errorf("making a directory: %w", err)
	}
	defer os.RemoveAll(dir)
	cpuinfo, _ := os.ReadFile("/proc/cpuinfo") // there may be none
	fmt.Printf("seed %d, avx512ifma %t\n", *seed, strings.Contains(string(cpuinfo), "avx512ifma"))
	c := newChain()
	child, err := startOffice(ctx, dir, c)
	if err != nil {
		return err
	}
	defer child.stop()
	f, err := newFleet(ctx, child, c)
	if err != nil {
		return err
	}
	if err := f.ride(ctx, *past, 0); err != nil {
		return err
	}
	if err := f.awaitBooks(ctx); err != nil {
		return err
	}
	f.endDay()
	if _, err := f.reprice(ctx); err != nil {
		return err
	}
	if err := f.awaitReturns(ctx); err != nil {
		return err
	}
	if *isCapped {
		await.Sleep(ctx, finality()+15*time.Second) // in which the office books those
	}

	before := child.usage(ctx, *profile)
	began := time.Now()
	f.isAway = *isBacklog
	err = f.ride(ctx, *taps, *rate)
	lag := finality()
	if err == nil && f.isAway {
		await.Sleep(ctx, lag+10*time.Second) // in which the office reads the payments
		began = time.Now()
		lag = 0
		err = f.comeBack(ctx)
	}
	if err != nil {
		return err
	}
	taken := time.Since(began)
	count := float64(*taps)
	fmt.Printf("taken in: %.0f taps/s, with uploads answered in %s\n", count/taken.Seconds(), f.waits())
	if err := f.awaitBooks(ctx); err != nil {
		return err
	}
	booked := time.Since(began)
	booking := child.usage(ctx, *profile+".reprice")
	fmt.Printf("booked: %.0f taps/s, %.1f µs of CPU each; the last was paid in the books %.1f s after it was final\n",
		count/(booked-lag).Seconds(), (booking.CPU-before.CPU).Seconds()*1e6/count, (booked - taken - lag).Seconds())
	night := time.Now()
	returns := f.endDay()
	repriced, err := f.reprice(ctx)
	if err != nil {
		return err
	}
	repricing := child.usage(ctx, *profile+".returns")
	if err := f.awaitReturns(ctx); err != nil {
		return err
	}
	if returning := child.usage(ctx, ""); returns > 0 {
		fmt.Printf("returned: %d riders, %.1f s after the night began, with %.1f s of CPU since the repricing\n", returns, time.Since(night).Seconds(), (returning.CPU - repricing.CPU).Seconds())
	}
	if err := errors.Join(f.awaitBooks(ctx), f.checkRows(ctx)); err != nil {
		return err
	}
	fmt.Printf("repriced: %.1f s, %.1f µs of CPU a tap\n", repriced.Seconds(), (repricing.CPU-booking.CPU).Seconds()*1e6/count)
	all := float64(*taps + *past)
	fmt.Printf("bytes a tap: log %.0f, cache %.0f; peak memory %d MB\n", sizeOf(dir, "log")/all, sizeOf(dir, "cache")/all, repricing.PeakKB>>10)
	fmt.Println("the books are right")
	return nil
}

func finality() time.Duration { return time.Duration(*finalAfter) * blockTime }

// sizeOf leaves out the write-ahead logs, whose size is fixed.
func sizeOf(dir, name string) (size float64) {
	_ = filepath.Walk(filepath.Join(dir, "office", name), func(path string, info fs.FileInfo, err error) error {
		if err == nil && filepath.Ext(path) != ".log" {
			size += float64(info.Size())
		}
		return nil // a compaction may have taken it
	})
	return size
}

// report is the office's.
type report struct {
	office.Report
	Pricing bool `json:"pricing"`
}

// awaitReport gives up if the office's figures stand still for long.
func (f *fleet) awaitReport(ctx context.Context, isDone func(*report) bool) error {
	var last report
	for changed := time.Now(); await.Sleep(ctx, time.Second); {
		body, err := f.office.get(ctx, office.ReportPath)
		var now report
		if err == nil {
			err = json.Unmarshal(body, &now)
		}
		if err != nil || isDone(&now) {
			return err // as it is: it names the call
		}
		if now.Figures != last.Figures {
			changed = time.Now()
		} else if time.Since(changed) > 10*time.Minute {
			return fmt.Errorf("the books stay at %+v, want %+v", now, f.figures)
		}
		last = now
	}
	return context.Cause(ctx)
}

func (f *fleet) awaitBooks(ctx context.Context) error {
	return f.awaitReport(ctx, func(r *report) bool { return r.Figures == f.figures })
}

// reprice lets two days pass, and returns how long the office then takes to have priced every ride. That includes its wait for a turn.
func (f *fleet) reprice(ctx context.Context) (time.Duration, error) {
	began := time.Now()
	f.chain.skip(twoDays)
	height := f.chain.height()
	err := f.awaitReport(ctx, func(r *report) bool { return r.Height >= height && !r.Pricing })
	return time.Since(began), err
}
