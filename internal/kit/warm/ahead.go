package warm

import "unsafe"

// Value asks for the first and the last cache line of a value, and does not wait.
func Value[T any](value *T) { fetchEnds(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// Due returns the items whose memory is to be asked for just before the work on items[now], so as to keep so many ahead of it.
// Asked for all at once, it would come no sooner, and no work could be done meanwhile (journal/decisions/285).
func Due[T any](items []T, now, lead int) []T {
	if now == 0 {
		return items[:min(lead+1, len(items))]
	}
	if now+lead < len(items) {
		return items[now+lead:][:1]
	}
	return nil
}
