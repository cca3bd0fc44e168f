package follower

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strconv"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
)

// A large state's image lies in numbered files in imageDir. Only the checkpoint says where each blob is, and has its checksum.
// A file is synced before a checkpoint names it, never changes, and goes once a durable checkpoint has left it out.
const (
	imageDir      = "image"
	blobFileBytes = 32 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// filedBlob is a part of such a file.
type filedBlob struct {
	files        *blobFiles
	file         uint64
	offset, size int64
	sum          uint32
}

// blobFiles is imageDir.
type blobFiles struct {
	disk.FS
	readFailure
}

func openBlobFiles(dir disk.FS) (*blobFiles, error) {
	sub, err := dir.Sub(imageDir)
	if err != nil {
		return nil, fmt.Errorf("opening the checkpoint's image: %w", err)
	}
	return &blobFiles{FS: sub}, nil
}

func blobFileName(number uint64) string { return strconv.FormatUint(number, 10) }

func (b *filedBlob) Size() int { return int(b.size) }

func (b *filedBlob) Read(from, to int) ([]byte, error) {
	file, err := b.files.Open(blobFileName(b.file))
	if err != nil {
		b.files.note(err)
		return nil, fmt.Errorf("opening a file of its image: %w", err)
	}
	defer file.Close()
	data := make([]byte, b.size)
	if _, err := disk.Direct(file).ReadAt(data, b.offset); err != nil {
		b.files.note(err)
		return nil, fmt.Errorf("reading file %d of its image: %w", b.file, err)
	}
	if crc32.Checksum(data, castagnoli) != b.sum {
		return nil, fmt.Errorf("file %d of its image fails its checksum", b.file)
	}
	return data[from:to:to], nil
}

func writeBlobNames(w *codec.Writer, blobs []blob.Blob) {
	w.Len(len(blobs))
	for _, each := range blobs {
		b := each.(*filedBlob)
		for _, number := range []uint64{b.file, uint64(b.offset), uint64(b.size), uint64(b.sum)} {
			w.Uint(number)
		}
	}
}

func (f *blobFiles) readNames(r *codec.Reader) (blobs []blob.Blob) {
	for range r.Each {
		blobs = append(blobs, &filedBlob{files: f, file: r.Uint(), offset: int64(r.Uint()), size: int64(min(r.Uint(), blob.MaxSize)), sum: uint32(r.Uint())})
	}
	return blobs
}

// keepOnly deletes the files that hold none of some blobs.
func (f *blobFiles) keepOnly(blobs []blob.Blob) error {
	named := map[string]bool{}
	for _, b := range blobs {
		named[blobFileName(b.(*filedBlob).file)] = true
	}
	names, err := f.List()
	for i := 0; i < len(names) && err == nil; i++ {
		if !named[names[i]] {
			err = f.RemoveAll(names[i])
		}
	}
	if err != nil {
		return fmt.Errorf("deleting the old files of the checkpoint's image: %w", err)
	}
	return nil
}

// blobWriter is the blob.Namer of one checkpoint.
type blobWriter struct {
	io.Writer // takes nothing
	files     *blobFiles
	throttle  disk.Throttle
	number    uint64    // of the last file
	file      disk.File // nil between files
	end       int64
	named     []blob.Blob
}

func (f *blobFiles) newWriter(throttle disk.Throttle) (*blobWriter, error) {
	names, err := f.List()
	if err != nil {
		return nil, fmt.Errorf("listing the checkpoint's image: %w", err)
	}
	throttle.WritebackOnly = true // each file is synced once, or a first image would take 45,000 syncs before the follower answers
	w := &blobWriter{Writer: io.Discard, files: f, throttle: throttle}
	for _, name := range names {
		number, _ := strconv.ParseUint(name, 10, 63) // any other file is not ours
		w.number = max(w.number, number)
	}
	return w, nil
}

func (w *blobWriter) WriteBlob(data []byte) (blob.Blob, error) {
	if w.file == nil {
		w.number++
		file, err := w.files.Create(blobFileName(w.number))
		if err != nil {
			return nil, err // as it is: it names the operation and the path
		}
		w.file = file
		w.end = 0
	}
	written := &filedBlob{files: w.files, file: w.number, offset: w.end, size: int64(len(data)), sum: crc32.Checksum(data, castagnoli)}
	err := disk.Stream(w.file, w.end, w.throttle, disk.Bytes(data))
	w.end += written.size
	if err == nil && w.end >= blobFileBytes {
		err = w.Separate()
	}
	return written, err // as it is: it names the operation and the path
}

func (w *blobWriter) Separate() error {
	file := w.file
	if file == nil {
		return nil
	}
	w.file = nil
	return errors.Join(file.Sync(), file.Close())
}

func (w *blobWriter) NameBlobs(blobs []blob.Blob) error {
	w.named = blobs
	return cmp.Or(w.Separate(), w.files.Sync())
}
