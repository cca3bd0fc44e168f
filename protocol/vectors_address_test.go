package protocol_test

import (
	"encoding/hex"
	"strings"

	"github.com/btcsuite/btcd/btcutil/bech32"

	"github.com/kestrel-transit/kestrel/internal/wallet/seed"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// badAddress is a text that a person might give for alice's address.
type badAddress struct {
	Case string `json:"case"`
	Text string `json:"text"`
}

func badAddresses() []badAddress {
	key := scenario.Alice.Key()
	address := key.String()
	groupsOf := func(data []byte) []byte { return must(bech32.ConvertBits(data, 8, 5, true)) }
	padded := groupsOf(key[1:])
	padded[len(padded)-1] |= 1
	return []badAddress{
		{Case: "empty", Text: ""},
		{Case: "hexadecimal", Text: key.Hex()},
		{Case: "one character changed", Text: address[:10] + "q" + address[11:]},
		{Case: "two characters swapped", Text: address[:10] + address[11:12] + address[10:11] + address[12:]},
		{Case: "one character missing", Text: address[:10] + address[11:]},
		{Case: "one character too many", Text: address + "q"},
		{Case: "not in the alphabet", Text: address[:10] + "b" + address[11:]},
		{Case: "mixed case", Text: "KES" + address[3:]},
		{Case: "a bech32 checksum, not bech32m", Text: must(bech32.Encode("kes", groupsOf(key[1:])))},
		{Case: "another prefix", Text: must(bech32.EncodeM("ket", groupsOf(key[1:])))},
		{Case: "a longer prefix", Text: must(bech32.EncodeM("kes1", groupsOf(key[1:])[1:]))},
		{Case: "31 bytes", Text: must(bech32.EncodeM("kes", groupsOf(key[2:])))},
		{Case: "33 bytes", Text: must(bech32.EncodeM("kes", groupsOf(key[:])))},
		{Case: "padding that is not zero", Text: must(bech32.EncodeM("kes", padded))},
	}
}

func addressVectors() object {
	var valid []object
	for _, name := range names {
		key := scenario.Signer(name).Key()
		valid = append(valid, object{"key": key.Hex(), "address": key.String()})
	}
	return object{"valid": valid, "invalid": badAddresses()}
}

// seedVectors use words from BIP-39's own test vectors.
func seedVectors() object {
	const twelve = "legal winner thank year wave sausage worth useful legal winner thank yellow"
	var valid []object
	for _, words := range []string{
		twelve,
		strings.Repeat("abandon ", 11) + "about",
		strings.Repeat("zoo ", 23) + "vote",
		" " + strings.ToUpper(strings.ReplaceAll(twelve, " ", " \n")) + "\n",
	} {
		parsed := must(seed.Parse(words))
		var phones []object
		for _, phone := range []seed.Phone{0, 1, 10} {
			private := parsed.PrivateKey(phone)
			key := parsed.Signer(phone).Key()
			phones = append(phones, object{"phone": phone, "private_key": hex.EncodeToString(private[:]), "key": key.Hex(), "address": key.String()})
		}
		valid = append(valid, object{"words": words, "phones": phones})
	}
	var invalid []object
	for _, words := range []string{
		"",
		strings.Replace(twelve, "sausage", "sausages", 1),
		strings.Replace(twelve, "wave", "save", 1),
		strings.Replace(twelve, "year wave", "wave year", 1),
		strings.TrimSuffix(twelve, " yellow"),
		strings.Repeat("abandon ", 17) + "agent", // good BIP-39, but of 18 words
	} {
		_, err := seed.Parse(words)
		invalid = append(invalid, object{"words": words, "result": protocol.CodeOf(err)})
	}
	return object{"valid": valid, "invalid": invalid}
}
