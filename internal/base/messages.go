package base

import (
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kestrel-transit/kestrel/protocol"
)

// marshal encodes a message of package basepb. Nothing hashes or compares the result.
func marshal(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message) // only a string or a required field can fail, and basepb has neither
	return encoded
}

// unmarshal decodes a message of package basepb. Protobuf would skip a field that this release
// does not know, and this replica would then quietly differ from those that do, so that is an error.
// A message that has a version must have the given one.
func unmarshal(encoded []byte, message proto.Message, version uint32) error {
	name := message.ProtoReflect().Descriptor().Name()
	err := proto.Unmarshal(encoded, message)
	if err != nil {
		return fmt.Errorf("decoding a %s: %w", name, err)
	}
	versioned, hasVersion := message.(interface{ GetVersion() uint32 })
	if hasVersion && versioned.GetVersion() != version {
		return fmt.Errorf("a %s has version %d, and this release knows only version %d", name, versioned.GetVersion(), version)
	}
	if hasUnknownFields(message.ProtoReflect()) {
		return fmt.Errorf("a %s has a field that this release does not know", name)
	}
	return nil
}

// hasUnknownFields looks at every depth. It does not look inside maps, since basepb has none.
func hasUnknownFields(message protoreflect.Message) bool {
	found := len(message.GetUnknown()) > 0
	for field, value := range message.Range {
		if field.Message() == nil {
			continue
		}
		if !field.IsList() {
			found = found || hasUnknownFields(value.Message())
			continue
		}
		list := value.List()
		for i := range list.Len() {
			found = found || hasUnknownFields(list.Get(i).Message())
		}
	}
	return found
}

func decodeHash(encoded []byte) (protocol.Hash, error) {
	if len(encoded) != len(protocol.Hash{}) {
		return protocol.Hash{}, fmt.Errorf("a hash has %d bytes", len(encoded))
	}
	return protocol.Hash(encoded), nil
}
