package disk

import "errors"

// Reserver is a [File] on a disk that can fill, as every real one is.
type Reserver interface {
	// Reserve takes room for so many bytes beyond end, where the content ends. It may lengthen the file with zeros.
	Reserve(end, bytes int64) error
}

func (f *osFile) Reserve(end, bytes int64) error {
	err := f.allocate(end, bytes)
	if errors.Is(err, errors.ErrUnsupported) {
		_, err = f.WriteAt(make([]byte, bytes), end)
	}
	return err // as it is: it names the operation and the file
}
