package bench

import (
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

// addExit takes an exit row that has fallen due. The rows of one account go one at a
// time, since two that signed the same height would be one transaction, and the
// bridge takes the second only once the first is settled.
func (p *poster) addExit(row int) {
	p.open.Add(1)
	account := p.generator.workload.Rows[row].From
	p.mu.Lock()
	defer p.mu.Unlock()
	line, underWay := p.exiting[account]
	if underWay {
		p.exiting[account] = append(line, row)
		return
	}
	p.exiting[account] = nil
	p.enqueue(post{row: row})
}

// startNextExit follows the end of an account's exit row. The caller holds the mutex.
func (p *poster) startNextExit(account uint32) {
	line := p.exiting[account]
	if len(line) == 0 {
		delete(p.exiting, account)
		return
	}
	p.exiting[account] = line[1:]
	p.enqueue(post{row: line[0]})
}

// signExits signs those of a group that have no bytes yet. An exit names a height,
// so unlike other rows it cannot be signed before the clock starts.
func (p *poster) signExits(group []post, tip protocol.Height) {
	var unsigned []*post
	for i := range group {
		if group[i].tx == nil {
			unsigned = append(unsigned, &group[i])
		}
	}
	h := p.generator.History
	parallel.EveryCore().Chunks(len(unsigned), signaturesPerJob, func(from, to int) {
		for _, post := range unsigned[from:to] {
			signer := devkeys.Numbered(h.Account(h.Rows[post.row].From))
			exit := h.SignExit(post.row, signer, tip)
			post.tx = exit.Encode(h.Genesis.Chain)
		}
	})
}

// exitMayYetSucceed reports whether an exit was refused only for the height that it signed,
// or for when it came. The client library itself sends again what was told `busy`.
func exitMayYetSucceed(err error) bool {
	switch protocol.CodeOf(err) {
	case protocol.TurnPassed, protocol.Superseded, protocol.Expired, protocol.NotYetValid, protocol.ExitPending:
		return true
	}
	return false
}
