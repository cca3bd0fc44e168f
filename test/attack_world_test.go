package test

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/protocol"
)

// productionWorld starts a production chain, in which alice, bob, carol and metro have keys that are
// not well known. The genesis has so many more accounts, which nobody uses.
func productionWorld(t *testing.T, config devnet.Config, blockTime time.Duration, more int, targets ...string) *world {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("strangers call from 127.x.y.z")
	}
	riders := []*rider{unlisted(1 << 20), unlisted(1<<20 + 1), unlisted(1<<20 + 2), unlisted(1<<20 + 3)}
	genesis := &protocol.Genesis{Params: protocol.Params{BlockTime: blockTime}}
	open := func(key protocol.Key) {
		genesis.Keys = append(genesis.Keys, key)
		genesis.Balances = append(genesis.Balances, 100*startRollup)
		genesis.BaseBalances = append(genesis.BaseBalances, startBase)
	}
	for _, r := range riders {
		open(r.Key())
	}
	for number := range uint64(more) {
		open(unlisted(1<<21 + number).Key())
	}
	config.Genesis = genesis
	config.Production = true
	w := newWorld(t, config, targets...)
	w.alice = riders[0]
	w.bob = riders[1]
	w.carol = riders[2]
	w.metro = riders[3]
	return w
}

// strangerDial connects from the stranger with that number, whose address is not 127.0.0.1.
func strangerDial(stranger int) rpc.Dial {
	from := &net.TCPAddr{IP: net.IPv4(127, 77, byte(stranger>>8), byte(stranger))}
	return func(ctx context.Context, address string) (net.Conn, error) {
		return (&net.Dialer{LocalAddr: from, Timeout: 5 * time.Second}).DialContext(ctx, "tcp", address)
	}
}

// readMetric reads one series from a node, or 0 if it has none.
func (w *world) readMetric(address, series string) float64 {
	w.Helper()
	response, err := (&http.Client{Timeout: 30 * time.Second}).Get("http://" + address + "/metrics")
	w.must(err)
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if text, found := strings.CutPrefix(lines.Text(), series+" "); found {
			value, err := strconv.ParseFloat(text, 64)
			w.must(err)
			return value
		}
	}
	return 0
}

// liveMiB has a node collect its garbage, and returns what is left.
func (w *world) liveMiB(role, address string) float64 {
	w.Helper()
	token, err := w.net.File().AdminToken(role)
	w.must(err)
	for range 2 { // the second empties the pools
		response, err := (&http.Client{Transport: rpc.WithToken(http.DefaultTransport, token)}).Get("http://" + address + "/debug/pprof/heap?gc=1")
		w.must(err)
		_, _ = io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
	return w.readMetric(address, "go_gc_heap_live_bytes") / (1 << 20)
}

// Frames of HTTP/2.
const (
	frameData, frameHeaders, frameReset, frameSettings, framePing, frameGoAway, frameWindow = 0, 1, 3, 4, 6, 7, 8

	flagEndStream, flagEndHeaders = 1, 4
)

// rawHTTP2 is a stranger's connection of HTTP/2 over TLS, frame by frame.
type rawHTTP2 struct {
	net.Conn
	out  []byte
	next uint32 // stream
}

func (w *world) rawHTTP2(stranger int, role, address string) (*rawHTTP2, error) {
	plain, err := strangerDial(stranger)(w.ctx, address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(plain, &tls.Config{ServerName: "127.0.0.1", RootCAs: w.net.File().Authority(role), NextProtos: []string{"h2"}})
	w.Cleanup(func() { plain.Close() })
	c := &rawHTTP2{Conn: conn, out: []byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), next: 1}
	c.frame(frameSettings, 0, 0, nil)
	c.frame(frameWindow, 0, 0, binary.BigEndian.AppendUint32(nil, 1<<30))
	return c, c.flush()
}

func (c *rawHTTP2) frame(kind, flags byte, stream uint32, payload []byte) {
	c.out = binary.BigEndian.AppendUint32(c.out, uint32(len(payload))<<8|uint32(kind))
	c.out = append(binary.BigEndian.AppendUint32(append(c.out, flags), stream), payload...)
}

func (c *rawHTTP2) flush() error {
	_, err := c.Write(c.out)
	c.out = c.out[:0]
	return err
}

// post begins a call whose body has no stated length.
func (c *rawHTTP2) post(path, contentType string) (stream uint32) {
	block := []byte{0x83, 0x87} // POST, https
	for _, field := range [][2]string{{":path", path}, {":authority", "node"}, {"content-type", contentType}} {
		block = fmt.Appendf(block, "\x00%c%s%c%s", len(field[0]), field[0], len(field[1]), field[1])
	}
	stream = c.next
	c.next += 2
	c.frame(frameHeaders, flagEndHeaders, stream, block)
	return stream
}

// read returns the next frame.
func (c *rawHTTP2) read() (kind, flags byte, stream uint32, payload []byte, err error) {
	var head [9]byte
	if _, err := io.ReadFull(c, head[:]); err != nil {
		return 0, 0, 0, nil, err
	}
	payload = make([]byte, binary.BigEndian.Uint32(head[:])>>8)
	_, err = io.ReadFull(c, payload)
	return head[3], head[4], binary.BigEndian.Uint32(head[5:]), payload, err
}
