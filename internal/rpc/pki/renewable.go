package pki

import (
	"crypto/tls"
	"log/slog"
	"sync"
	"time"
)

// rereadAfter is how old a Renewable's copy may be before a handshake has it read again.
const rereadAfter = time.Minute

// Renewable is a certificate whose files are replaced while the node runs. One from a
// public authority lasts only weeks, and browsers cannot reach the node once it has expired.
type Renewable struct {
	chainPath string
	keyPath   string
	log       *slog.Logger

	mu          sync.Mutex
	certificate *tls.Certificate
	readAt      time.Time
}

// OpenRenewable reads a certificate as ReadCertificate does.
func OpenRenewable(chainPath, keyPath string, log *slog.Logger) (*Renewable, error) {
	certificate, err := ReadCertificate(chainPath, keyPath)
	if err != nil {
		return nil, err
	}
	return &Renewable{
		chainPath:   chainPath,
		keyPath:     keyPath,
		log:         log,
		certificate: certificate,
		readAt:      time.Now(),
	}, nil
}

// Current returns the newest certificate that could be read. Files that are
// half replaced, or gone, leave the last good one in use.
func (r *Renewable) Current() *tls.Certificate {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.readAt) < rereadAfter {
		return r.certificate
	}
	r.readAt = time.Now()
	renewed, err := ReadCertificate(r.chainPath, r.keyPath)
	if err != nil {
		r.log.Warn("the public certificate cannot be read again, so the old one stays in use", "error", err)
		return r.certificate
	}
	r.certificate = renewed
	return renewed
}

// ShowIn makes a server show the current certificate, in place of its fixed one.
func (r *Renewable) ShowIn(config *tls.Config) {
	config.Certificates = nil
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return r.Current(), nil
	}
}
