// Package webhook tells a shop of its payments, by the Standard Webhooks specification. docs/shops.md has the messages.
//
// A message is on the disk, with the feed's cursor, before it is sent, and stays there until the shop has taken it.
// So the shop hears each at least once and in order, and whatever it has heard of is taken back if a reorg undoes it.
package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// SecretFile is the name, in a sender's directory, of the secret that it shares with the shop.
	SecretFile   = "secret"
	stateFile    = "state.json"
	secretPrefix = "whsec_"

	callTimeout              = 30 * time.Second
	firstPause, longestPause = time.Second, 5 * time.Minute
	// cursorBlocks is how often a quiet feed's cursor is stored. A follower that prunes refuses an old one.
	cursorBlocks = 32
)

// Sender sends one payee's payments to one URL.
type Sender struct {
	URL       string
	Transport http.RoundTripper // which follows no redirect
	Failed    func(err error, pause time.Duration)

	dir      string
	secret   []byte
	state    state
	storedAt protocol.Height
}

type state struct {
	Payee  protocol.Key `json:"payee"`
	Cursor string       `json:"cursor"`
	Unsent []message    `json:"unsent"`
}

type message struct {
	ID   string `json:"id"`
	Body string `json:"body"`
}

// Open reads a directory that the caller has locked, and gives it a secret if it has none.
func Open(dir string, payee protocol.Key) (*Sender, error) {
	s := &Sender{dir: dir, state: state{Payee: payee}}
	stored, err := os.ReadFile(filepath.Join(dir, stateFile))
	if err == nil {
		err = json.Unmarshal(stored, &s.state)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading %s: %w", filepath.Join(dir, stateFile), err)
	}
	if s.state.Payee != payee {
		return nil, protocol.Malformed.With("%s is for the payments of %v: give another directory", dir, s.state.Payee)
	}
	s.secret, err = loadSecret(filepath.Join(dir, SecretFile))
	return s, err
}

func loadSecret(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		secret := make([]byte, sha256.Size)
		rand.Read(secret)
		text = []byte(secretPrefix + base64.StdEncoding.EncodeToString(secret) + "\n")
		err = disk.WriteBytes(path, text, 0o600)
	}
	if err != nil {
		return nil, fmt.Errorf("getting the secret: %w", err)
	}
	secret, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(string(text)), secretPrefix))
	if err != nil || len(secret) < 24 || len(secret) > 64 {
		return nil, protocol.Malformed.With("%s must hold %s and then 24 to 64 bytes in base64", path, secretPrefix)
	}
	return secret, nil
}

// Cursor returns where the feed must go on, or nothing if it has not begun.
func (s *Sender) Cursor() string { return s.state.Cursor }

// Take stores what an update says of the payee's payments, and returns once the shop has taken all of that.
func (s *Sender) Take(ctx context.Context, update wallet.Update) error {
	s.state.Unsent = append(s.state.Unsent, messagesOf(update, s.state.Payee)...)
	if len(s.state.Unsent) == 0 && s.state.Cursor != "" && update.Height < s.storedAt+cursorBlocks {
		return nil
	}
	s.state.Cursor = update.Cursor
	s.storedAt = update.Height
	if err := s.store(); err != nil {
		return err
	}
	return s.Flush(ctx)
}

// Flush sends what is stored, for as long as that takes.
func (s *Sender) Flush(ctx context.Context) error {
	if len(s.state.Unsent) == 0 {
		return nil
	}
	for len(s.state.Unsent) > 0 {
		for pause := firstPause; ; pause = min(2*pause, longestPause) {
			err := s.post(ctx, s.state.Unsent[0])
			if err == nil {
				break
			}
			if ctx.Err() == nil {
				s.Failed(err, pause)
			}
			if !await.Sleep(ctx, pause) {
				return errors.Join(s.store(), ctx.Err())
			}
		}
		s.state.Unsent = s.state.Unsent[1:]
	}
	return s.store()
}

func (s *Sender) store() error {
	content, _ := json.Marshal(s.state) // it is plain data
	if err := disk.WriteBytes(filepath.Join(s.dir, stateFile), content, 0o600); err != nil {
		return fmt.Errorf("storing how far the shop has heard: %w", err)
	}
	return nil
}

func (s *Sender) post(ctx context.Context, m message) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.URL, bytes.NewReader([]byte(m.Body)))
	if err != nil {
		return fmt.Errorf("making the request: %w", err)
	}
	now := strconv.FormatInt(time.Now().Unix(), 10)
	signature := hmac.New(sha256.New, s.secret)
	signature.Write([]byte(m.ID + "." + now + "." + m.Body))
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", m.ID)
	request.Header.Set("Webhook-Timestamp", now)
	request.Header.Set("Webhook-Signature", "v1,"+base64.StdEncoding.EncodeToString(signature.Sum(nil)))
	response, err := s.Transport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("calling the shop: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the shop answered %d", response.StatusCode)
	}
	return nil
}
