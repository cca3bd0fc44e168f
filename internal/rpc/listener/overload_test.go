package listener

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"math/big"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// selfSigned returns a server's config that calls computing in each handshake, during a turn.
func selfSigned(t testing.TB, computing func()) *tls.Config {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	return &tls.Config{
		SessionTicketsDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			computing()
			return &tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: key}, nil
		},
	}
}

// secureListener returns a listener with the TLS of selfSigned.
func secureListener(t testing.TB, cores int, computing func()) *Listener {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	config := Config{Limits: DefaultLimits(), Log: slog.New(slog.DiscardHandler), TLS: selfSigned(t, computing)}
	config.Limits.HandshakeCores = cores
	config.Limits.HandshakeTimeout = testTimeout
	listener := New(inner, config)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// call returns once the server has said something, or hung up, or the caller's time is over.
func call(listener *Listener, within time.Duration) error {
	conn, err := net.DialTimeout("tcp", listener.Addr().String(), within)
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.(*net.TCPConn).SetLinger(0)
	conn.SetDeadline(time.Now().Add(within))
	_, err = tls.Client(conn, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}).Read(make([]byte, 1))
	return err
}

func acceptAll(listener *Listener) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		conn.Write([]byte{1})
		conn.Close()
	}
}

// held is a listener with one handshake slot, which a first caller keeps until release is called.
func held(t *testing.T, each time.Duration) (listener *Listener, computed *atomic.Int32, release func()) {
	computed = new(atomic.Int32)
	begun := make(chan struct{})
	released := make(chan struct{})
	listener = secureListener(t, 1, func() {
		if computed.Add(1) == 1 {
			close(begun)
			<-released
		}
		time.Sleep(each)
	})
	go call(listener, testTimeout)
	<-begun
	return listener, computed, func() { close(released) }
}

func awaitOpen(listener *Listener, count int) {
	for open := 0; open < count; time.Sleep(10 * time.Millisecond) {
		listener.mu.Lock()
		open = len(listener.open)
		listener.mu.Unlock()
	}
}

func TestAHandshakeThatHasBegunDoesNotWaitForNewOnes(t *testing.T) {
	const others = 200
	listener, computed, release := held(t, 50*time.Millisecond)
	for range others {
		go call(listener, testTimeout)
	}
	awaitOpen(listener, 1+others)
	release()
	if _, err := listener.Accept(); err != nil || computed.Load() > others/2 {
		t.Fatalf("the first to get in waited for %d handshakes: %v", computed.Load(), err)
	}
}

func TestCallersThatHaveGoneCostNoHandshake(t *testing.T) {
	listener, computed, release := held(t, 0)
	for range 10 {
		call(listener, 50*time.Millisecond)
	}
	release()
	go acceptAll(listener)
	if err := call(listener, testTimeout); err != nil || computed.Load() != 2 {
		t.Fatalf("two callers that stayed cost %d handshakes: %v", computed.Load(), err)
	}
}

// BenchmarkReconnectStorm has the gates of a gateway that has just come back all dial it, until they are in.
func BenchmarkReconnectStorm(b *testing.B) {
	const gates, gateTimeout, hopeless = 9000, 5 * time.Second, 30 * time.Second
	for _, c := range []struct {
		cores  int
		slower time.Duration // for each handshake
	}{{4, 0}, {2, 0}, {1, 0}, {1, 400 * time.Microsecond}} {
		b.Run(fmt.Sprintf("cores=%d/slower=%v", c.cores, c.slower), func(b *testing.B) {
			for b.Loop() {
				var computed atomic.Int32
				listener := secureListener(b, c.cores, func() {
					computed.Add(1)
					for began := time.Now(); time.Since(began) < c.slower; {
					}
				})
				go acceptAll(listener)
				start := time.Now()
				waits := make([]time.Duration, gates)
				var dialling sync.WaitGroup
				for i := range waits {
					dialling.Go(func() {
						for call(listener, gateTimeout) != nil && time.Since(start) < hopeless {
							time.Sleep(time.Second / 2)
						}
						waits[i] = time.Since(start)
					})
				}
				dialling.Wait()
				slices.Sort(waits)
				b.ReportMetric(waits[gates/2].Seconds(), "s/median")
				b.ReportMetric(waits[gates-1].Seconds(), "s/last")
				b.ReportMetric(float64(computed.Load())/gates, "handshakes/gate")
			}
		})
	}
}
