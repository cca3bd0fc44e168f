package sheet

import (
	"testing"
)

func TestAWrappedHeadingOrAPlainTitleIsRead(t *testing.T) {
	for _, saved := range []string{
		"account,amount,\"Staff\nnumber\"\r\nbob,1.00,7\r\n",
		"The 5\" pipes\n\"Staff\nnumber\",account,\"Cost\n\ncentre\",amount\n7,bob,x,1.00\n",
		"account;\"amount\n\"\nbob;1\n",
		"Kiosk\nPrepared by,Alice\naccount,amount\nbob,1.00\n",
		"Metro,\r\naccount,amount\r\nbob,1.00\r\n",
	} {
		if got, err := read(saved); err != nil || got != "bob 1.00" {
			t.Errorf("%q gives %q, %v", saved, got, err)
		}
	}
}
