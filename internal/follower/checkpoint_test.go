package follower

import (
	"crypto/sha256"
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/internal/follower/followerpb"
	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
)

// Damage would make the follower delete a newer release's files.
func TestACheckpointOfAnUnknownVersionIsRefusedAndIsNotDamage(t *testing.T) {
	head := must(proto.Marshal(&followerpb.CheckpointHead{Version: imageVersion + 1}))
	body := codec.Encode(func(w *codec.Writer) { w.Bytes(head) })
	sum := sha256.Sum256(body)
	_, err := DecodeCheckpoint(append(body, sum[:]...), nil)
	if !errors.Is(err, ErrVersion) || errors.Is(err, history.ErrDamaged) {
		t.Fatalf("reading it says %v", err)
	}
}
