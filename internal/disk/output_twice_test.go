package disk

import (
	"errors"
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
