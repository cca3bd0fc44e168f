package rpc

import (
	"encoding/base64"
	"net/http"

	"github.com/kestrel-transit/kestrel/protocol"
)

// batchHeadHeader carries the signed head of a batch that a Submit call holds. A base node
// can check that before it reads the megabytes behind it.
const batchHeadHeader = "Kestrel-Batch-Head"

// SetBatchHead puts the head of a transaction among a call's headers, if it is a batch.
func SetBatchHead(header http.Header, tx []byte) {
	const kindAt = len(protocol.Hash{})
	if len(tx) >= protocol.BatchHeadSize && protocol.Kind(tx[kindAt]) == protocol.KindBatch {
		header.Set(batchHeadHeader, base64.StdEncoding.EncodeToString(tx[:protocol.BatchHeadSize]))
	}
}

// BatchHead returns what SetBatchHead put there, or nil.
func BatchHead(header http.Header) []byte {
	head, err := base64.StdEncoding.DecodeString(header.Get(batchHeadHeader))
	if err != nil || len(head) != protocol.BatchHeadSize {
		return nil
	}
	return head
}
