// Package warm brings memory into a core's cache before it is needed.
//
// A connection among thousands is some twenty small objects, each found through the last, and none is in
// the cache when its turn comes. Twenty misses one after another cost more than the work does.
// Asked for together they take little longer than one (journal/decisions/241).
package warm

import (
	"reflect"
	"unsafe"
)

const (
	maxParts    = 31
	maxPartSize = 1 << 10
	// Only so much of a slice is fetched, which is more than a tap takes of a buffer.
	sliceSize = 320
	// headerSize is about what the runtime keeps of a map or a channel, apart from its elements.
	headerSize = 96
)

// Footprint says where some objects lie. It is only a hint: it keeps none of them alive, reads and
// writes none, and does no harm once they are gone. What it has no room for is left out.
type Footprint struct {
	count int
	parts [maxParts]part
}

// part is an address and a size in one word, so that a footprint itself takes only four cache lines.
type part uint64

const sizeBits = 16

func (p part) address() uintptr { return uintptr(p >> sizeBits) }
func (p part) size() uintptr    { return uintptr(p % (1 << sizeBits)) }

// SurveyDue reports whether a footprint should be made anew after so many uses. A connection
// has its buffers after the first, and they grow, and so move, ever more seldom.
func SurveyDue(uses uint) bool { return uses == 32 || uses == 256 || uses%4096 == 1 }

// Add adds what pointers point to, and the beginnings of slices.
func (f *Footprint) Add(values ...any) {
	for _, value := range values {
		f.AddDeep(reflect.ValueOf(value), 1)
	}
}

// AddDeep adds all that is at most so many pointers away from a value. Nobody may be changing the pointers that it follows.
func (f *Footprint) AddDeep(v reflect.Value, depth int) {
	if depth == 0 {
		return
	}
	switch v.Kind() {
	case reflect.Interface:
		f.AddDeep(v.Elem(), depth)
	case reflect.Struct:
		for i := range v.NumField() {
			f.AddDeep(v.Field(i), depth)
		}
	case reflect.Pointer:
		if f.add(v.Pointer(), v.Type().Elem().Size()) {
			f.AddDeep(v.Elem(), depth-1)
		}
	case reflect.Map, reflect.Chan:
		f.add(v.Pointer(), headerSize)
	case reflect.Slice:
		f.add(v.Pointer(), min(uintptr(v.Cap())*v.Type().Elem().Size(), sliceSize))
		for i := 0; depth > 1 && i < min(v.Len(), maxParts); i++ {
			f.AddDeep(v.Index(i), depth-1)
		}
	}
}

// add reports whether the part is new.
func (f *Footprint) add(address, size uintptr) bool {
	if address == 0 || size == 0 || f.count == maxParts || f.Holds(address) && f.Holds(address+size-1) {
		return false
	}
	f.parts[f.count] = part(address)<<sizeBits | part(min(size, maxPartSize))
	f.count++
	return true
}

// Holds reports whether Fetch asks for an address.
func (f *Footprint) Holds(address uintptr) bool {
	for _, p := range f.parts[:f.count] {
		if address-p.address() < p.size() {
			return true
		}
	}
	return false
}

// Fetch asks for all of it, and does not wait. It may be called on nil.
func (f *Footprint) Fetch() {
	if f != nil {
		for _, p := range f.parts[:f.count] {
			fetch(p.address(), p.size())
		}
	}
}

// Object asks for what a pointer points to, and does not wait. The pointer may be nil.
func Object[T any](pointer *T) {
	if pointer != nil {
		fetch(uintptr(unsafe.Pointer(pointer)), unsafe.Sizeof(*pointer))
	}
}

// Front does so for its first bytes. To take the address of a field would check the pointer, and that waits for the first.
func Front[T any](pointer *T, bytes uintptr) { fetch(uintptr(unsafe.Pointer(pointer)), bytes) }

// Bytes does so for the beginning of a slice.
func Bytes(slice []byte) {
	fetch(uintptr(unsafe.Pointer(unsafe.SliceData(slice))), uintptr(min(len(slice), sliceSize)))
}

// Each does the work for each item in turn, while the next one's footprint is on its way. A footprint may be nil.
func Each[T any](items []T, footprint func(T) *Footprint, work func(int, T)) {
	for _, item := range items {
		Object(footprint(item))
	}
	for i, item := range items {
		if i == 0 {
			footprint(item).Fetch()
		}
		if i+1 < len(items) {
			footprint(items[i+1]).Fetch()
		}
		work(i, item)
	}
}
