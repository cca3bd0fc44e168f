package disk

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which skips the file system's journal when only data has changed.
func (f *osFile) Sync() error {
	for {
		err := unix.Fdatasync(int(f.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
		}
	}
}

// StartWriteback waits for the previous one, which bounds how much can be on its way.
func (f *osFile) StartWriteback(size int64) error {
	return f.writeBack(size, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
}

// finishWriteback hands the whole file to the disk. Unlike Sync, it costs nothing if there is nothing to write.
func (f *osFile) finishWriteback() error {
	return f.writeBack(0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}

// writeBack trusts sync_file_range only on ext4. Some file systems take the
// call and do nothing, and some kernels lack it, so elsewhere this is a whole Sync.
func (f *osFile) writeBack(size int64, flags int) error {
	fd := int(f.Fd())
	var system unix.Statfs_t
	if err := unix.Fstatfs(fd, &system); err != nil || system.Type != unix.EXT4_SUPER_MAGIC {
		return f.Sync()
	}
	err := unix.SyncFileRange(fd, 0, size, flags)
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EINTR) {
		return f.Sync()
	}
	if err != nil {
		return &os.PathError{Op: "sync_file_range", Path: f.Name(), Err: err}
	}
	return nil
}

func (f *osFile) Evict()            { f.advise(unix.FADV_DONTNEED) }
func (f *osFile) DisableReadahead() { f.advise(unix.FADV_RANDOM) }

// advise may fail unnoticed, as on a file that was closed meanwhile.
func (f *osFile) advise(advice int) {
	conn, err := f.SyscallConn()
	if err != nil {
		return
	}
	_ = conn.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), 0, 0, advice) })
}

// reopenDirect does not go by the file's name, which may have changed. It returns nil if it fails.
func reopenDirect(file *os.File) (direct *os.File) {
	conn, err := file.SyscallConn()
	if err != nil {
		return nil
	}
	_ = conn.Control(func(fd uintptr) {
		again, err := unix.Open(fmt.Sprint("/proc/self/fd/", fd), unix.O_RDWR|unix.O_DIRECT|unix.O_CLOEXEC, 0)
		if err == nil {
			direct = os.NewFile(uintptr(again), file.Name())
		}
	})
	return direct
}

// birthOf returns when a file was created, or nothing if that is unknown. No system call can set it.
func birthOf(path string) string {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat)
	if err != nil || stat.Mask&unix.STATX_BTIME == 0 || stat.Btime.Sec == 0 {
		return ""
	}
	return fmt.Sprintf("%d.%09d", stat.Btime.Sec, stat.Btime.Nsec)
}

// blockBytes returns the unit of a file system's counts. Bsize is only the size that it likes to be read in: 1 MiB on virtiofs.
func blockBytes(system *syscall.Statfs_t) uint64 { return uint64(cmp.Or(system.Frsize, system.Bsize)) }

// Punch frees the room of a real file's first bytes, which then read as zeros. It does nothing where that cannot be done.
func Punch(file File, size int64) error {
	f, isReal := file.(*osFile)
	if !isReal || size == 0 {
		return nil
	}
	err := unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, size)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return &os.PathError{Op: "fallocate", Path: f.Name(), Err: err}
	}
	return nil
}

func (f *osFile) allocate(offset, bytes int64) error {
	for {
		err := unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, bytes)
		if err == nil {
			return nil
		} else if !errors.Is(err, unix.EINTR) {
			return &os.PathError{Op: "fallocate", Path: f.Name(), Err: err}
		}
	}
}

// FirstData returns an offset below which a file has only a hole.
func FirstData(file *os.File) int64 {
	offset, _ := file.Seek(0, unix.SEEK_DATA) // 0 is always right
	return offset
}
