package node

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/listener"
)

const (
	dataFrame     = 0x0
	headersFrame  = 0x1
	settingsFrame = 0x4
	pingFrame     = 0x6

	endHeadersFlag = 0x4
	ackFlag        = 0x1

	streamsTimeout = time.Minute
)

// Requests for "/" as HPACK spells them. HTTP/2 forbids the second's last field, so net/http
// answers that one itself, and no handler ever hears of it.
const (
	plainRequest     = "\x83\x86\x84"
	forbiddenRequest = plainRequest + "\x00\x0aconnection\x01x"
)

func appendFrame(b []byte, kind, flags byte, stream int, payload string) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(len(payload))<<8|uint32(kind))
	b = append(b, flags)
	b = binary.BigEndian.AppendUint32(b, uint32(stream))
	return append(b, payload...)
}

// remoteClients is a server whose callers seem to come from other machines.
type remoteClients struct {
	*testing.T
	url     string
	hosts   chan byte
	refused chan listener.Reason
}

func serveRemoteClients(t *testing.T) *remoteClients {
	s := &remoteClients{T: t, hosts: make(chan byte, 1), refused: make(chan listener.Reason, 1<<10)}
	s.url = serve(t, func(env *Env, server *Server) {
		env.APIListener.Limits.Calls = 16
		env.APIListener.Plaintext = func(netip.Addr) bool { return true }
		env.APIListener.Refused = func(reason listener.Reason) { s.refused <- reason }
		listener, _ := env.Listen("")
		env.Listen = func(string) (net.Listener, error) { return hostListener{listener, s.hosts}, nil }
		server.HandleFunc("/sink", func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })
	})
	return s
}

// send opens a connection on which no answer has room for a body, and sends some frames.
// It reports whether the server had read them all without hanging up.
func (s *remoteClients) send(host byte, frames []byte) bool {
	s.hosts <- host
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
	if err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(streamsTimeout))
	const noWindow = "\x00\x04\x00\x00\x00\x00"
	input := appendFrame([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), settingsFrame, 0, 0, noWindow)
	input = appendFrame(append(input, frames...), pingFrame, 0, 0, "all read")
	go conn.Write(input)
	pong := appendFrame(nil, pingFrame, ackFlag, 0, "all read")
	var output []byte
	for !bytes.Contains(output, pong) {
		piece := make([]byte, 4<<10)
		n, err := conn.Read(piece)
		if err != nil {
			return false
		}
		output = append(output, piece[:n]...)
	}
	return true
}

func (s *remoteClients) wantServed(host byte) {
	s.Helper()
	s.hosts <- host
	response, err := (&http.Client{Transport: rpc.NewTransport(nil)}).Get(s.url + "/healthz")
	if err != nil {
		s.Fatalf("another address was not served: %v", err)
	}
	response.Body.Close()
}

func TestStreamsThatNoHandlerCountsAreBounded(t *testing.T) {
	var manyStreams []byte
	for stream := range maxStreams {
		manyStreams = appendFrame(manyStreams, headersFrame, endHeadersFlag, 2*stream+1, forbiddenRequest)
	}
	unreadUpload := appendFrame(nil, headersFrame, endHeadersFlag, 1, forbiddenRequest)
	for range 63 {
		unreadUpload = appendFrame(unreadUpload, dataFrame, 0, 1, strings.Repeat("x", 16<<10))
	}
	for name, c := range map[string]struct {
		frames      []byte
		connections int // a quarter more than there is room for
	}{
		"open streams":   {frames: manyStreams, connections: 80},
		"unread uploads": {frames: unreadUpload, connections: 330},
	} {
		t.Run(name, func(t *testing.T) {
			s := serveRemoteClients(t)
			kept := 0
			for kept < c.connections && s.send(1, c.frames) {
				kept++
			}
			if kept == c.connections || kept < c.connections/2 {
				t.Fatalf("the server kept %d of %d connections", kept, c.connections)
			}
			if reason := <-s.refused; reason != listener.TooManyStreams {
				t.Errorf("one was ended as %s", reason)
			}
			if !s.send(2, c.frames) {
				t.Error("no room was made for another address")
			}
			s.wantServed(3)
		})
	}
}

func TestStreamsThatHaveEndedAreNotCounted(t *testing.T) {
	const moreThanRoom = 9000
	s := serveRemoteClients(t)
	s.hosts <- 1
	client := &http.Client{Transport: rpc.NewTransport(nil)}
	body := make([]byte, 32<<10)
	for call := range moreThanRoom {
		response, err := client.Post(s.url+"/sink", "text/plain", bytes.NewReader(body))
		if err != nil {
			t.Fatalf("call %d: %v", call, err)
		}
		_, _ = io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
	if len(s.refused) > 0 {
		t.Errorf("the connection was ended as %s", <-s.refused)
	}
}

func TestAnUnfinishedHeadOfManyFieldsIsNotKept(t *testing.T) {
	s := serveRemoteClients(t)
	s.hosts <- 1
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(streamsTimeout))
	answers := bufio.NewReader(conn)
	wantStatus := func(request string, want int) {
		t.Helper()
		_, _ = io.WriteString(conn, request)
		response, err := http.ReadResponse(answers, nil)
		if err != nil || response.StatusCode != want {
			t.Fatalf("got %v and %v, want status %d", response, err, want)
		}
		_, _ = io.Copy(io.Discard, response.Body)
	}
	// The lines of bodies and of earlier calls do not count.
	for range listener.MaxFields {
		wantStatus("POST /sink HTTP/1.1\r\nHost: a\r\nContent-Length: 9000\r\n\r\n"+strings.Repeat("\n", 9000), http.StatusOK)
	}
	// A head that merely times out gets no answer.
	wantStatus("POST /sink HTTP/1.1\r\nHost: a\r\n"+strings.Repeat("b:\n", 2*listener.MaxFields), http.StatusBadRequest)
}
