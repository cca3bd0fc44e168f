package cold

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"path"
	"time"

	"github.com/minio/minio-go/v7"
)

// abortTime is the longest that a hung bucket holds up a shutdown.
const abortTime = time.Second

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
	if err == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(b.lifetime), abortTime) // a node that stops must not leave parts either
	defer cancel()
	if abortErr := b.client.AbortMultipartUpload(ctx, b.bucket, u.object, u.id); abortErr != nil {
		return fmt.Errorf("uploading: %w; its parts stay, and are billed, since it could not be aborted, which needs the right s3:AbortMultipartUpload: %v", err, abortErr)
	}
	return fmt.Errorf("uploading: %w", err)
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
