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
