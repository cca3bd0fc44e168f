package machine

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestRecordsAreFoundUntilFinalHoweverFarApartTheyAre(t *testing.T) {
	const count = 20 * firstGenerationSize
	idOf := func(i int) protocol.Hash { return sha256.Sum256(binary.AppendUvarint(nil, uint64(i))) }
	recordOf := func(i int) record {
		return record{position: protocol.Position(i/1000)<<31 + protocol.Position(i), attempt: protocol.EncryptedAttempt(i), guaranteed: i%3 == 0}
	}
	var r records
	r.clear(0)
	for i := range count {
		want := recordOf(i)
		op := protocol.Op{Attempt: want.attempt}
		if want.guaranteed {
			op.Mode = protocol.Covered
		}
		r.add(idOf(i), &op, &rollup.Receipt{Position: want.position})
	}
	for _, final := range []int{0, 1, firstGenerationSize, 2500, count} {
		r.forgetBelow(recordOf(final).position)
		for i := range count + 1 {
			if got, found := r.find(idOf(i)); found != (final <= i && i < count) || found && got != recordOf(i) {
				t.Fatalf("with %d final, record %d is %+v, and is found: %v", final, i, got, found)
			}
		}
	}
	if len(r.generations) > 0 {
		t.Error("final records are kept")
	}
}
