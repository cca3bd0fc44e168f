//go:build linux

package main

import "github.com/kestrel-transit/kestrel/protocol"

// AgencyRecord is what gates were shown and said, and what the office made of it.
type AgencyRecord struct {
	Payee, Office protocol.Key
	Scans         []Scan
	Books         []Books  // the last was read once all had settled
	Probes        []string // the gate of each line that was no code at all
	LineCuts      []Span   // in which the gate with the bad line could hear no gateway
}

// Scan is one code at one gate.
type Scan struct {
	Span
	Story   string
	Gate    string
	Request protocol.Request
	ID      protocol.Hash
	HasPass bool
	Flaw    protocol.Code // what the gate must refuse the code with, before it asks anybody

	Answered, Open, AtRisk bool
	Code                   protocol.Code
	Killed                 bool // the gate was, during the scan or at once after it
}

// Books is one reading of kestrel books.
type Books struct {
	Span
	Rows   []BookRow
	Totals struct {
		Taps, Refused                              int
		Paid, Unsettled, Owed, ShownTwice, KeptOut BookSum
		Entering                                   bool
	}
}

// BookRow is one tap in the books.
type BookRow struct {
	Gate    string
	ID      protocol.Hash
	Outcome string
}

// BookSum is some fares, and their cents.
type BookSum struct {
	Count  int
	Amount protocol.Amount
}

// Errand is some money that one key is to send, and every command that was run to send it.
type Errand struct {
	Kind  string // payout, idle payout, refund or bill
	Payer protocol.Key
	Dues  []Due
	Runs  []Command
	Sale  protocol.Hash // of a refund
}

// Due is one payment of an errand. Its payer makes no other of that amount to that key, on either layer.
type Due struct {
	To     protocol.Key
	Amount protocol.Amount
}
