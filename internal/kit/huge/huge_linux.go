package huge

import (
	"bytes"
	"os"

	"golang.org/x/sys/unix"
)

// onRequest is false if the kernel gives huge pages to everyone, or to nobody.
func onRequest() bool {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled") // without it there are none
	return bytes.Contains(setting, []byte("[madvise]"))
}

func advise(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // small pages are only slower
}

// back takes a huge page at a time, since the heap cannot grow during a call. Linux before 5.14 refuses, which is only slower.
func back(address, size uintptr) {
	const step = 2 << 20
	for at := address; at < address+size; at += step {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, min(step, address+size-at), unix.MADV_POPULATE_WRITE)
	}
}

// collapse changes no byte. Linux before 6.1 refuses the second call, and does the same by itself, slowly.
func collapse(address, size uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, size, unix.MADV_HUGEPAGE)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, size, unix.MADV_COLLAPSE)
}
