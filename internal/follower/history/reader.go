package history

import (
	"fmt"
	"sort"
)

// reader reads the log for one goroutine, and keeps the last page that it read.
type reader struct {
	*History
	page page
	// lastTraced is where a request was last found. Those that are asked about together mostly ran at about the same time.
	lastTraced address
}

func (h *History) reader() *reader { return &reader{History: h, page: page{number: -1}} }

// load reads a page, of which the log has at least a part.
func (r *reader) load(number int64) error {
	if number == r.page.number {
		return nil
	}
	size := int(min(pageSize, r.tail.end-number*pageSize))
	sound, err := r.loadUpTo(number, max(size, 0))
	if err == nil && (sound < size || size <= 0) {
		err = r.damaged(fmt.Errorf("page %d of the log is not as it was written", number))
	}
	if err != nil {
		r.page.number = -1
	}
	return err
}

// loadUpTo reads the first size bytes of a page, and returns how many of them are sound.
func (r *reader) loadUpTo(number int64, size int) (sound int, err error) {
	r.page.number = number
	size, err = r.log.read(r.page.bytes[:size], number*pageSize)
	return r.page.parse(size), err
}

// hinted reads the item that a hint leads to, if there is one: a crash can
// leave hints to pages that were lost, and then filled differently.
func (r *reader) hinted(at address) (found item, exists bool, err error) {
	if at > r.tail.trailer || at < r.floor.trailer {
		return item{}, false, nil
	}
	if err := r.load(at.page()); err != nil {
		return item{}, false, err
	}
	i := at - firstOn(at.page())
	if i >= address(r.page.count) {
		return item{}, false, nil
	}
	return r.page.item(int(i)), true, nil
}

// hintedRecord is hinted for a record, which it leaves without its accounts' keys.
func (r *reader) hintedRecord(at address, record *Record) (exists bool, err error) {
	found, exists, err := r.hinted(at)
	if !exists || found.isTrailer() {
		return false, err
	}
	err = r.decode(&found, record)
	return err == nil, err
}

// record reads one that must be there, and leaves it without its accounts' keys.
func (r *reader) record(at address, record *Record) error {
	exists, err := r.hintedRecord(at, record)
	if err == nil && !exists {
		return r.damaged(fmt.Errorf("the log has no record at %d", at))
	}
	return err
}

func (r *reader) decode(found *item, record *Record) error {
	if !record.decode(found) {
		return r.damaged(fmt.Errorf("the record at %d cannot be read", found.at))
	}
	return nil
}

func (r *reader) trailer(at address) (Block, error) {
	found, exists, err := r.hinted(at)
	if err != nil {
		return Block{}, err
	}
	var block Block
	if !exists || !block.decode(&found) {
		return Block{}, r.damaged(fmt.Errorf("the log has no trailer at %d", at))
	}
	return block, nil
}

// appendPage appends a block's records that are on one page, without their accounts' keys.
func (r *reader) appendPage(records []Record, number int64, from, trailer address) ([]Record, error) {
	if err := r.load(number); err != nil {
		return nil, err
	}
	for i := range r.page.count {
		if found := r.page.item(i); found.at >= from && found.at < trailer {
			records = append(records, Record{})
			if err := r.decode(&found, &records[len(records)-1]); err != nil {
				return nil, err
			}
		}
	}
	return records, nil
}

// seek returns the address of a block's record, given its number there.
func (r *reader) seek(first, trailer address, number uint64) (at address, err error) {
	at = first + address(number)
	// Each of the block's pages but the first begins with a frame of its own.
	sort.Search(int(trailer.page()-first.page()), func(i int) bool {
		if err == nil {
			err = r.load(first.page() + 1 + int64(i))
		}
		if err != nil || r.page.frames[0].number > number {
			return true
		}
		at = firstOn(r.page.number) + address(number-r.page.frames[0].number)
		return false
	})
	return at, err
}
