package statement

import (
	"bufio"
	"cmp"
	"errors"
	"strings"
	"testing"
	"time"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

type page = kestrelv1.GetStatementResponse

var id = strings.Repeat("ab", 32)

// The base chain may prove the balance at the end of the follower's period, or a little before it.
var (
	atTheEnd     = proved{height: 9, balance: 415}
	beforeTheEnd = proved{height: 8, balance: 420}
)

func write(proof proved, alter func(*page)) (string, error) {
	honest := &page{
		Period: &kestrelv1.StatementPeriod{OpeningHeight: 4, OpeningBalance: 100, ClosingHeight: 9, ClosingBalance: 415, Pending: 2},
		Lines: []*kestrelv1.StatementLine{
			{Id: id, TimeMs: 1e12, Height: 5, Position: 1, Kind: "payment", Counterparty: "kes1a", Amount: 320, Change: 320, Balance: 420, Order: "ord1a"},
			{Id: id, TimeMs: 1e12, Height: 5, Position: 2, Kind: "gift", Counterparty: "kes1b", Amount: 700, Balance: 420},
			{Id: id, TimeMs: 1e12, Height: 9, Position: 3, Kind: "refund", Counterparty: "kes1c", Amount: 5, Change: -5, Balance: 415, RefundOf: id},
		},
	}
	alter(honest)
	var text strings.Builder
	out := bufio.NewWriter(&text)
	b := books{format: &csv{out: out, zone: time.FixedZone("", 3600)}, proved: &proof}
	err := cmp.Or(b.add(honest), out.Flush())
	return strings.NewReplacer(id, "ID", "\r\n", "\n").Replace(text.String()), err
}

func TestAStatementAsCSV(t *testing.T) {
	const want = `time,block,kind,counterparty,id,amount,balance,order,refund_of,gift
,4,opening balance,,,,1.00,,,
2001-09-09T02:46:40+01:00,5,payment,kes1a,ID,3.20,4.20,ord1a,,
2001-09-09T02:46:40+01:00,5,gift,kes1b,ID,0.00,4.20,,,7.00
2001-09-09T02:46:40+01:00,9,refund,kes1c,ID,-0.05,4.15,,ID,
,,left out as not yet final: 2 posted so far,,,,,,,
,9,closing balance,,,,4.15,,,
`
	if got, err := write(atTheEnd, func(*page) {}); got != want || err != nil {
		t.Fatalf("%v, after\n%s", err, got)
	}
}

func TestAStatementClosesOnTheProvedBlockThoughTheFollowerIsAhead(t *testing.T) {
	const want = `,gift,kes1b,ID,0.00,4.20,,,7.00
,,left out as not yet final: 3 posted so far,,,,,,,
,8,closing balance,,,,4.20,,,
`
	if got, err := write(beforeTheEnd, func(*page) {}); !strings.HasSuffix(got, want) || err != nil {
		t.Fatalf("%v, after\n%s", err, got)
	}
}

func TestABalanceThatIsNotFinalOpensNoStatement(t *testing.T) {
	for _, complete := range []bool{false, true} {
		got, err := write(atTheEnd, func(p *page) {
			p.Lines = nil
			p.Period = &kestrelv1.StatementPeriod{OpeningHeight: 9, OpeningBalance: 415, ClosingHeight: 9, ClosingBalance: 415, Complete: complete}
		})
		if errors.Is(err, protocol.TooEarly) == complete || strings.Contains(got, "4.15") != complete {
			t.Errorf("with complete %v, it gives %v, after\n%s", complete, err, got)
		}
	}
}

func TestALyingFollowerGetsNoFormulaAndNoClosingBalanceWritten(t *testing.T) {
	for name, lie := range map[string]func(*page){
		"a formula for a party": func(p *page) { p.Lines[0].Counterparty = "=cmd()" },
		"one in an order":       func(p *page) { p.Lines[0].Order = "a,=cmd()" },
		"one for a kind":        func(p *page) { p.Lines[0].Kind = "=cmd()" },
		"one for a sale":        func(p *page) { p.Lines[2].RefundOf = "\r\n=cmd()" },
		"no period":             func(p *page) { p.Period = nil },
		"a line left out":       func(p *page) { p.Lines = p.Lines[1:] },
		"the last left out":     func(p *page) { p.Lines = p.Lines[:2] },
		"a line twice":          func(p *page) { p.Lines[1].Position = 1 },
		"a sale hidden whole": func(p *page) {
			p.Lines = nil
			p.Period.ClosingBalance = 100
		},
	} {
		for _, proof := range []proved{atTheEnd, beforeTheEnd} {
			if got, err := write(proof, lie); !errors.Is(err, protocol.BadProof) || strings.Contains(got, "=") || strings.Contains(got, "closing") {
				t.Errorf("with block %d proved, %s gives %v, after\n%s", proof.height, name, err, got)
			}
		}
	}
}

func TestTheOrderOfADepositBetweenTwoKeysIsOneThatNoPaymentTakes(t *testing.T) {
	order := protocol.NewOrder(5, 6)
	asBaseMoney := protocol.OrderName{Order: order, BaseMoney: true}.String()
	for counterparty, want := range map[string]int{"kes1a": 2, new(protocol.Key).String(): 1} { // the second is her own top-up
		got, err := write(atTheEnd, func(p *page) {
			p.Lines[0].Kind = "top-up"
			p.Lines[0].Counterparty = counterparty
			for _, line := range p.Lines {
				line.Order = order.String()
			}
		})
		if err != nil || strings.Count(got, asBaseMoney) != want || strings.Count(got, order.String()) != 3-want {
			t.Errorf("%v, after\n%s", err, got)
		}
	}
}
