package rpc

import (
	"testing"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

func TestAPieceThatDoesNotFitIsRefusedAndNothingIsKept(t *testing.T) {
	piece := func(hash string, offset, size uint64, data string) *kestrelv1.GetBlockResponse {
		return &kestrelv1.GetBlockResponse{Header: &kestrelv1.Header{Hash: hash}, Offset: offset, Size: size, Block: []byte(data)}
	}
	for name, second := range map[string]*kestrelv1.GetBlockResponse{
		"of another block": piece("b", 2, 4, "cd"),
		"after a gap":      piece("a", 3, 4, "d"),
		"empty":            piece("a", 2, 4, ""),
		"too long":         piece("a", 2, 5, "cde"),
		"of a huge block":  piece("b", 0, 1<<62, "a"),
	} {
		var joiner BlockJoiner
		if _, complete, err := joiner.Add(piece("a", 0, 4, "ab")); complete || err != nil || joiner.Partial().GetOffset() != 2 {
			t.Fatalf("the first piece gave %v, %v", complete, err)
		}
		if _, complete, err := joiner.Add(second); complete || err == nil || joiner.Partial() != nil {
			t.Errorf("a piece that is %s gave %v, %v", name, complete, err)
		}
	}
}
