package wallet

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

// N1366. The TypeScript client passes the same cases.
func TestARefusedPutBackIsAVerdictOnlyIfNothingCanUndoIt(t *testing.T) {
	text, err := os.ReadFile("testdata/putback.json")
	if err != nil {
		t.Fatal(err)
	}
	var cases []struct {
		Name       string
		Code       protocol.Code
		Since, Tip protocol.Height
		Want       putBackVerdict
	}
	if err := json.Unmarshal(text, &cases); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		if got := judgePutBack(c.Code, c.Since, c.Tip); got != c.Want {
			t.Errorf("%s: got %s, want %s", c.Name, got, c.Want)
		}
	}
}
