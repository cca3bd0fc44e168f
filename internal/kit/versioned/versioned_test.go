package versioned

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/typepb"
)

func TestAnUnknownFieldIsRefusedAtAnyDepth(t *testing.T) {
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	places := map[string]func(*typepb.Type) proto.Message{
		"at the top":             func(m *typepb.Type) proto.Message { return m },
		"in a list":              func(m *typepb.Type) proto.Message { return m.Fields[1] },
		"in a list, in a member": func(m *typepb.Type) proto.Message { return m.Fields[1].Options[0] },
	}
	for name, place := range places {
		message := &typepb.Type{Fields: []*typepb.Field{{Number: 1}, {Number: 2, Options: []*typepb.Option{{}}}}}
		decoded := new(typepb.Type)
		err := Unmarshal(Marshal(message), decoded, 1)
		if err != nil || !proto.Equal(decoded, message) {
			t.Fatalf("a known message came back as %v, with error %v", decoded, err)
		}
		place(message).ProtoReflect().SetUnknown(unknown)
		if Unmarshal(Marshal(message), decoded, 1) == nil {
			t.Errorf("an unknown field %s was skipped", name)
		}
	}
}
