package payout

import (
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestARecordOfTheLastReleaseKeepsItsRowsAndTheirConfirmations(t *testing.T) {
	stored, err := readRecord("testdata/8ffac259.payout", func(summary) bool { return true })
	if err != nil {
		t.Fatal(err)
	}
	list, err := ReadList(strings.NewReader("account,amount\nbob,1\ncarol,2\n"), func(protocol.Key) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	var p Payout
	if err := p.match(list, stored); err != nil {
		t.Fatal(err)
	}
	for _, row := range p.rows {
		if len(row.Signed) != 1 || !row.Confirmed {
			t.Errorf("line %d is %+v", row.line, row)
		}
	}
}

func TestThePayoutsOfEveryReleaseOpenWhole(t *testing.T) {
	for _, name := range []string{"8ffac259-done", "8ffac259-deposits", "27ebbd79-done", "27ebbd79-deposits"} {
		stored, err := readRecord("testdata/"+name+".payout", func(summary) bool { return true })
		if err != nil || len(stored.rows) != 2 {
			t.Errorf("%s: %+v, %v", name, stored, err)
		}
	}
}
