package sheet

import (
	"testing"

	"github.com/kestrel-transit/kestrel/lab/knownbug"
)

func TestAWrappedHeadingOrAPlainTitleIsRead(t *testing.T) {
	knownbug.Open(t, "W11")
	for _, saved := range []string{
		"account,amount,\"Staff\nnumber\"\r\nbob,1.00,7\r\n",
		"Metro,\r\naccount,amount\r\nbob,1.00\r\n",
	} {
		if got, err := read(saved); err != nil || got != "bob 1.00" {
			t.Errorf("%q gives %q, %v", saved, got, err)
		}
	}
}
