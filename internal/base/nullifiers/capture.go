package nullifiers

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
)

// Capture is a set as it was at one moment. It is copy-on-write: a page that
// changes before it has been written out is first put aside, on disk, so a slow
// snapshot holds no memory.
type Capture struct {
	set   *Set
	pages uint64

	// The set's mutex guards these.
	next      uint64 // the pages below have been written out
	originals pageFile
	err       error
}

// Capture takes no time. The result must be closed.
func (s *Set) Capture() *Capture {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := &Capture{set: s, pages: s.pages, originals: pageFile{create: s.config.Scratch}, err: s.err}
	s.captures = append(s.captures, c)
	return c
}

// preserve is called before a page changes.
func (c *Capture) preserve(number uint64, p *page) {
	if c.err == nil && c.next <= number && number < c.pages && !c.originals.holds(number) {
		c.err = c.originals.write(number, p)
	}
}

// Write writes the captured set, once, while the live one goes on changing.
func (c *Capture) Write(w *codec.Writer) error {
	w.Uint(c.pages)
	var p page
	for number := range c.pages {
		if err := c.copyPage(number, &p); err != nil {
			return fmt.Errorf("saving page %d of the nullifiers: %w", number, err)
		}
		w.Bytes(bytes.TrimRight(p.bits(), "\x00"))
	}
	return nil
}

// copyPage leaves the cache alone, which holds the pages that claims are using.
func (c *Capture) copyPage(number uint64, p *page) error {
	s := c.set
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.next = number + 1
	cached := s.cache[number%uint64(s.config.CachePages)]
	switch {
	case c.err != nil || s.err != nil:
		return errors.Join(c.err, s.err)
	case c.originals.holds(number):
		return c.originals.read(number, p)
	case cached != nil && cached.number == number:
		*p = cached.page
		return nil
	}
	return s.spilled.read(number, p)
}

// Close gives up the capture.
func (c *Capture) Close() {
	s := c.set
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.originals.close()
	s.captures = slices.DeleteFunc(s.captures, func(other *Capture) bool { return other == c })
	s.releaseIfUnused()
}

// Read reads what Capture.Write wrote. The caller checks the set's Err as well as r.
func Read(r *codec.Reader, config Config) *Set {
	s := New(config)
	for range r.Each {
		number := s.pages
		s.pages++
		bits := r.Bytes()
		if len(bits) > checksumAt {
			r.Fail(fmt.Errorf("page %d of the nullifiers has %d bytes", number, len(bits)))
		}
		if len(bits) == 0 {
			continue
		}
		cached := s.load(number)
		if cached != nil {
			copy(cached.page.bits(), bits)
			cached.dirty = true
		}
	}
	return s
}
