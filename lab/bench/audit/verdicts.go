package audit

import (
	"github.com/kestrel-transit/kestrel/protocol"
)

// This file checks the heart of P7 and P12: a guarantee is kept, and a refusal is a fact.

// verdict holds one answered tap against the outcome of its bytes.
func (c *answerCheck) verdict(row int) {
	h := c.history
	answer := &h.Answers[row]
	original := h.Original(row)
	outcome := &h.Outcomes[original]
	if outcome.Covered && row == original && !h.Guarantees(h.Account(h.Rows[row].To)) {
		c.violations.add(Confirmations, "row %d was covered, and its payee is not guaranteed", row)
	}
	if c.lostWithDisks(row, answer.AtUs) {
		return
	}
	isUnposted := outcome.Effect == Absent && c.OperatorGone
	if answer.Guaranteed && !outcome.PayeePaid() && !isUnposted {
		c.violations.add(Confirmations, "row %d was guaranteed, and its payee was not paid", row)
	}
	code := h.Code(answer.Reason)
	if answer.Reply == Refused && code.Class() == protocol.Refused && !c.refusedAsUsed(row) && outcome.PayeePaid() {
		c.violations.add(Orders, "row %d was refused with %s, and its bytes paid their payee", row, code)
	}
}

// ShowsDrop reports whether the chain itself says that a confirmed row was dropped.
func (h *History) ShowsDrop(row int) bool {
	return h.Outcomes[row].Effect == Failed
}
