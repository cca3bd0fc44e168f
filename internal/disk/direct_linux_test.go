package disk_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

func TestDirectAndCachedAccessesSeeEachOther(t *testing.T) {
	dir := disk.Dir(t.TempDir())
	file, err := dir.Create("before")
	check(t, errors.Join(err, dir.Rename("before", "after")))
	views := []disk.File{file, disk.Direct(file)}
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	upTo := func(most int) int { return random.IntN(most+1) &^ (random.IntN(2) * (disk.PageBytes - 1)) }
	var want []byte
	for range 60 {
		data := make([]byte, upTo(3*disk.BytesPerSync>>random.IntN(6)))
		source.Read(data)
		at := min(upTo(2*len(want)), len(want))
		written, err := views[random.IntN(2)].WriteAt(data, int64(at))
		check(t, err)
		want = append(want, data[copy(want[at:], data):written]...)

		for _, view := range views {
			at := upTo(len(want))
			read, err := view.ReadAt(data, int64(at))
			if !bytes.Equal(data[:read], want[at:min(at+len(data), len(want))]) || (read < len(data)) != (err == io.EOF) {
				t.Fatalf("reading %d bytes at %d of %d gave %d: %v", len(data), at, len(want), read, err)
			}
		}
	}
	check(t, file.Close())
	if _, err := views[1].WriteAt(make([]byte, disk.PageBytes), 0); !errors.Is(err, os.ErrClosed) {
		t.Fatalf("a write after Close gives %v", err)
	}
}

func TestAStreamLeavesOnlyItsEndsInTheCache(t *testing.T) {
	dir := t.TempDir()
	var system unix.Statfs_t
	check(t, unix.Statfs(dir, &system))
	if system.Type != unix.EXT4_SUPER_MAGIC {
		t.Skip("other file systems may cache it all the same")
	}
	const pages = 220
	file, err := disk.Dir(dir).Create("file")
	check(t, err)
	defer file.Close()
	check(t, disk.Stream(file, 100, disk.Throttle{}, disk.Bytes(make([]byte, pages*disk.PageBytes-200))))

	opened, err := os.Open(filepath.Join(dir, "file"))
	check(t, err)
	defer opened.Close()
	mapped, err := unix.Mmap(int(opened.Fd()), 0, pages*disk.PageBytes, unix.PROT_READ, unix.MAP_SHARED)
	check(t, err)
	defer unix.Munmap(mapped)
	var present [pages]byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(len(mapped)), uintptr(unsafe.Pointer(&present)))
	if cached := bytes.Count(present[:], []byte{1}); errno != 0 || cached > 2 {
		t.Fatalf("%d pages are cached: %v", cached, errno)
	}
}
