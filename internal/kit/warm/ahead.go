package warm

import "unsafe"

// Value asks for the first and the last cache line of a value, and does not wait.
func Value[T any](value *T) { fetchEnds(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// burst is how many items are asked for together. A request waits for the page tables, and only those that are close together overlap that.
const burst = 16

// Due returns the items whose memory is to be asked for just before the work on items[now], so as to keep so many bursts ahead of it.
// What can be found only through other memory is asked for a burst later than that (journal/decisions/285).
func Due[T any](items []T, now, bursts int) []T {
	if now%burst != 0 {
		return nil
	}
	items = items[:min(now+(bursts+1)*burst, len(items))]
	if now == 0 {
		return items
	}
	return items[min(now+bursts*burst, len(items)):]
}
