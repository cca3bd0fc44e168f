package isolate

import (
	"context"
	"net"
	"os"
	"os/signal"
	"syscall"

	"github.com/kestrel-transit/kestrel/internal/rpc"
)

// Wiring says what a process is cut off from. The zero value is nothing.
type Wiring int

const (
	Connected Wiring = iota
	Isolated         // from everything
	Severed          // from the base chain alone
)

func (w Wiring) String() string { return [...]string{"connected", "isolated", "severed"}[w] }

// Signal returns the signal that asks a process for a wiring.
func (w Wiring) Signal() os.Signal {
	return [...]os.Signal{syscall.SIGUSR2, syscall.SIGUSR1, syscall.SIGVTALRM}[w]
}

// Board is a process's switches: one for all its connections, and one for those to the base chain.
type Board struct{ All, Base Switch }

// Set works both switches.
func (b *Board) Set(wiring Wiring) {
	b.All.Set(wiring == Isolated)
	b.Base.Set(wiring == Severed)
}

// Dial puts the connections that next opens under the switches.
func (b *Board) Dial(next rpc.Dial, isBase func(address string) bool) rpc.Dial {
	toAny := b.All.Dial(next)
	toBase := b.Base.Dial(toAny)
	return func(ctx context.Context, address string) (net.Conn, error) {
		if isBase(address) {
			return toBase(ctx, address)
		}
		return toAny(ctx, address)
	}
}

// ObeySignals hands the switches to signals for the rest of the process's life, and calls report once each has taken effect.
func (b *Board) ObeySignals(report func(Wiring)) {
	signals := make(chan os.Signal, 2)
	wirings := map[os.Signal]Wiring{}
	for _, wiring := range []Wiring{Connected, Isolated, Severed} {
		wirings[wiring.Signal()] = wiring
		signal.Notify(signals, wiring.Signal())
	}
	go func() {
		for received := range signals {
			b.Set(wirings[received])
			report(wirings[received])
		}
	}()
}
