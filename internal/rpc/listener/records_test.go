package listener

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"
)

// The types of record, from RFC 8446.
const (
	alertRecord     = 21
	handshakeRecord = 22
	dataRecord      = 23
)

// rawClient writes the records of a TLS connection by hand, since crypto/tls sends only useful ones.
type rawClient struct {
	conn     net.Conn
	secret   []byte
	sequence uint64
	unsent   []byte
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newSecureHarness(t *testing.T, adjust func(*Config)) *harness {
	return newHarness(t, func(c *Config) {
		c.TLS = selfSigned(t, func() {})
		adjust(c)
	})
}

// dialRaw returns both ends of an untrusted client's connection of HTTP/1.1.
func dialRaw(t *testing.T) (h *harness, client *rawClient, server net.Conn) {
	h = newSecureHarness(t, func(*Config) {})
	client = &rawClient{conn: h.dial("192.0.2.1", "")}
	var keyLog bytes.Buffer
	secured := tls.Client(client.conn, &tls.Config{InsecureSkipVerify: true, KeyLogWriter: &keyLog})
	err := secured.Handshake()
	if err != nil {
		t.Fatal(err)
	}
	if secured.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("this processor prefers another cipher")
	}
	_, logged, _ := strings.Cut(keyLog.String(), "CLIENT_TRAFFIC_SECRET_0")
	client.secret = must(hex.DecodeString(strings.Fields(logged)[1]))
	client.add(dataRecord, "GET")
	client.flush()
	server = must(h.listener.Accept())
	t.Cleanup(func() { server.Close() })
	must(io.ReadFull(server, make([]byte, len("GET"))))
	return h, client, server
}

func (c *rawClient) derive(label string, size int) []byte {
	label = "tls13 " + label
	info := string([]byte{0, byte(size), byte(len(label))}) + label + "\x00"
	return must(hkdf.Expand(sha256.New, c.secret, info, size))
}

func (c *rawClient) add(kind byte, content string) {
	aead := must(cipher.NewGCM(must(aes.NewCipher(c.derive("key", 16)))))
	nonce := c.derive("iv", aead.NonceSize())
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^c.sequence)
	c.sequence++
	plain := append([]byte(content), kind)
	header := binary.BigEndian.AppendUint16([]byte{dataRecord, 3, 3}, uint16(len(plain)+aead.Overhead()))
	c.unsent = aead.Seal(append(c.unsent, header...), nonce, plain, header)
}

func (c *rawClient) updateKey() {
	c.add(handshakeRecord, "\x18\x00\x00\x01\x00")
	c.secret = c.derive("traffic upd", sha256.Size)
	c.sequence = 0
}

func (c *rawClient) flush() {
	must(c.conn.Write(c.unsent))
	c.unsent = nil
}

func TestRecordsThatDeliverNothingEndAConnection(t *testing.T) {
	for name, waste := range map[string]func(*rawClient){
		"key updates":        (*rawClient).updateKey,
		"empty records":      func(c *rawClient) { c.add(dataRecord, "") },
		"alerts":             func(c *rawClient) { c.add(alertRecord, "\x01\x5a") },
		"change cipher spec": func(c *rawClient) { c.unsent = append(c.unsent, "\x14\x03\x03\x00\x01\x01"...) },
	} {
		t.Run(name, func(t *testing.T) {
			const rounds = 100
			h, client, server := dialRaw(t)
			for range rounds {
				waste(client)
				client.add(dataRecord, "useful") // which makes TLS forget what came before
			}
			client.flush()
			read, err := io.ReadFull(server, make([]byte, rounds*len("useful")))
			if err == nil {
				t.Fatalf("all of %d were put up with", rounds)
			}
			if read < emptyRecordBurst*len("useful") {
				t.Errorf("it ended after only %d bytes: %v", read, err)
			}
			h.wantEnded(client.conn, "wasteful_tls")
		})
	}
}

func TestRecordsOfAnySizeAndAFewKeyUpdatesGetThrough(t *testing.T) {
	_, client, server := dialRaw(t)
	var want string
	for round := range emptyRecordBurst {
		for _, size := range []int{1, 1, 2, 100, 490, 16 << 10, 1, 5000} {
			content := strings.Repeat(string(rune('a'+round)), size)
			client.add(dataRecord, content)
			want += content
		}
		client.updateKey()
	}
	client.add(dataRecord, ".")
	want += "."
	go client.conn.Write(client.unsent)
	got := make([]byte, len(want))
	_, err := io.ReadFull(server, got)
	if err != nil || string(got) != want {
		t.Errorf("the bytes did not come through: %v", err)
	}
}

// Without a limit the listener waits for the rest of these, and gives a turn to every piece.
func TestAHandshakeMayNotDragOn(t *testing.T) {
	const longHello = "\x16\x03\x01\x00\x04\x01\x00\xff\xff"
	for name, pieces := range map[string]string{
		"tiny records":  strings.Repeat("\x16\x03\x01\x00\x01\x00", 2*handshakeReads),
		"large records": strings.Repeat("\x16\x03\x01\x20\x00"+strings.Repeat("\x00", 0x2000), 3),
	} {
		t.Run(name, func(t *testing.T) {
			h := newSecureHarness(t, func(*Config) {})
			h.wantEnded(h.dial("192.0.2.1", longHello+pieces), "wasteful_tls")
		})
	}
}

func TestABodyInTinyChunksIsPaidForButAFramedConnectionIsNot(t *testing.T) {
	const saved = 1000
	body := strings.Repeat("1\r\nx\r\n", 10_000)
	for state, pays := range map[http.ConnState]bool{http.StateActive: true, http.StateHijacked: false} {
		h := newHarness(t, func(*Config) {})
		h.listener.cpu.Bucket = rate.NewLimiter(0, saved) // it never refills, so it shows what was paid
		client := h.dial("192.0.2.1", "PUT")
		server := must(h.listener.Accept())
		defer server.Close()
		TrackConnState(server, state)
		go io.WriteString(client, body)
		must(io.ReadFull(server, make([]byte, len("PUT")+len(body))))
		paid := saved - h.listener.cpu.Bucket.Tokens()
		if (paid > 0) != pays {
			t.Errorf("a connection that is %v paid %v tokens", state, paid)
		}
	}
}

func TestAHandshakeThatHasBegunIsNotTheNextToBeEvicted(t *testing.T) {
	h := newSecureHarness(t, func(c *Config) {
		c.Limits.Connections = 1
		c.Limits.HalfOpen = 1
	})
	rider := h.dial("192.0.2.1", "")
	silent := h.dial("192.0.2.2", "")
	for h.listener.halfOpen.Used() < 2 {
		time.Sleep(time.Millisecond)
	}
	// This runs once the server has answered, and before the rider has.
	othersArrive := func(tls.ConnectionState) error {
		h.dial("192.0.2.3", "")
		<-h.refused
		return nil
	}
	secured := tls.Client(rider, &tls.Config{InsecureSkipVerify: true, VerifyConnection: othersArrive})
	go io.WriteString(secured, "GET")
	ended := make(chan string, 2)
	go func() {
		_, _ = silent.Read(make([]byte, 1))
		ended <- "silent"
	}()
	go func() {
		_, _ = secured.Read(make([]byte, 1))
		ended <- "rider"
	}()
	if <-ended == "rider" {
		t.Fatal("the rider was evicted in the middle of her handshake")
	}
	server, err := h.listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	server.Close()
}
