package node

import (
	"testing"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// A purpose that was dropped would make the tap a collect, which is confirmed for any copy of a fare (P11).
func TestAMisspeltAdmitIsNoCollect(t *testing.T) {
	var codec jsonCodec
	for _, text := range []string{`{"purpose": "ADMIT"}`, `{"purpose": "purpose_admit"}`, `{"Purpose": "PURPOSE_ADMIT"}`} {
		for _, tap := range []any{new(kestrelv1.PayRequest), new(kestrelv1.TapRequest)} {
			err := codec.Unmarshal([]byte(text), tap)
			if err == nil {
				t.Errorf("%s passed as a %T", text, tap)
			}
		}
	}

	var admit kestrelv1.PayRequest
	err := codec.Unmarshal([]byte(`{"purpose": "PURPOSE_ADMIT"}`), &admit)
	if err != nil || admit.Purpose != kestrelv1.Purpose_PURPOSE_ADMIT {
		t.Errorf("an admit was read as %v: %v", admit.Purpose, err)
	}
	err = codec.Unmarshal([]byte(`{"newer": 1}`), new(kestrelv1.GetTermsRequest))
	if err != nil {
		t.Errorf("a question from a newer client was refused: %v", err)
	}
}
