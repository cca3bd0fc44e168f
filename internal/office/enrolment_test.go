package office

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

// G8.
func TestAListOfGatesIsReadAsItWasSaved(t *testing.T) {
	path := filepath.Join(t.TempDir(), GatesFileName)
	enrolment := must(OpenEnrolment(path, slog.New(slog.DiscardHandler)))
	key := gateKey(0).Key()
	for _, form := range [][2]string{
		{"gate,address\neast,", "\n"}, {"# ours\n\"Gate's name\"; Address\r\neast;", ""}, {",address\neast,", ""},
		{"#2027 list\neast,", ",Central\n"}, {"name,address\r\n,\r\neast,", "\r\n"}, {"east;", "\n \n"}, {"name,address,station\neast,", ",Central\n"},
	} {
		must(0, os.WriteFile(path, []byte(form[0]+key.String()+form[1]), 0o644))
		if enrolment.Gates()[key] != "east" {
			t.Errorf("%q is not read", form)
		}
		must(0, os.Remove(path))
		if len(enrolment.Gates()) > 0 {
			t.Error("a deleted list still counts")
		}
	}
	must(0, os.WriteFile(path, []byte("#2,"+key.String()), 0o644))
	if _, err := OpenEnrolment(path, enrolment.log); err == nil {
		t.Error("the gate #2 is passed over in silence")
	}
}

// G8.
func TestAListOfGatesThatCannotBeReadIsAFaultUntilItCan(t *testing.T) {
	path := filepath.Join(t.TempDir(), GatesFileName)
	enrolment := must(OpenEnrolment(path, slog.New(slog.DiscardHandler)))
	must(0, os.Mkdir(path, 0o755))
	enrolment.Gates()
	if enrolment.Fault() == "" {
		t.Error("the second read that fails is no fault")
	}
	must(0, os.Remove(path))
	must(0, os.WriteFile(path, []byte("east,"+gateKey(0).Key().String()), 0o644))
	if enrolment.Fault() != "" || len(enrolment.Gates()) != 1 {
		t.Error("it is not read again")
	}
}
