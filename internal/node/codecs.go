package node

import (
	"bytes"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// An empty field is two bytes on the wire and dozens once decoded. So a request may have
// only freeFields fields, and one more for every bytesPerField of its size. Any honest one
// does, and none takes much more than twice its size to decode.
const (
	freeFields    = 33 << 10
	bytesPerField = 64
)

// tooManyFields is in the text of the error, which is all of it that Connect passes on.
const tooManyFields = "too many fields"

func checkFields(count int, encoded []byte) error {
	if limit := freeFields + len(encoded)/bytesPerField; count > limit {
		return fmt.Errorf("%s: a message of this size has at most %d", tooManyFields, limit)
	}
	return nil
}

// binaryCodec is Connect's own, but counts a message's fields before it decodes them.
// Messages that the public may send have no lists below the top level.
type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (c binaryCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

func (binaryCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

// shallowMessage is too short to be nested deeply.
const shallowMessage = 256

// Unmarshal decodes all but short messages on a stack of their own. Each byte can begin a group
// within the last, and 10 KB of them leave a megabyte of stack with a call that may then wait.
func (binaryCodec) Unmarshal(encoded []byte, message any) error {
	if len(encoded) <= shallowMessage {
		return decodeBinary(encoded, message)
	}
	decoded := make(chan error, 1)
	go func() { decoded <- decodeBinary(encoded, message) }()
	return <-decoded
}

func decodeBinary(encoded []byte, message any) error {
	if len(encoded) > freeFields {
		fields := 0
		for rest := encoded; len(rest) > 0; fields++ {
			_, _, size := protowire.ConsumeField(rest)
			if size < 0 {
				return protowire.ParseError(size)
			}
			rest = rest[size:]
		}
		if err := checkFields(fields, encoded); err != nil {
			return err
		}
	}
	// An unknown field would be kept with the message, which may outlast the count of its bytes.
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, message.(proto.Message))
}

// jsonCodec is binaryCodec for JSON.
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (jsonCodec) Unmarshal(encoded []byte, message any) error {
	if len(encoded) == 0 {
		return errors.New("an empty body is not a JSON object")
	}
	if err := checkFields(bytes.Count(encoded, []byte(",")), encoded); err != nil {
		return err
	}
	// A newer client may know fields that this node does not. But a tap is understood whole or refused:
	// with a misspelt purpose discarded it would be a collect, which is confirmed for any copy of a fare (P11).
	_, isTap := message.(interface{ GetPurpose() kestrelv1.Purpose })
	err := protojson.UnmarshalOptions{DiscardUnknown: !isTap}.Unmarshal(encoded, message.(proto.Message))
	if err != nil {
		return errors.New(rpc.Shorten(err.Error())) // it quotes the bad value, however long
	}
	return nil
}
