package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestOfTwoOutputsAtOnceTheLastIsLeftWhole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export")
	err := WriteOutput(path, func(w io.Writer) error {
		return errors.Join(WriteOutput(path, Bytes([]byte("the quick one"))), Bytes([]byte("slow"))(w))
	})
	if content, _ := os.ReadFile(path); err != nil || string(content) != "slow" {
		t.Errorf("the file holds %q: %v", content, err)
	}
}

func TestOutputToADescriptorKeepsWhatItsFileHolds(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(Bytes([]byte("before "))(file), WriteOutput(fmt.Sprint("/dev/fd/", file.Fd()), Bytes([]byte("output"))), Bytes([]byte(" after"))(file), file.Close())
	if content, _ := os.ReadFile(path); err != nil || string(content) != "before output after" {
		t.Errorf("it holds %q: %v", content, err)
	}
}
