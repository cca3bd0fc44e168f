package legacy

import (
	"fmt"

	"github.com/kestrel-transit/kestrel/protocol"
)

// level says under which release's rules a part of a log was written, and so must be replayed. It only rises.
type level uint32

const (
	level1 level = 1 // a67a205
	level2 level = 2 // 8ffac259, which has orders and appointments
	level3 level = 3 // 27ebbd79, which differs in how long it keeps nonce gaps and withholds tries
)

func (m *Machine) raiseLevel(body []byte) error {
	to := level2
	if len(body) > 0 {
		to = level(body[0])
		if len(body) > 1 || to != level3 {
			return m.halt(fmt.Errorf("it names the level %x", body))
		}
	}
	from := m.level
	m.level = max(from, to)
	if from == level1 {
		m.moveToStorage()
	}
	return nil
}

// firstLevel has orders on a chain with an owner, whose genesis a program of level 1 cannot read.
// It can never be higher, since logs that begin at the genesis must replay as they ran.
func firstLevel(genesis *protocol.Genesis) level {
	if genesis.Mandate().Epoch > 0 {
		return level2
	}
	return level1
}
