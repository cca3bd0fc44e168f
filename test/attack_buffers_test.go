package test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// awaitFrame reads until a frame of that kind has come on a stream.
func (c *rawHTTP2) awaitFrame(kind byte, stream uint32) error {
	for {
		got, _, on, _, err := c.read()
		if err != nil || got == kind && on == stream {
			return err
		}
	}
}

// P10. Connect gives any call a buffer that the last one may have grown to 8 MiB, and groups within
// groups grow a call's stack. A call that waits for its caller must have neither.
func TestACallThatWaitsHoldsNoMoreThanIsCounted(t *testing.T) {
	const calls, mostMiB = 12, 24
	const submit, binaryType = kestrelv1.BaseServiceSubmitProcedure, "application/proto"
	w := productionWorld(t, devnet.Config{Base: 1}, time.Second, 0, deploy.Base)
	address := w.net.File().BaseAPIs()[0]
	dial := func() *rawHTTP2 {
		conn, err := w.rawHTTP2(1, deploy.Base, address)
		w.must(err)
		conn.frame(frameSettings, 0, 0, []byte{0, 4, 0, 0, 0, 0}) // no room for an answer
		return conn
	}
	unknownField := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 4<<20))

	before := w.liveMiB(deploy.Base, address)
	for range calls {
		conn := dial()
		call := conn.post(submit, binaryType)
		w.must(conn.upload(call, append(bytes.Repeat([]byte{0x0a, 1, 0}, 300), unknownField...))) // 300 refusals
		w.must(conn.awaitFrame(frameHeaders, call))
	}
	if grown := w.liveMiB(deploy.Base, address) - before; grown > mostMiB {
		t.Errorf("%d small answers that are not read hold %.0f MiB", calls, grown)
	}

	before = w.liveMiB(deploy.Base, address)
	for range calls {
		conn := dial()
		call := conn.post(submit, binaryType)
		w.must(conn.upload(call, unknownField))
		w.must(conn.awaitFrame(frameHeaders, call))
		for range 8 {
			conn.post(submit, binaryType)
		}
		w.must(conn.flush())
	}
	if grown := w.liveMiB(deploy.Base, address) - before; grown > mostMiB {
		t.Errorf("%d calls that have sent nothing hold %.0f MiB", 8*calls, grown)
	}

	const nested, stacks = 300, "go_memstats_stack_inuse_bytes"
	before = w.readMetric(address, stacks)
	for range nested / 50 {
		conn := dial()
		for range 50 {
			call := conn.post(submit, binaryType)
			conn.frame(frameData, flagEndStream, call, bytes.Repeat([]byte{0x7b}, 10_000)) // each begins a group
			w.must(conn.flush())
			w.must(conn.awaitFrame(frameHeaders, call))
		}
	}
	if grown := (w.readMetric(address, stacks) - before) / (1 << 20); grown > 2*mostMiB {
		t.Errorf("%d refusals that are not read hold %.0f MiB of stack", nested, grown)
	}
}

// P10. One header field can announce thousands of trailers, and net/http keeps a map of them with the stream,
// 400 KB in all. With a field that HTTP/2 forbids it answers by itself, so that no handler can end the call.
func TestAnnouncedTrailersAreCounted(t *testing.T) {
	const conns, streams = 32, 128 // which would hold 1.6 GB, where docs/bounds.md has 1.3 for all streams
	w := productionWorld(t, devnet.Config{Base: 1}, time.Second, 0, deploy.Base)
	address := w.net.File().BaseAPIs()[0]
	var names []byte
	for name := uint64(0); len(names) < 15_500; name++ {
		names = append(strconv.AppendUint(names, name, 36), ',')
	}
	block := []byte("\x83\x87\x84\x00\x02te\x01x\x00\x07trailer\x7f") // POST, https, /
	block = append(binary.AppendUvarint(block, uint64(len(names)-0x7f)), names...)

	cutOff := 0
	for range conns {
		conn, err := w.rawHTTP2(1, deploy.Base, address)
		w.must(err)
		conn.frame(frameSettings, 0, 0, []byte{0, 4, 0, 0, 0, 0}) // no room for an answer
		for stream := range uint32(streams) {
			conn.frame(frameHeaders, flagEndHeaders, 1+2*stream, block)
		}
		conn.frame(framePing, 0, 0, make([]byte, 8))
		if conn.flush() != nil || conn.awaitFrame(framePing, 0) != nil {
			cutOff++
			break
		}
	}
	if cutOff == 0 {
		t.Errorf("one address keeps %d streams, and the node's live heap is %.0f MiB", conns*streams, w.liveMiB(deploy.Base, address))
	}
}

// P10. The same at a follower, where a call may be given a buffer that the last one grew to 512 KiB.
func TestACallThatWaitsAtAFollowerHoldsNoMoreThanIsCounted(t *testing.T) {
	const calls, mostMiB = 120, 32
	const binaryType = "application/proto"
	w := productionWorld(t, devnet.Config{Base: 1, Followers: 1}, time.Second, 0, deploy.Base, deploy.Follower)
	address := w.net.File().Followers[0]
	unknownField := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 500<<10))
	question, err := proto.Marshal(&kestrelv1.GetStatusRequest{Ids: slices.Repeat([]string{protocol.Hash{1}.String()}, 100), NoWait: true})
	w.must(err)
	for _, finished := range []bool{false, true} {
		before := w.liveMiB(deploy.Follower, address)
		for range calls {
			conn, err := w.rawHTTP2(1, deploy.Follower, address)
			w.must(err)
			conn.frame(frameSettings, 0, 0, []byte{0, 4, 0, 0, 0, 0}) // no room for an answer
			request := unknownField
			if finished {
				request = append(slices.Clone(question), unknownField...)
			}
			call := conn.post(kestrelv1.FollowerServiceGetStatusProcedure, binaryType)
			w.must(conn.upload(call, request))
			w.must(conn.awaitFrame(frameHeaders, call))
			if !finished {
				for range 4 {
					conn.post(kestrelv1.FollowerServiceGetStatusProcedure, binaryType)
				}
				w.must(conn.flush())
			}
		}
		if grown := w.liveMiB(deploy.Follower, address) - before; grown > mostMiB {
			t.Errorf("calls that wait hold %.0f MiB (their requests were finished: %v)", grown, finished)
		}
	}
}
