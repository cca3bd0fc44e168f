package main

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestTheOfficeTakesWhatPeopleTypeAndPaste(t *testing.T) {
	payee := devkeys.Fees().Key()
	for text, want := range map[string]protocol.Amount{"2.75": 2_75, " $2.75": 2_75, "2,75": 2_75, ".75": 0, "1,234": 0, "all": 0, "0": 0} {
		flags := new(app).officeCommand().Flags()
		err := flags.Parse([]string{"--payee", " " + payee.String() + "\n", "--fare", text})
		fare := *flags.Lookup("fare").Value.(*parsedFlag[protocol.Amount]).value
		paid := *flags.Lookup("payee").Value.(*parsedFlag[protocol.Key]).value
		if fare != want || paid != payee || (err != nil) != (want == 0) {
			t.Errorf("%q gives %v to %v, and %v", text, fare, paid, err)
		}
	}
}

// G11.
func TestADayOfTapsEndsAtMidnightWhereClocksChangeThen(t *testing.T) {
	zone, err := time.LoadLocation("America/Santiago")
	if err != nil {
		t.Fatal(err)
	}
	if query, err := tapsQuery("2024-09-08", zone); err != nil || query != "?before=2024-09-09T03%3A00%3A00Z&from=2024-09-08T04%3A00%3A00Z" {
		t.Errorf("it asks for %s, and %v", query, err)
	}
}
