package main

import (
	"context"
	"fmt"
)

// cityAccounts is the size at which Kestrel and PostgreSQL are compared, at each of cityRates.
const cityAccounts = "--accounts 4000000 --gates 9000"

// asRun is how each of Kestrel's rows is played.
const asRun = " --by-deposit --mine-to-finality"

var cityRates = []int{30_000, 100_000, 150_000, 200_000, 250_000}

// The parts of a case's name that the documents go by.
const (
	cityPrefix   = "city-"
	replayCase   = "replay"
	postgresCase = "postgres"
)

// A benchmark is one case.
type benchmark struct {
	name  string
	label string // of its row, if the table has one
	rate  int
	flags string // for `kestrel-lab bench`
	// play has an empty directory to work in. Its runs need only what it measured.
	play func(s *sitting, ctx context.Context, c benchmark, dir string) ([]run, error)
}

func cases() (all []benchmark) {
	for _, rate := range []int{100_000, 50_000} {
		all = append(all, benchmark{
			name:  fmt.Sprint("national-", rate),
			label: fmt.Sprintf("30M at %d,000, with a burst", rate/1000),
			rate:  rate,
			flags: "--accounts 30000000 --gates 18000 --duration 300s --shape surge --declined 0.1" + asRun,
			play:  (*sitting).playKestrel,
		})
	}
	for _, rate := range cityRates {
		all = append(all, benchmark{
			name:  fmt.Sprint(cityPrefix, rate),
			label: fmt.Sprintf("4M at %d,000", rate/1000),
			rate:  rate,
			flags: cityAccounts + " --duration 150s" + asRun,
			play:  (*sitting).playKestrel,
		})
	}
	return append(all,
		benchmark{name: replayCase, rate: 100_000, flags: cityAccounts + " --duration 60s", play: (*sitting).playReplay},
		// This workload has enough payments for a step at each of the city's rates.
		benchmark{name: postgresCase, rate: 30_000, flags: cityAccounts + " --duration 260s", play: (*sitting).playPostgres},
	)
}
