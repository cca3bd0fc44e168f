package webhook

import (
	"crypto/rand"
	"encoding/json"
	"time"

	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/protocol"
)

type payment struct {
	ID      protocol.Hash       `json:"id"`
	From    protocol.Key        `json:"from"`
	To      protocol.Key        `json:"to"`
	Amount  protocol.Amount     `json:"amount"`
	Order   *protocol.OrderName `json:"order"`
	Block   protocol.Height     `json:"block"`
	Covered bool                `json:"covered"`
}

var typeOf = map[wallet.State]string{
	wallet.StatePosted:   "payment.posted",
	wallet.StateFinal:    "payment.final",
	wallet.StateReverted: "payment.reverted",
}

// messagesOf leaves out all that brings the payee no money.
func messagesOf(update wallet.Update, payee protocol.Key) (messages []message) {
	add := func(kind string, data any) {
		body, _ := json.Marshal(map[string]any{"type": kind, "timestamp": time.Now().UTC(), "data": data}) // it is plain data
		messages = append(messages, message{ID: "msg_" + rand.Text(), Body: string(body)})
	}
	if update.VoidAbove != nil {
		add("blocks.reverted", map[string]uint64{"above": *update.VoidAbove})
	}
	for _, s := range update.Events {
		isIncome := s.Kind == protocol.KindPay.String() && s.To == payee && s.From != payee && s.Amount > 0
		if kind := typeOf[s.State]; kind != "" && isIncome {
			add(kind, payment{ID: s.ID, From: s.From, To: s.To, Amount: s.Amount, Order: s.Order, Block: s.BatchHeight, Covered: s.Covered})
		}
	}
	return messages
}
