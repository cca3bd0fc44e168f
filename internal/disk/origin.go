package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// originName is a file that holds its own time of birth. The file system keeps that time through a
// reboot, a remount, a rename and a change of owner, and gives a copy a new one (journal/decisions/117).
const originName = "origin"

// IsCopy reports whether a directory's files have been copied since [MarkOriginal]. It cannot tell, and
// says no, after a snapshot of the whole volume, or if the file system keeps no times of birth.
func IsCopy(dir string) (bool, error) {
	path := filepath.Join(dir, originName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, fmt.Errorf("reading the data directory's origin: %w", err)
	}
	recorded, whole := strings.CutSuffix(string(content), "\n")
	born := birthOf(path)
	return whole && recorded != "" && born != "" && born != recorded, nil
}

// MarkOriginal makes a directory one that is no copy. If a crash cuts it short, it is still none, or as it was.
func MarkOriginal(dir string) error { return markOrigin(dir, birthOf) }

// MarkCopy makes a directory count as a copy until [MarkOriginal].
func MarkCopy(dir string) error {
	if copied, err := IsCopy(dir); copied || err != nil { // a crash in the rewriting would make it an original
		return err
	}
	if err := markOrigin(dir, func(string) string { return "elsewhere" }); err != nil {
		return err
	}
	return SyncDir(dir)
}

func markOrigin(dir string, birth func(path string) string) error {
	path := filepath.Join(dir, originName)
	content, err := os.ReadFile(path)
	if err == nil && string(content) == birth(path)+"\n" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return fmt.Errorf("marking the data directory's origin: %w", err)
	}
	_, err = file.WriteString(birth(path) + "\n")
	return errors.Join(err, file.Sync(), file.Close())
}
