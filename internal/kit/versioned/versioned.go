// Package versioned encodes and decodes the protobuf messages of a node's private formats:
// replicated commands, and the heads of snapshots.
//
// Protobuf skips a field that it does not know, which suits an API. A replica that did so would
// quietly come to differ from those that know the field. Here that is an error.
package versioned

import (
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Marshal encodes a message that has no string or required field, which are all that could make
// it fail. The bytes are not canonical, so no replicated result may depend on them.
func Marshal(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message)
	return encoded
}

// Unmarshal decodes a message, and fails on any field that this release does not know.
// A message that has a field named version must have the given one.
func Unmarshal(encoded []byte, message proto.Message, version uint32) error {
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

// hasUnknownFields looks at every depth.
func hasUnknownFields(message protoreflect.Message) bool {
	found := len(message.GetUnknown()) > 0
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.IsMap():
			found = true // no private format has one, so nothing here looks inside it
		case field.Message() == nil:
		case field.IsList():
			list := value.List()
			for i := range list.Len() {
				found = found || hasUnknownFields(list.Get(i).Message())
			}
		default:
			found = found || hasUnknownFields(value.Message())
		}
		return !found
	})
	return found
}
