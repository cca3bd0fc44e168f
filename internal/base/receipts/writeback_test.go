package receipts

import (
	"errors"
	"syscall"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
)

// sendingFile knows how much has waited to be sent to the disk, and reports a failure to one call, as Linux does.
type sendingFile struct {
	disk.File
	sent, mostUnsent int64
	failure          error
}

func (f *sendingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mostUnsent = max(f.mostUnsent, offset+int64(len(data))-f.sent)
	return f.File.WriteAt(data, offset)
}

func (f *sendingFile) StartWriteback(size int64) error {
	failure := f.failure
	f.failure = nil
	f.sent = size
	return failure
}

func TestReceiptsGoToTheDiskAsTheyComeAndAFailureThereIsNoticed(t *testing.T) {
	table := open(t, new(disktest.Disk))
	file := &sendingFile{File: table.file}
	table.file = file
	for _, r := range []Range{{0, 10_000}, {10_000, 20_000}, {20_000, 60_000}} {
		if err := table.Put(r.From, numbered(r)); err != nil {
			t.Fatal(err)
		}
	}
	if file.mostUnsent > disk.BytesPerSync || !table.Check(Range{0, 60_000}) {
		t.Errorf("a sync could have found %d bytes, and the gaps are %v", file.mostUnsent, table.Gaps())
	}
	file.failure = syscall.EIO
	if err := table.Put(60_000, numbered(Range{60_000, 80_000})); !errors.Is(err, syscall.EIO) || table.Sync() != nil {
		t.Errorf("the failure was reported as %v", err)
	}
	expectGaps(t, "after a failure", table, Range{0, 80_000})
}
