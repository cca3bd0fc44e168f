package cold

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"path"

	"github.com/minio/minio-go/v7"
)

// put sends the parts itself, since for Google's hosts the library refuses content of unknown size.
func (b *Bucket) put(name string, write func(io.Writer) error) error {
	object := path.Join(b.folder, name)
	id, err := b.client.NewMultipartUpload(b.lifetime, b.bucket, object, minio.PutObjectOptions{})
	if err != nil {
		return fmt.Errorf("starting an upload: %w", err)
	}
	u := &upload{Bucket: b, object: object, id: id}
	err = write(u)
	if err == nil {
		err = u.sendPart()
	}
	if err == nil {
		_, err = b.client.CompleteMultipartUpload(b.lifetime, b.bucket, u.object, u.id, u.sent, minio.PutObjectOptions{})
	}
	if err != nil {
		_ = b.client.AbortMultipartUpload(b.lifetime, b.bucket, u.object, u.id) // parts that stay only take room
		return fmt.Errorf("uploading: %w", err)
	}
	return nil
}

// upload is an object that is being written.
type upload struct {
	*Bucket
	object, id string
	part       []byte
	sent       []minio.CompletePart
}

func (u *upload) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		if room := int(u.partSize) - len(u.part); room == 0 {
			err = u.sendPart()
		} else {
			piece := b[written:min(len(b), written+room)]
			u.part = append(u.part, piece...)
			written += len(piece)
		}
	}
	return written, err
}

func (u *upload) sendPart() error {
	sum := md5.Sum(u.part) // unlike the newer checksums, this is known to every such server
	options := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(sum[:])}
	number := len(u.sent) + 1
	stored, err := u.client.PutObjectPart(u.lifetime, u.bucket, u.object, u.id, number, bytes.NewReader(u.part), int64(len(u.part)), options)
	if err != nil {
		return fmt.Errorf("part %d: %w", number, err)
	}
	u.sent = append(u.sent, minio.CompletePart{PartNumber: number, ETag: stored.ETag})
	u.part = u.part[:0]
	return nil
}
