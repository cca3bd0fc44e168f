package test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devnet"
)

// W11.
func TestAnExportGoesThroughALinkOrAPipe(t *testing.T) {
	s := newWorld(t, devnet.Config{Base: 1}, "base").shell()
	dir := t.TempDir()
	old := s.writeFile("old.bin", "last year's")
	for target, link := range map[string]string{old: "to-old", "new.bin": "to-new"} {
		link = filepath.Join(dir, link)
		s.must(os.Symlink(target, link))
		s.run("replay --export %s", link)
		kept, _ := os.Readlink(link)
		s.check(kept == target && strings.HasPrefix(readFile(t, link), "kestrel export"), kept)
	}

	pipe := filepath.Join(dir, "pipe")
	s.must(syscall.Mkfifo(pipe, 0o600))
	piped := make(chan []byte, 1)
	go func() {
		all, _ := os.ReadFile(pipe)
		piped <- all
	}()
	s.run("replay --export %s", pipe)
	found, err := os.Stat(pipe)
	s.check(err == nil && !found.Mode().IsRegular(), found)
	s.run("replay %s", s.writeFile("piped.bin", string(<-piped)))
}
