//go:build linux

package main

import (
	"testing"

	"github.com/kestrel-transit/kestrel/lab/basetest"
)

func TestTheModelAgreesWithTheVectorsOfVersion5(t *testing.T) {
	for _, vector := range basetest.Version5Vectors(t, "../../docs/protocol-vectors.json") {
		v := new(verdicts)
		l := newLedger(newModel(vector.Genesis.Genesis, v))
		for _, block := range vector.Blocks {
			l.apply(block)
		}
		for p := range v {
			for way, breach := range v[p].breaches {
				t.Errorf("%s: %v", way, breach.examples)
			}
		}
		if len(l.receipts) != len(vector.Receipts) {
			t.Fatalf("it has %d receipts, not %d", len(l.receipts), len(vector.Receipts))
		}
		for i, r := range l.receipts {
			if want := vector.Receipts[i]; r.failure != want.Failure || r.covered != want.Covered || r.voided != want.Voided {
				t.Errorf("position %d has %+v, not %+v", i, r, want)
			}
		}
	}
}
