//go:build linux

package main

import (
	"syscall"
	"time"
)

// gateRestart stops or kills a gate between two riders.
func (in *injection) gateRestart() {
	t := pick(in.random, in.agency.turnstiles)
	t.mu.Lock()
	defer t.mu.Unlock()
	defer in.begin("%s", t.name)()
	t.scan("no code") // which it answers only once it has done with the last rider
	in.note(func(r *Record) { r.Agency.Probes = append(r.Agency.Probes, t.name) })
	t.stop(pick(in.random, []syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM}))
	in.startTurnstile(t)
}

// gateCrash kills a gate in the middle of a scan. A rider who is left standing shows her code again.
func (in *injection) gateCrash() {
	t := pick(in.random, in.agency.turnstiles)
	t.mu.Lock()
	defer t.mu.Unlock()
	defer in.begin("%s", t.name)()
	r := in.newRide("commute", in.random, pick(in.random, in.agency.commuters))
	r.Killed = true
	delay := in.between(0, 10*time.Millisecond)
	var scan Scan
	together(func() { scan = in.showAlone(t, r) }, func() {
		time.Sleep(delay)
		_ = t.process.Process.Kill() // it may have ended
	})
	t.stop(syscall.SIGKILL)
	in.startTurnstile(t)
	if !scan.Answered {
		r.Killed = false
		in.showAlone(t, r)
	}
}

func (in *injection) officeDown() {
	in.downFor(in.between(time.Second, 10*time.Second), in.agency.office)
}

// oldBooks puts back a snapshot of the office's directory.
func (in *injection) oldBooks() {
	m := in.agency.office
	defer own(m)()
	backUp(m)
	in.aWhile()
	defer in.begin("")()
	m.stop(syscall.SIGKILL)
	restore(m)
	in.start(m)
}

// agencyInTurn leaves to chance none of the faults that gates, books and archives must bear.
func (in *injection) agencyInTurn() {
	for _, kind := range []faultKind{
		{name: "gate-restart", inject: (*injection).gateRestart},
		{name: "office-down", inject: (*injection).officeDown},
		{name: "old-books", inject: (*injection).oldBooks},
		{name: "live-backup", inject: (*injection).liveBackup},
		{name: "reorg", inject: (*injection).reorg},
	} {
		in.fault = Fault{Name: kind.name}
		kind.inject(in)
	}
}
