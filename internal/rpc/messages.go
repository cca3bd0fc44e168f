package rpc

import (
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Header describes a block header for a message.
func Header(h *protocol.Header) *kestrelv1.Header {
	return &kestrelv1.Header{
		Encoded: h.Append(nil), Height: uint64(h.Height), Hash: h.Hash().String(), Parent: h.Parent.String(),
		Locked: uint64(h.Locked), Claimed: uint64(h.Claimed),
		QueueLength: uint64(h.Queue.Length), QueueProcessed: uint64(h.Inbox.Processed),
		FinalHeight: uint64(h.Settled.Height), StateRoot: h.Settled.StateRoot.String(), BurnRoot: h.Settled.BurnRoot.String(),
	}
}

// ParseHeader reverses Header.
func ParseHeader(h *kestrelv1.Header) (protocol.Header, error) {
	return protocol.DecodeHeader(h.GetEncoded())
}

// Proof describes a Merkle proof for a message.
func Proof(p protocol.Proof) *kestrelv1.Proof {
	proof := &kestrelv1.Proof{Index: p.Index, Size: p.Size}
	for _, hash := range p.Path {
		proof.Path = append(proof.Path, hash.String())
	}
	return proof
}

// ParseProof reverses Proof.
func ParseProof(p *kestrelv1.Proof) (protocol.Proof, error) {
	path, err := ParseEach(p.GetPath(), protocol.ParseHash)
	return protocol.Proof{Index: p.GetIndex(), Size: p.GetSize(), Path: path}, err
}

// ParseKey reads a key field of the API. People give an address. Programs may give
// hexadecimal, which is far cheaper for a node that is asked about thousands of keys at once.
func ParseKey(text string) (protocol.Key, error) {
	if len(text) == 2*protocol.KeySize {
		key, err := protocol.ParseKeyHex(text)
		if err == nil {
			return key, nil
		}
	}
	return protocol.ParseKey(text)
}

// ParseEach parses a list of keys or hashes, and stops at the first bad one.
func ParseEach[T any](texts []string, parse func(string) (T, error)) ([]T, error) {
	values := make([]T, len(texts))
	for i, text := range texts {
		var err error
		values[i], err = parse(text)
		if err != nil {
			return nil, err
		}
	}
	return values, nil
}
