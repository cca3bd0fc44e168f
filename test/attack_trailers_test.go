package test

import (
	"encoding/binary"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// upload sends a whole body as flow control allows, and then reads no answer.
func (c *rawHTTP2) upload(stream uint32, body []byte) error {
	const piece = 16 << 10
	window := 65535
	streamWindow := 65535
	for len(body) > 0 {
		if size := min(len(body), piece, window, streamWindow); size > 0 {
			c.frame(frameData, 0, stream, body[:size])
			body = body[size:]
			window -= size
			streamWindow -= size
			continue
		}
		if err := c.flush(); err != nil {
			return err
		}
		kind, flags, on, payload, err := c.read()
		switch {
		case err != nil:
			return err
		case kind == frameWindow && on == 0:
			window += int(binary.BigEndian.Uint32(payload))
		case kind == frameWindow:
			streamWindow += int(binary.BigEndian.Uint32(payload))
		case kind == frameSettings && flags == 0:
			c.frame(frameSettings, 1, 0, nil)
		case on == stream: // it has been refused
			return nil
		}
	}
	c.frame(frameData, flagEndStream, stream, nil)
	return c.flush()
}

// P10, and docs/bounds.md: requests take at most 0.8 GB at a base node, "with their buffers and decoded copies".
// gRPC-Web lets a body end with trailers. Connect parses them into a map, which it keeps until the call ends.
func TestTrailersCannotFillABaseNodesMemory(t *testing.T) {
	const calls, mostMiB = 8, 800
	w := productionWorld(t, devnet.Config{Base: 1}, time.Second, 0, deploy.Base)
	address := w.net.File().BaseAPIs()[0]
	before := w.liveMiB(deploy.Base, address)

	var trailers []byte
	for name := uint64(0); len(trailers) < 16<<20-100; name++ {
		trailers = append(strconv.AppendUint(trailers, name, 36), ":\n"...)
	}
	body := []byte{0, 0, 0, 0, 3, 0x0a, 1, 0} // a message with a transaction of one byte
	body = append(binary.BigEndian.AppendUint32(append(body, 0x80), uint32(len(trailers)+1)), trailers...)
	body = append(body, '\n')

	began := time.Now()
	for range calls {
		conn, err := w.rawHTTP2(1, deploy.Base, address)
		w.must(err)
		conn.frame(frameSettings, 0, 0, []byte{0, 4, 0, 0, 0, 0}) // no room for an answer
		w.must(conn.upload(conn.post(kestrelv1.BaseServiceSubmitProcedure, "application/grpc-web+proto"), body))
	}
	took := time.Since(began)
	time.Sleep(15 * time.Second)
	grown := w.liveMiB(deploy.Base, address) - before
	t.Logf("%d calls sent %d MiB in %v, and 15 s later hold %.0f MiB", calls, calls*len(body)>>20, took.Round(time.Millisecond), grown)
	if grown > mostMiB {
		t.Errorf("one address made the base node's live heap grow by %.0f MiB", grown)
	}
}

// P10. The refusal of a message that is not good JSON quotes the bad value, whole, and gRPC puts that
// among the headers. No limit counts headers, and HTTP/2 keeps their buffers while the connection lasts.
func TestARefusalThatQuotesItsRequestCannotFillABaseNodesMemory(t *testing.T) {
	const calls, mostMiB = 12, 800
	w := productionWorld(t, devnet.Config{Base: 1}, time.Second, 0, deploy.Base)
	address := w.net.File().BaseAPIs()[0]
	before := w.liveMiB(deploy.Base, address)

	message := `{"transactions":["` + strings.Repeat("%", 16<<20-100) + `"]}`
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	answered := 0
	for range calls {
		conn, err := w.rawHTTP2(1, deploy.Base, address)
		w.must(err)
		w.must(conn.upload(conn.post(kestrelv1.BaseServiceSubmitProcedure, "application/grpc+json"), body))
		for ended, whole := false, false; !ended || !whole; {
			kind, flags, stream, payload, err := conn.read()
			w.must(err)
			if stream != 0 && kind != frameWindow {
				answered += len(payload)
				ended = ended || flags&flagEndStream != 0 || kind == frameReset
				whole = flags&flagEndHeaders != 0 || kind == frameReset
			}
		}
	}
	time.Sleep(5 * time.Second)
	grown := w.liveMiB(deploy.Base, address) - before
	t.Logf("%d calls sent %d MiB and were answered with %d MiB; their idle connections hold %.0f MiB", calls, calls*len(body)>>20, answered>>20, grown)
	if grown > mostMiB {
		t.Errorf("with no call in progress, one address keeps the base node's live heap %.0f MiB larger", grown)
	}
}
