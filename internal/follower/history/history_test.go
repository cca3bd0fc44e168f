package history

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The follower's tests drive this package with whole chains. These are for the
// states of a disk that those would reach only by luck.

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// add appends a block that observes the given IDs, and returns its hash.
func add(h *History, fork uint64, ids ...protocol.Hash) protocol.Hash {
	header := protocol.Header{Height: h.next(), Fork: fork}
	draft := must(h.Begin(&header))
	for _, id := range ids {
		draft.Add(Record{Step: Observed, ID: id, Queued: true})
	}
	check(draft.Commit())
	return header.Hash()
}

func spoil(files disk.FS, offset int64) {
	log := must(must(files.Sub(logDir)).Open(segmentName(0)))
	must(log.WriteAt([]byte("spoilt"), offset+10))
	check(log.Close())
}

func TestWhatACrashLeavesBehindIsNotBelieved(t *testing.T) {
	files := new(disktest.Disk)
	h := must(Open(files, nil))
	add(h, 0)
	snapshot := h.Snapshot()
	lost := protocol.Hash{1}
	add(h, 0, lost)
	leftover := add(h, 0, protocol.Hash{2})
	check(errors.Join(h.Sync(), h.Close()))
	spoil(files, snapshot.tail.end) // the index now knows more than the log, and a whole block lies beyond a hole

	h = must(Open(files, snapshot))
	add(h, 1, protocol.Hash{3}) // fills the hole exactly
	if trace := must(h.Trace([]protocol.Hash{lost}))[0]; trace != (Trace{}) {
		t.Errorf("a stale hint led to %+v", trace)
	}
	check(h.Close())

	h = must(Open(files, nil))
	defer h.Close()
	if _, found, err := h.FindBlock(leftover); found || err != nil {
		t.Errorf("a block from before the crash came back as part of the log: %v", err)
	}
}

func TestIDsThatBeginAlikeAreKeptApart(t *testing.T) {
	h := must(Open(new(disktest.Disk), nil))
	defer h.Close()
	add(h, 0, protocol.Hash{31: 1})
	add(h, 0, protocol.Hash{31: 2})
	traces := must(h.Trace([]protocol.Hash{{31: 1}, {31: 2}, {31: 3}}))
	if traces[0].Outcome.Height != 0 || traces[1].Outcome.Height != 1 || traces[2].Outcome != nil {
		t.Fatalf("the traces are %+v", traces)
	}
}

func TestDamageThatAReaderFindsStopsTheWriter(t *testing.T) {
	files := new(disktest.Disk)
	h := must(Open(files, nil))
	defer h.Close()
	add(h, 0, protocol.Hash{1})
	spoil(files, 0)
	_, readErr := h.Trace([]protocol.Hash{{1}})
	_, writeErr := h.Begin(&protocol.Header{Height: 1})
	if !errors.Is(readErr, ErrDamaged) || !errors.Is(writeErr, ErrDamaged) {
		t.Fatalf("reading gives %v, and writing %v", readErr, writeErr)
	}
}

func TestASnapshotOfAnotherLogIsRefused(t *testing.T) {
	disks := []disk.FS{new(disktest.Disk), new(disktest.Disk)}
	snapshots := make([]*Snapshot, 2)
	for i, files := range disks {
		h := must(Open(files, nil))
		add(h, 0, protocol.Hash{byte(i)})
		add(h, 0)
		snapshots[i] = h.Snapshot()
		check(errors.Join(h.Sync(), h.Close()))
	}
	if _, err := Open(disks[0], snapshots[1]); !errors.Is(err, ErrDamaged) {
		t.Fatalf("opening gives %v", err)
	}
}

// extremes are records with every number at its greatest.
func extremes() []Record {
	const most = math.MaxUint64
	party := Party{Open: true, Listed: true, anchored: true, Account: math.MaxUint32, Balance: most, previous: 1}
	records := []Record{
		{Kind: protocol.KindPay, Poster: protocol.KindBatch, Attempt: most, Parties: Parties{party, {Open: true, Listed: true, Account: 1}}},
		{Kind: protocol.KindPay, Queued: true, QueueIndex: most, QueuedAt: most, Parties: Parties{{Open: true, Account: 1}, party}},
		{Kind: protocol.KindBurn, Poster: protocol.KindLastCall, To: protocol.Key{3}, Queued: true, QueueIndex: 1, Burn: most, Parties: Parties{party}},
		{Kind: protocol.KindBurn, Failure: protocol.BelowFee, UsedTry: true, Parties: Parties{party}},
		{Kind: protocol.KindPay, Failure: protocol.Declined, From: protocol.Key{2}, Attempt: most, Queued: true, QueueIndex: most, QueuedAt: most, Burn: most},
	}
	for i := range records {
		records[i].Step = Executed
		records[i].ID = protocol.Hash{1}
		records[i].Amount = most
		records[i].Nonce = most
	}
	return records
}

func TestEveryRecordFitsInAnItem(t *testing.T) {
	for _, r := range extremes() {
		var got Record
		if body := r.append(nil, maxCounter); !got.decode(&item{at: maxCounter, body: body}) || got != r || len(body) > maxItemSize {
			t.Errorf("%+v came back from %d bytes as %+v", r, len(body), got)
		}
	}
}

// sealedPage returns the second page of a log, with one frame that has this content.
func sealedPage(content []byte) *page {
	content = content[:min(len(content), pageSize-frameSizeLen-crc32.Size)]
	frame := append(binary.BigEndian.AppendUint16(nil, uint16(frameSizeLen+len(content)+crc32.Size)), content...)
	return parsedPage(append(binary.BigEndian.AppendUint32(frame, frameChecksum(pageSize, frame)), content...))
}

func parsedPage(data []byte) *page {
	p := &page{number: 1}
	p.parse(copy(p.bytes[:], data))
	return p
}

func FuzzPage(f *testing.F) {
	records := extremes()
	trailer := Block{Height: 1, TimeMs: 2, Hash: protocol.Hash{2}, Parent: protocol.Hash{3}, Records: uint64(len(records)), Doubtful: true, first: 5, sum: 6}
	var w framer
	w.begin(tail{end: pageSize}, frameHead{height: trailer.Height, timeMs: trailer.TimeMs, position: 3})
	for _, r := range records {
		w.add(r.append(nil, w.next))
	}
	trailer.trailer = w.next
	w.add(trailer.append(nil))
	seed := sealedPage(w.buffer[frameSizeLen:])
	for i, want := range records {
		want.Height = trailer.Height
		want.TimeMs = trailer.TimeMs
		want.Position = protocol.Position(3 + i)
		if got := (Record{}); !got.decode(new(seed.item(i))) || got != want {
			f.Fatalf("%+v reads as %+v", want, got)
		}
	}
	if got := (Block{}); !got.decode(new(seed.item(len(records)))) || got != trailer {
		f.Fatalf("%+v reads as %+v", trailer, got)
	}
	f.Add(w.buffer[frameSizeLen:])
	f.Add(seed.bytes[:])
	f.Fuzz(func(t *testing.T, data []byte) {
		// The second has its size and checksum repaired, to let the fuzzer past them.
		for _, p := range []*page{parsedPage(data), sealedPage(data)} {
			for i := range p.count {
				checkSurvivesWriting(t, p.item(i))
			}
		}
	})
}

func checkSurvivesWriting(t *testing.T, found item) {
	again := found
	if r := [2]Record{}; r[0].decode(&found) {
		again.body = r[0].append(nil, found.at)
		if !r[1].decode(&again) || r[0] != r[1] || found.isTrailer() {
			t.Fatalf("%+v does not survive being written", r[0])
		}
	} else if b := [2]Block{}; b[0].decode(&found) {
		again.body = b[0].append(nil)
		if !b[1].decode(&again) || b[0] != b[1] {
			t.Fatalf("%+v does not survive being written", b[0])
		}
	}
}

func TestAHugeBlockIsIndexedAsItIsWritten(t *testing.T) {
	dir := t.TempDir()
	idOf := func(i int) (id protocol.Hash) {
		binary.BigEndian.PutUint64(id[:], uint64(i)*0x9e3779b97f4a7c15)
		return id
	}
	const records = hintsPerAdd * 3 / 4 // each has two hints
	h := must(Open(disk.Dir(dir), nil))
	draft := must(h.Begin(&protocol.Header{}))
	for i := range records {
		id := idOf(i)
		record := Record{Step: Imported, ID: id, Burn: protocol.BurnIndex(i)}
		copy(record.To[protocol.KeySize-8:], id[:])
		draft.Add(record)
		waiting := 0
		for _, hints := range h.hints {
			waiting += len(hints)
		}
		if waiting > hintsPerAdd {
			t.Fatalf("%d hints are waiting for the end of the block", waiting)
		}
	}
	check(errors.Join(draft.Commit(), h.log.sync()))
	snapshot := h.Snapshot()
	check(h.Close()) // the index loses what it had not flushed

	h = must(Open(disk.Dir(dir), snapshot))
	defer h.Close()
	for _, i := range []int{0, hintsPerAdd/2 - 1, hintsPerAdd / 2, records - 1} {
		if burn := must(h.Trace([]protocol.Hash{idOf(i)}))[0].Burn; burn == nil || burn.Burn != protocol.BurnIndex(i) {
			t.Errorf("burn %d is traced to %+v", i, burn)
		}
		var recipient protocol.Key
		copy(recipient[protocol.KeySize-8:], new(idOf(i))[:])
		if burns := must(h.BurnsFor(&recipient, protocol.BurnIndex(i), 1)); len(burns) != 1 || burns[0] != protocol.BurnIndex(i) {
			t.Errorf("the recipient of burn %d has the burns %v", i, burns)
		}
	}
}
