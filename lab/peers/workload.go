package main

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

// A workload is the part of Kestrel's workload files that means something to a peer.
type workload struct {
	Accounts int
	Balance  int64 // the cents that each account starts with
	payments []payment
}

type payment struct {
	at       time.Duration
	from, to int32
	cents    int64

	// Both count from the start of the step that plays the payment.
	due       time.Duration
	confirmed time.Duration // zero until it is
}

// readWorkload reads no more than limit payments.
func readWorkload(dir string, limit int) (*workload, error) {
	spec, err := os.ReadFile(filepath.Join(dir, "workload.json"))
	if err != nil {
		return nil, fmt.Errorf("reading the workload's settings: %w", err)
	}
	w := new(workload)
	if err := json.Unmarshal(spec, w); err != nil {
		return nil, fmt.Errorf("workload.json: %w", err)
	}
	events, err := os.Open(filepath.Join(dir, "events.csv"))
	if err != nil {
		return nil, fmt.Errorf("opening the workload's events: %w", err)
	}
	defer events.Close()
	rows := csv.NewReader(events)
	rows.ReuseRecord = true
	if _, err := rows.Read(); err != nil {
		return nil, fmt.Errorf("events.csv: %w", err)
	}
	for len(w.payments) < limit {
		row, err := rows.Read()
		if err == io.EOF {
			break
		}
		if err == nil {
			err = w.add(row)
		}
		if err != nil {
			return nil, fmt.Errorf("events.csv, row %d: %w", len(w.payments), err)
		}
	}
	return w, nil
}

// add takes a row of at_us,kind,gate,from,to,amount. To a peer an admit is a payment like any other.
func (w *workload) add(row []string) error {
	if len(row) < 6 || row[1] != "pay" && row[1] != "admit" {
		return errors.New("a peer can only play payments")
	}
	var cells [4]int64
	for i, cell := range [...]string{row[0], row[3], row[4], row[5]} {
		number, err := strconv.ParseUint(cell, 10, 63)
		if err != nil {
			return fmt.Errorf("reading a row: %w", err)
		}
		cells[i] = int64(number)
	}
	at := cells[0]
	from := cells[1]
	to := cells[2]
	cents := cells[3]
	if max(from, to) >= int64(w.Accounts) {
		return errors.New("no such account")
	}
	w.payments = append(w.payments, payment{
		at:    time.Duration(at) * time.Microsecond,
		from:  int32(from),
		to:    int32(to),
		cents: cents,
	})
	return nil
}

// expected gives the balance that the confirmations leave to each account that the payments name.
func (w *workload) expected(played []payment) map[int32]int64 {
	balances := make(map[int32]int64)
	for _, p := range played {
		balances[p.from] = w.Balance
		balances[p.to] = w.Balance
	}
	for _, p := range played {
		if p.confirmed != 0 {
			balances[p.from] -= p.cents
			balances[p.to] += p.cents
		}
	}
	return balances
}
