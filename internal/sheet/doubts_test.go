package sheet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestARowThatAPersonReadsOtherwiseIsRefusedByItsLine(t *testing.T) {
	for saved, cause := range map[string]string{
		"account,amount,note\nalice,20\nbob,12,75\n":                        `line 3: malformed: "12,75" could be`,
		"account,amount,note\nalice,1,234\n":                                `line 2: malformed: "1,234" could be`,
		"account,amount,note\nalice,$1,234.50\n":                            `line 2: malformed: "$1,234.50" could be`,
		"account,amount,note\nalice,12,75 €\n":                              `line 2: malformed: "12,75 €" could be`,
		"account,amount,note\nalice,12,50/month\n":                          `line 2: malformed: "12,50/month" could be`,
		"account,amount,note\nalice,1,500/-\n":                              `line 2: malformed: "1,500/-" could be`,
		"account,amount,note\nalice,1,500.-\n":                              `line 2: malformed: "1,500.-" could be`,
		"account,amount,note\nalice,12,50: lunch\n":                         `line 2: malformed: "12,50: lunch" could be`,
		"account,amount,note\nalice,12,50-13\n":                             `line 2: malformed: "12,50-13" could be`,
		"account,amount,note\nalice,12,50/2 weeks\n":                        `line 2: malformed: "12,50/2 weeks" could be`,
		"account,amount,note,by\nalice,12,75,lunch\n":                       `line 2: malformed: "12,75" could be`,
		"account,amount,note\nbob,2,\"\ncarol,3,bonus\ndave,4,\"\n":         "line 2: malformed: a \"",
		"account,amount,note\nbob,2,\"\ncraol,3,\"\n":                       "line 2: malformed: a \"",
		"note;account;amount\n\";bob;2\n\";carol;3\n":                       "line 2: malformed: a \"",
		"account,amount,note\nbob,2,\"pipe\ncarol,3,pipe of 5\"\n":          "line 2: malformed: a \"",
		"account,team,month,amount,days\nbob,\",\",2.00,5\n":                "line 2: malformed: a \"",
		"account,hours,amount,note\nbob,7,5,120.00\ncarol,8,128.00\n":       "line 2",
		"account,for,amount,note\nbob,bills 3, 4,20.00\ncarol,x,8.00\n":     `line 2: malformed: the amount could be "4"`,
		"account,for,amount,note\nbob,bills at, 4.50,20.00\ncarol,x,8.00\n": "line 2: more than one",
		"account,date,amount,note\nbob,Jan 5, 2027,20.00\n":                 `line 2: malformed: the amount could be "2027"`,
		"account,hours,amount,note\nbob,7,5,90.00\n":                        `line 2: malformed: the amount could be "5"`,
		"account,name,hours,amount,note\nbob,Smith, J,7,90.00\n":            `line 2: malformed: the amount could be "7"`,
		"account,amount,note\nbob,12,\u00a075\n":                            `line 2: malformed: "12,75" could be`,
		"account,amount,note\nbob,1.00,\"a\ncarol;2.00;b\"\n":               "line 2: malformed: a \"",
		"account,name,amount,days\nbob,20.00,7\n":                           "line 2: more than one",
	} {
		if got, err := read(saved); !errors.Is(err, protocol.Malformed) || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %q and %v, and not %q", saved, got, err, cause)
		}
	}
}

func TestNumbersBesideAnAmountAreNoCauseForDoubt(t *testing.T) {
	for _, saved := range []string{
		"account,amount,days\nbob,20.00,7\n",
		"account,amount,days\nbob,\"20\",7\n",
		"account;amount;days\nbob;20;7\n",
		"account,amount,on\nbob,20,1/5/2027\n",
		"account,amount,on\nbob,20,2027-01-05\n",
		"account,amount,on\nbob,20,05.01.27 9:30\n",
		"account,amount,on\nbob,20,5-Jan-27\n",
		"account,amount,at\nbob,20,9:30\n",
		"account,amount,number\nbob,20,48213\n",
		"account,hours,amount,tax\nbob,7,20.00,1.50\n",
		"account,name,amount,tax\nbob,Bob,20,1.50\n",
		"days,account,amount,note\n7,bob,20\n",
		"account,amount,street\nbob,20,\"Flat 1, High St\nLeeds, LS1\"\n",
	} {
		if got, err := read(saved); err != nil || got != "bob 20.00" {
			t.Errorf("%q gives %q, %v", saved, got, err)
		}
	}
}

func TestOnlyAnAmountCanBeSplitByAComma(t *testing.T) {
	var got []string
	err := Read(strings.NewReader("name,platform,address,note\n12,3,bob,east\n"), []Column{{Name: "name"}, {Name: "address"}}, func(_ int, cells []string) error {
		got = cells
		return nil
	})
	if err != nil || !slices.Equal(got, []string{"12", "bob"}) {
		t.Errorf("read %q, %v", got, err)
	}
}

// randomTable returns a header and rows as a person sees them, and what that person would pay.
func randomTable(random *rand.Rand) (table [][]string, meant string) {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	names := []string{"account", "amount", "note", "team", "by"}[:2+random.IntN(4)]
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	table = append(table, names)
	var dues []string
	for range 1 + random.IntN(5) {
		account := pick("alice", "bob", "carol")
		written, amount, _ := strings.Cut(pick("20=20.00", "2.75=2.75", "12,75=12.75", "3,5=3.50", "$1,234.50=1234.50",
			"1.234,50=1234.50", "1 234,50=1234.50", "1,234,567.00=1234567.00", "$7=7.00"), "=")
		dues = append(dues, account+" "+amount)
		row := make([]string, len(names))
		for i := range row {
			row[i] = pick("", "", "March", `"`, `"`, "Smith, J", `a 5" pipe`, "a; b", "1/5/2027")
		}
		row[slices.Index(names, "account")] = account
		row[slices.Index(names, "amount")] = written
		table = append(table, row)
	}
	return table, strings.Join(dues, ", ")
}

func TestHoweverATableIsTypedOrSavedItIsReadRightOrRefused(t *testing.T) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		table, meant := randomTable(random)
		separator := string(separators[random.IntN(len(separators))])

		var saved strings.Builder
		spreadsheet := csv.NewWriter(&saved)
		spreadsheet.Comma = rune(separator[0])
		spreadsheet.UseCRLF = random.IntN(2) == 0
		if err := spreadsheet.WriteAll(table); err != nil {
			t.Fatal(err)
		}
		if got, err := read(saved.String()); err != nil || got != meant {
			t.Fatalf("seed %d: saved as %q, it gives %q, %v", seed, &saved, got, err)
		}

		var typed strings.Builder
		for _, row := range table {
			if random.IntN(3) > 0 {
				row = row[:filled(row)]
			}
			fmt.Fprintln(&typed, strings.Join(row, separator))
		}
		got, err := read(typed.String())
		if err == nil && got != meant || err != nil && !strings.Contains(err.Error(), "line ") {
			t.Fatalf("seed %d: typed as %q, it gives %q, %v", seed, &typed, got, err)
		}
	}
}
