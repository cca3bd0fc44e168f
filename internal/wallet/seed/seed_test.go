package seed_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/blinklabs-io/go-bip39/wordlists"

	"github.com/kestrel-transit/kestrel/internal/wallet/seed"
)

const words = "legal winner thank year wave sausage worth useful legal winner thank yellow"

func replaceWord(place int, word string) string {
	list := strings.Fields(words)
	list[place] = word
	return strings.Join(list, " ")
}

func TestNewSeedsDifferAndComeBackFromTheirWords(t *testing.T) {
	var seen []string
	for range 3 {
		made, err := seed.New()
		if err != nil {
			t.Fatal(err)
		}
		if len(strings.Fields(made.Words())) != 12 || slices.Contains(seen, made.Words()) {
			t.Fatalf("got %q after %q", made.Words(), seen)
		}
		seen = append(seen, made.Words())
		restored, err := seed.Parse(made.Words())
		if err != nil || restored.PrivateKey(5) != made.PrivateKey(5) {
			t.Fatalf("got %v, %v", restored, err)
		}
		if strings.Contains(fmt.Sprintf("%v %+v", made, made), made.Words()) {
			t.Error("printing a seed shows its words")
		}
	}
}

func TestAMisspeltWordIsNamedByItsPlace(t *testing.T) {
	for place, word := range strings.Fields(words) {
		typo := word + "qx"
		_, err := seed.Parse(replaceWord(place, typo))
		if !errors.Is(err, seed.BadWords) || !strings.Contains(err.Error(), fmt.Sprintf("word %d ", place+1)) {
			t.Fatalf("%s: got %v", typo, err)
		}
		if strings.Contains(err.Error(), word) {
			t.Errorf("the error gives a word away: %v", err)
		}
	}
}

// The last word holds 7 bits of the seed and all 4 of the checksum.
func TestTheChecksumRefusesFifteenWrongWordsInSixteen(t *testing.T) {
	accepted := 0
	for _, word := range wordlists.English {
		_, err := seed.Parse(replaceWord(11, word))
		if err == nil {
			accepted++
		} else if !errors.Is(err, seed.BadWords) {
			t.Fatalf("%s: got %v", word, err)
		}
	}
	if accepted != len(wordlists.English)/16 {
		t.Errorf("%d last words pass", accepted)
	}
}

func TestRead(t *testing.T) {
	page := func(data string) string {
		return `<!doctype html><script>const tag = '<script type="application/json" id="kestrel-backup">' + data</script>` +
			`<script type="application/json" id="kestrel-backup">` + data + `</script><p>Your backup</p>`
	}
	var numbered strings.Builder
	for place, word := range strings.Fields(words) {
		fmt.Fprintf(&numbered, "%d. %s,\r\n", place+1, strings.ToUpper(word))
	}
	for _, good := range []string{words, numbered.String(), page(`{"version":1,"words":"` + words + `","base":["a"]}`)} {
		got, err := seed.Read([]byte(good))
		if err != nil || got.Words() != words {
			t.Errorf("%q gave %v", good, err)
		}
	}
	for _, bad := range []string{
		"",
		"<p>" + words + "</p>",
		page(`{"version":2,"words":"` + words + `"}`),
		page(`{"version":1,"words":"` + replaceWord(4, "save") + `"}`),
		page(`{"version":1,"words":"` + words),
	} {
		_, err := seed.Read([]byte(bad))
		if !errors.Is(err, seed.BadWords) {
			t.Errorf("%q gave %v", bad, err)
		}
	}
}
