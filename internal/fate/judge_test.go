package fate

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

type tableEvidence struct {
	Error protocol.Code
	None  *struct {
		From    protocol.Height
		Through *protocol.Height
	}
	Payments []struct {
		ID     byte
		Height protocol.Height
	}
}

func (e tableEvidence) evidence() Evidence {
	var evidence Evidence
	if e.Error != "" {
		evidence.Err = e.Error
	}
	if e.None != nil {
		evidence.None = &Blocks{e.None.From, *cmp.Or(e.None.Through, new(protocol.Never))}
	}
	for _, p := range e.Payments {
		evidence.Payments = append(evidence.Payments, Payment{ID: protocol.Hash{p.ID}, Position: protocol.Position(p.ID), Height: p.Height})
	}
	return evidence
}

type tableAnswer struct {
	Is      string
	IDs     []int
	Through *protocol.Height
}

func tabulate(t *testing.T, answer Answer) tableAnswer {
	return Match(answer,
		func(paid Paid) tableAnswer {
			got := tableAnswer{Is: "paid"}
			for _, payment := range paid.All {
				got.IDs = append(got.IDs, int(payment.ID[0]))
			}
			return got
		},
		func(unpaid Unpaid) tableAnswer {
			got := tableAnswer{Is: "unpaid"}
			if unpaid.Through != protocol.Never {
				got.Through = &unpaid.Through
			}
			return got
		},
		func(why error) tableAnswer {
			if !errors.Is(why, protocol.OutcomeUnknown) {
				t.Errorf("the reason is %v", why)
			}
			return tableAnswer{Is: "unknown"}
		},
	)
}

func TestJudgePassesTheTable(t *testing.T) {
	text, err := os.ReadFile("testdata/cases.json")
	if err != nil {
		t.Fatal(err)
	}
	var table struct {
		Cases []struct {
			Name         string
			Since, Until protocol.Height
			Evidence     []tableEvidence
			Answer       tableAnswer
		}
	}
	if err := json.Unmarshal(text, &table); err != nil || len(table.Cases) == 0 {
		t.Fatalf("%d cases: %v", len(table.Cases), err)
	}
	for _, c := range table.Cases {
		t.Run(c.Name, func(t *testing.T) {
			var evidence []Evidence
			for _, e := range c.Evidence {
				evidence = append(evidence, e.evidence())
			}
			for range 2 {
				if got := tabulate(t, Judge(Blocks{c.Since, c.Until}, evidence)); !reflect.DeepEqual(got, c.Answer) {
					t.Errorf("got %+v, want %+v", got, c.Answer)
				}
				slices.Reverse(evidence)
			}
		})
	}
}

func TestTheZeroAnswerCannotTell(t *testing.T) {
	if got := tabulate(t, Answer{}); got.Is != "unknown" {
		t.Errorf("got %+v", got)
	}
}
