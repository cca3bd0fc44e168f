package follower

import (
	"fmt"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// blockCost is about how many balances could be listed for the work of finding a block.
const blockCost = 64

// ChangedAccounts returns the final balances of the parties to the first records after a cursor. It does about the work of limit balances.
func (c *Core) ChangedAccounts(from *kestrelv1.ChangeCursor, limit int) (*kestrelv1.ListAccountsResponse, error) {
	return readTip(c, func() (*kestrelv1.ListAccountsResponse, error) {
		next := &kestrelv1.ChangeCursor{AfterHeight: from.AfterHeight, Records: from.Records}
		response := &kestrelv1.ListAccountsResponse{FinalHeight: uint64(c.settled.Height), Next: next}
		if err := c.needAfter(protocol.Height(from.AfterHeight)); err != nil {
			return nil, err
		}
		var last [3]protocol.AccountIndex // plus one. A payee is in record after record
		for left := max(1, limit/len(last)); left > 0 && next.AfterHeight < response.FinalHeight; left -= blockCost {
			block, err := c.history.BlockAt(protocol.Height(next.AfterHeight + 1))
			if err != nil {
				return nil, fmt.Errorf("finding block %d: %w", next.AfterHeight+1, err)
			}
			if count := min(block.Records-min(next.Records, block.Records), uint64(left)); count > 0 {
				records, err := c.history.Records(&block, next.Records, count)
				if err != nil {
					return nil, fmt.Errorf("reading block %d: %w", block.Height, err)
				}
				for i := range records {
					for n, party := range &records[i].Parties {
						if party.Open && records[i].MovedMoney() && last[n] != party.Account+1 {
							last[n] = party.Account + 1
							response.Indexes = append(response.Indexes, uint32(party.Account))
							response.Balances = append(response.Balances, uint64(c.final.State.Leaf(party.Account).Balance))
						}
					}
				}
				next.Records += count
				left -= int(count)
			}
			if next.Records >= block.Records {
				next.AfterHeight++
				next.Records = 0
			}
		}
		return response, nil
	})
}
