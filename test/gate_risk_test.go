package test

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// G3, N1360.
func TestAfterLostDisksAUsedTicketOpensNoGateAndAnUnusedOneOpensOne(t *testing.T) {
	a := newWorld(t, devnet.Config{}).localAgency()
	north := a.startGateWith("1m", a.enrolledHome()) // so that neither opens at risk for a busy machine
	south := a.startGateWith("1m", a.enrolledHome())
	used := a.fare(a.alice)
	attempt := client.NewAttempt()
	_, err := a.gate.Admit(a.ctx, used.ticket(), attempt)
	a.must(err)
	a.final(used)
	unused := a.fare(a.alice)
	a.waitBlocks(protocol.FinalityDepth) // so that a checkpoint hides the first one's attempt
	a.do("wipe", deploy.Sequencer)
	a.do("start", deploy.Sequencer)
	_, err = a.gate.Admit(a.ctx, a.fare(a.bob).ticket(), client.NewAttempt()) // it gives verdicts again
	a.must(err)

	wantShut := func(g *barrier, fare signed) {
		verdict := g.show(fare)
		a.check(!verdict.Open, verdict)
	}
	north.want(unused, false, "")
	wantShut(south, unused)
	wantShut(north, used)

	a.do("pause", deploy.Follower)
	hasty := a.startGateWith("2s", a.enrolledHome()) // a gateway waits for longer than that for followers
	south.want(a.fare(a.bob), false, "")
	wantShut(hasty, used)
	south.want(a.fare(a.bob), false, "")
	a.do("resume", deploy.Follower)
	_, err = a.gate.Admit(a.ctx, used.ticket(), attempt)
	a.must(err)
}

// G7.
func TestAGatePageBoundsWhatCallersMakeItHold(t *testing.T) {
	a := newWorld(t, devnet.Config{}).localAgency()
	process := a.command("gate --listen 127.0.0.1:0 --agency %s --data %s", a.file, t.TempDir())
	process.Stderr = nil
	notes, err := process.StderrPipe()
	a.must(err)
	a.must(process.Start())
	defer (&barrier{process: process}).kill()
	var address string
	for lines := bufio.NewScanner(notes); address == "" && lines.Scan(); {
		_, address, _ = strings.Cut(strings.TrimSuffix(lines.Text(), "/"), "The gate page is at http://")
	}
	call := func(padding int) net.Conn {
		conn, err := net.Dial("tcp", address)
		a.must(err)
		t.Cleanup(func() { _ = conn.Close() })
		fmt.Fprintf(conn, "GET /gates HTTP/1.1\r\nHost: %s\r\nPadding: %s\r\n\r\n", address, strings.Repeat("a", padding))
		return conn
	}
	status := func(conn net.Conn) int {
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			return 0
		}
		return response.StatusCode
	}
	if got := status(call(64 << 10)); got != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("a head of 64 KiB gets status %d", got)
	}
	began := time.Now()
	var held []net.Conn
	for range 128 {
		held = append(held, call(0))
		a.check(status(held[len(held)-1]) == http.StatusOK, len(held))
	}
	extra := call(0)
	a.must(extra.SetReadDeadline(time.Now().Add(300 * time.Millisecond)))
	if status(extra) != 0 {
		a.check(time.Since(began) > 30*time.Second, "it served one connection too many") // or else it has closed an idle one
		return
	}
	a.must(errors.Join(held[0].Close(), extra.SetReadDeadline(time.Time{})))
	a.check(status(extra) == http.StatusOK, "a connection that waited is not served")
}
