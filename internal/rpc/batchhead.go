package rpc

import (
	"encoding/base64"
	"net/http"

	"github.com/kestrel-transit/kestrel/protocol"
)

// These carry the head of a batch that a Submit call holds, and the sequencer's proof that it is
// the sender. A base node can check that before it reads the megabytes behind it.
const (
	batchHeadHeader   = "Kestrel-Batch-Head"
	senderProofHeader = "Kestrel-Sender-Proof"
)

// SetBatchHead puts the head of a transaction among a call's headers, if it is a batch.
func SetBatchHead(header http.Header, tx []byte) {
	if isBatch(tx) {
		header.Set(batchHeadHeader, base64.StdEncoding.EncodeToString(tx[:protocol.BatchHeadSize]))
	}
}

// SetSenderProof puts the sequencer's proof for a transaction among a call's headers, if it is a batch.
func SetSenderProof(header http.Header, sequencer protocol.Signer, tx []byte) {
	if isBatch(tx) {
		proof := protocol.NewSenderProof(sequencer, tx)
		header.Set(senderProofHeader, base64.StdEncoding.EncodeToString(proof[:]))
	}
}

func isBatch(tx []byte) bool {
	const kindAt = len(protocol.Hash{})
	return len(tx) >= protocol.BatchHeadSize && protocol.Kind(tx[kindAt]) == protocol.KindBatch
}

// BatchHead returns what SetBatchHead and SetSenderProof put there, or nils unless both did.
func BatchHead(header http.Header) ([]byte, *protocol.Signature) {
	head, err := base64.StdEncoding.DecodeString(header.Get(batchHeadHeader))
	if err != nil || len(head) != protocol.BatchHeadSize {
		return nil, nil
	}
	proof, err := base64.StdEncoding.DecodeString(header.Get(senderProofHeader))
	if err != nil || len(proof) != len(protocol.Signature{}) {
		return nil, nil
	}
	return head, (*protocol.Signature)(proof)
}
