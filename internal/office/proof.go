package office

import (
	"encoding/hex"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// proofLife is how long a rider's signed question is good for. It allows for wrong clocks, hers and the office's.
const proofLife = 24 * time.Hour

func debtsStatement(agency *gate.Agency, timeMs int64) []byte {
	return slices.Concat(agency.Chain[:], agency.Key[:], number(uint64(timeMs)))
}

// ProveRider returns the query with which the office shows a rider her debts.
func ProveRider(agency *gate.Agency, rider protocol.Signer, now time.Time) url.Values {
	signature := rider.SignStatement(protocol.TopicDebts, debtsStatement(agency, now.UnixMilli()))
	return url.Values{"time": {strconv.FormatInt(now.UnixMilli(), 10)}, "signature": {hex.EncodeToString(signature[:])}}
}

// checkProof refuses a query unless a key has signed it lately.
func (o *Office) checkProof(key protocol.Key, query url.Values) error {
	timeMs, timeErr := strconv.ParseInt(query.Get("time"), 10, 64)
	signature, err := hex.DecodeString(query.Get("signature"))
	switch {
	case timeErr != nil || err != nil || len(signature) != len(protocol.Signature{}):
		return protocol.Malformed.With("time must be in Unix milliseconds, and signature in hexadecimal")
	case !key.Stated(protocol.TopicDebts, debtsStatement(o.Agency(), timeMs), protocol.Signature(signature)):
		return protocol.BadSignature.With("the rider did not sign this question")
	case o.config.Now().Sub(time.UnixMilli(timeMs)).Abs() > proofLife:
		return protocol.Expired.With("the question's time is over a day from the office's")
	}
	return nil
}
