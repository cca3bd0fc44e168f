package protocol_test

import (
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

func distinctFares(count int) []protocol.Request {
	requests := slices.Repeat([]protocol.Request{fare()}, count)
	for i := range requests {
		requests[i].Signature[63] = byte(i)
	}
	return requests
}

func appendIDs(ids []protocol.Hash, requests []protocol.Request) []protocol.Hash {
	protocol.RequestIDs(testChain, len(requests), func(i int) *protocol.Request { return &requests[i] }, func(i int, id protocol.Hash) {
		ids = append(ids[:i], id)
	})
	return ids
}

func TestIDsThatAreHashedTogetherAreTheSame(t *testing.T) {
	requests := distinctFares(150)
	var want []protocol.Hash
	for count := range requests {
		if !slices.Equal(appendIDs(nil, requests[:count]), want) {
			t.Fatalf("not for %d requests", count)
		}
		want = append(want, requests[count].ID(testChain))
	}
}

func BenchmarkAHundredIDs(b *testing.B) {
	requests := distinctFares(100)
	ids := make([]protocol.Hash, len(requests))
	b.Run("together", func(b *testing.B) {
		for b.Loop() {
			appendIDs(ids, requests)
		}
	})
	b.Run("singly", func(b *testing.B) {
		for b.Loop() {
			for i := range requests {
				ids[i] = requests[i].ID(testChain)
			}
		}
	})
}
