package payout

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/internal/wallet/outbox"
	"github.com/kestrel-transit/kestrel/internal/wallet/send"
	"github.com/kestrel-transit/kestrel/lab/wallettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// instant confirms every tap.
type instant struct{}

func (instant) Present(_ client.Presentation, _ time.Time, done func(client.Confirmation, error)) {
	done(client.Confirmation{Position: 1}, nil)
}

func (instant) Account(context.Context, protocol.Key) (protocol.Amount, protocol.Nonce, error) {
	return protocol.MaxAmount, 0, nil
}

// BenchmarkOwnWork times what the wallet itself does for 50,000 payments: signing them, and storing each twice.
func BenchmarkOwnWork(b *testing.B) {
	world := wallettest.New(b)
	list, err := ReadList(strings.NewReader("account,amount\n"+strings.Repeat("bob,1\n", 50_000)), func(protocol.Key) error { return nil })
	for err == nil && b.Loop() {
		device := world.NewDevice()
		nodes := Nodes{Base: device, Sender: &send.Sender{Store: &outbox.Outbox{Dir: device.Dir}, Operator: instant{}}}
		nodes.TakeOrders = func(context.Context, outbox.Account, protocol.Kind, int) (*protocol.Order, error) {
			return new(protocol.NewOrder(0, 0)), nil
		}
		var p *Payout
		p, err = Open(device.Dir, nodes, &wallet.Terms{Params: world.Params}, payer, list, Choice{})
		if err == nil {
			_, err = p.Plan(b.Context(), false)
			err = errors.Join(err, p.Sign(b.Context()), p.Run(b.Context(), false, func(Progress) {}))
			p.Close()
		}
	}
	if err != nil {
		b.Fatal(err)
	}
}
