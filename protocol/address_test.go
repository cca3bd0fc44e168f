package protocol_test

import (
	"errors"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// typos returns every text that differs from address by one byte changed, added or
// left out, or by two neighbours swapped.
func typos(address string) []string {
	var texts []string
	for i := range len(address) {
		before := address[:i]
		after := address[i+1:]
		for b := range 256 {
			wrong := string([]byte{byte(b)})
			texts = append(texts, before+wrong+after, before+address[i:i+1]+wrong+after)
		}
		texts = append(texts, before+after)
		if after != "" {
			texts = append(texts, before+after[:1]+address[i:i+1]+after[1:])
		}
	}
	return texts
}

func TestEveryTypoInAnAddressIsRefused(t *testing.T) {
	for _, signer := range []protocol.Signer{scenario.Alice, scenario.Bob} {
		address := signer.Key().String()
		for _, typo := range typos(address) {
			if typo == address {
				continue
			}
			key, err := protocol.ParseKey(typo)
			if err == nil {
				t.Fatalf("%q, a typo of %s, was read as %v", typo, address, key)
			}
			if !errors.Is(err, protocol.BadAddress) {
				t.Fatalf("%q gave %v", typo, err)
			}
		}
	}
}

func TestBadAddressesAreRefusedAndNeverRepeated(t *testing.T) {
	for _, bad := range badAddresses() {
		_, err := protocol.ParseKey(bad.Text)
		if !errors.Is(err, protocol.BadAddress) {
			t.Fatalf("%s: got %v", bad.Case, err)
		}
		if bad.Text != "" && strings.Contains(err.Error(), bad.Text) {
			t.Errorf("%s: the error repeats the text: %v", bad.Case, err)
		}
		err = new(protocol.Key).UnmarshalText([]byte(bad.Text))
		if !errors.Is(err, protocol.BadAddress) {
			t.Errorf("%s: UnmarshalText gave %v", bad.Case, err)
		}
	}
}

func TestEveryKeyComesBackFromItsText(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := protocol.Key(rapid.SliceOfN(rapid.Byte(), protocol.KeySize, protocol.KeySize).Draw(t, "key"))
		key[0] = rapid.ByteRange(0, 2).Draw(t, "scheme")
		for _, text := range []string{key.String(), strings.ToUpper(key.String())} {
			var got protocol.Key
			err := got.UnmarshalText([]byte(text))
			if err != nil || got != key {
				t.Fatalf("%s gave %s, %v", text, got.Hex(), err)
			}
		}
	})
}

func BenchmarkKeyText(b *testing.B) {
	key := scenario.Alice.Key()
	forms := []struct {
		name  string
		write func(protocol.Key) string
		read  func(string) (protocol.Key, error)
	}{
		{name: "address", write: protocol.Key.String, read: protocol.ParseKey},
		{name: "hex", write: protocol.Key.Hex, read: protocol.ParseKeyHex},
	}
	for _, form := range forms {
		b.Run("write "+form.name, func(b *testing.B) {
			for b.Loop() {
				form.write(key)
			}
		})
		b.Run("read "+form.name, func(b *testing.B) {
			text := form.write(key)
			for b.Loop() {
				must(form.read(text))
			}
		})
	}
}
