package account

import "testing"

// So every test of a table with a few pages has both kinds.
func init() { flatPages = 1 }

// KeepFlat is for a test that runs alone.
func KeepFlat(t *testing.T, pages int) {
	was := flatPages
	flatPages = pages
	t.Cleanup(func() { flatPages = was })
}

// Unpacked returns how many rows the pages that may be packed have in their columns.
func (t *Table) Unpacked() (rows int) {
	for _, p := range t.pages[flatPages:] {
		rows += len(p.balances)
	}
	return rows
}

// SharesPackedRows reports whether every page has the same packed rows as another table's, or both have none.
func (t *Table) SharesPackedRows(other *Table) bool {
	for n, p := range t.pages {
		if p.packed.id != other.pages[n].packed.id {
			return false
		}
	}
	return true
}
