package protocol

// ExitLifetime is how many blocks after the height that it signs an exit is valid.
const ExitLifetime Height = 43_200

var errMalformedExit = Malformed.With("an exit pays its signer, has amount 0 and nonce 0, and expires no sooner than block %d", ExitLifetime)

// NewExit returns the request that burns all of a signer's money to its own base
// account. The height is that of a recent block, usually the tip.
//
// An exit has no nonce, so nothing else that the signer has signed can void it.
// What stops it from working twice is the account's turn: the bridge takes an exit
// only if it signs a height no lower than the turn, and then moves the turn above it.
func NewExit(chain Hash, signer Signer, height Height) Request {
	exit := Request{Kind: KindExit, To: signer.Key(), Expiry: height + ExitLifetime}
	exit.Sign(chain, signer)
	return exit
}

// SignedAt returns the height that an exit signs.
func (r *Request) SignedAt() Height { return r.Expiry.Minus(ExitLifetime) }

func (r *Request) isWellFormedExit() bool {
	return r.To == r.From && r.Amount == Everything && r.Nonce == 0 && r.Expiry >= ExitLifetime
}
