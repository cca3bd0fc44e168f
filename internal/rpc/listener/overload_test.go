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

// secureDoor returns a door with the TLS of selfSigned.
func secureDoor(t testing.TB, cores int, computing func()) *Listener {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	config := Config{Limits: DefaultLimits(), Log: slog.New(slog.DiscardHandler), TLS: selfSigned(t, computing)}
	config.Limits.HandshakeCores = cores
	config.Limits.HandshakeTimeout = patience
	door := New(inner, config)
	t.Cleanup(func() { door.Close() })
	return door
}

// call returns once the server has said something, or hung up, or the caller's time is over.
func call(door *Listener, within time.Duration) error {
	conn, err := net.DialTimeout("tcp", door.Addr().String(), within)
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.(*net.TCPConn).SetLinger(0)
	conn.SetDeadline(time.Now().Add(within))
	_, err = tls.Client(conn, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}).Read(make([]byte, 1))
	return err
}

func greetAll(door *Listener) {
	for conn, err := door.Accept(); err == nil; conn, err = door.Accept() {
		conn.Write([]byte{1})
		conn.Close()
	}
}

// held is a door with one turn, which a first caller keeps until release is called.
func held(t *testing.T, each time.Duration) (door *Listener, computed *atomic.Int32, release func()) {
	computed = new(atomic.Int32)
	begun := make(chan struct{})
	released := make(chan struct{})
	door = secureDoor(t, 1, func() {
		if computed.Add(1) == 1 {
			close(begun)
			<-released
		}
		time.Sleep(each)
	})
	go call(door, patience)
	<-begun
	return door, computed, func() { close(released) }
}

func awaitOpen(door *Listener, count int) {
	for open := 0; open < count; time.Sleep(10 * time.Millisecond) {
		door.mu.Lock()
		open = len(door.open)
		door.mu.Unlock()
	}
}

func TestAHandshakeThatHasBegunDoesNotWaitForTheCrowd(t *testing.T) {
	const crowd = 200
	door, computed, release := held(t, 50*time.Millisecond)
	for range crowd {
		go call(door, patience)
	}
	awaitOpen(door, 1+crowd)
	release()
	if _, err := door.Accept(); err != nil || computed.Load() > crowd/2 {
		t.Fatalf("the first to get in waited for %d handshakes: %v", computed.Load(), err)
	}
}

func TestCallersThatHaveGoneCostNoHandshake(t *testing.T) {
	door, computed, release := held(t, 0)
	for range 10 {
		call(door, 50*time.Millisecond)
	}
	release()
	go greetAll(door)
	if err := call(door, patience); err != nil || computed.Load() != 2 {
		t.Fatalf("two callers that stayed cost %d handshakes: %v", computed.Load(), err)
	}
}

// BenchmarkCrowd has the gates of a gateway that has just come back all dial it, until they are in.
func BenchmarkCrowd(b *testing.B) {
	const gates, gatePatience, hopeless = 9000, 5 * time.Second, 30 * time.Second
	for _, c := range []struct {
		cores  int
		slower time.Duration // for each handshake
	}{{4, 0}, {2, 0}, {1, 0}, {1, 400 * time.Microsecond}} {
		b.Run(fmt.Sprintf("cores=%d/slower=%v", c.cores, c.slower), func(b *testing.B) {
			for b.Loop() {
				var computed atomic.Int32
				door := secureDoor(b, c.cores, func() {
					computed.Add(1)
					for began := time.Now(); time.Since(began) < c.slower; {
					}
				})
				go greetAll(door)
				start := time.Now()
				waits := make([]time.Duration, gates)
				var crowd sync.WaitGroup
				for i := range waits {
					crowd.Go(func() {
						for call(door, gatePatience) != nil && time.Since(start) < hopeless {
							time.Sleep(time.Second / 2)
						}
						waits[i] = time.Since(start)
					})
				}
				crowd.Wait()
				slices.Sort(waits)
				b.ReportMetric(waits[gates/2].Seconds(), "s/median")
				b.ReportMetric(waits[gates-1].Seconds(), "s/last")
				b.ReportMetric(float64(computed.Load())/gates, "handshakes/gate")
			}
		})
	}
}
