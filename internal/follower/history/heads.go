package history

import (
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

const headsPerPage = 4096

// heads holds the address of each account's newest record. Clones share pages
// until one of them writes: copying all of 40 million at once took most of a second.
type heads struct {
	pages []*[headsPerPage]address // nil for one that is all zero
	owned []bool                   // whether no clone can see the page
}

func (h *heads) get(account protocol.AccountIndex) address {
	if n := int(account / headsPerPage); n < len(h.pages) && h.pages[n] != nil {
		return h.pages[n][account%headsPerPage]
	}
	return 0
}

// swap makes at an account's head, and returns what it was.
func (h *heads) swap(account protocol.AccountIndex, at address) (old address) {
	n := int(account / headsPerPage)
	if n >= len(h.owned) || !h.owned[n] {
		h.own(n)
	}
	head := &h.pages[n][account%headsPerPage]
	old = *head
	*head = at
	return old
}

func (h *heads) own(n int) {
	for len(h.pages) <= n {
		h.pages = append(h.pages, nil)
		h.owned = append(h.owned, false)
	}
	page := new([headsPerPage]address)
	if h.pages[n] != nil {
		*page = *h.pages[n]
	}
	h.pages[n] = page
	h.owned[n] = true
}

func (h *heads) clone() heads {
	clear(h.owned)
	return heads{slices.Clone(h.pages), slices.Clone(h.owned)}
}
