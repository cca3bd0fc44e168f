package wallet

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"filippo.io/age"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/internal/wallet/seed"
	"github.com/kestrel-transit/kestrel/protocol"
)

const keySuffix = ".key"

var (
	// validName keeps a name from being taken for a path or a whole address.
	validName = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_-]{0,39}$`)
	// phoneSuffix picks another phone of a stored key's seed, as in savings:2.
	phoneSuffix = regexp.MustCompile(`^(.+):([0-9]{1,9})$`)
	// addressLike matches what was meant for an address or a key in hexadecimal, rather than a name or a path.
	addressLike = regexp.MustCompile(`^(?i:kes1)|^[^/]{41,}$`)
)

// Store is a directory of keys and of what they have signed, private to its owner. Any
// number of processes may use it at once.
//
// Its methods take a key as who: a name or the path of a key file, and perhaps
// a colon and the number of another phone of the same seed.
type Store struct {
	Dir string
	// Passphrase is called when an encrypted key has to be opened.
	Passphrase func(name string) (string, error)
}

// PrivateKey is an Ed25519 private key, as RFC 8032 defines it.
type PrivateKey = [32]byte

// ParsePrivateKey reads a private key in hexadecimal. Its error never repeats the text.
func ParsePrivateKey(text string) (PrivateKey, error) {
	private, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(private) != len(PrivateKey{}) {
		return PrivateKey{}, protocol.Malformed.With("a private key is 64 hexadecimal digits; for a backup's words, use `kestrel key restore`")
	}
	return PrivateKey(private), nil
}

// Stored describes a key without giving it away.
type Stored struct {
	Name      string       `json:"name"`
	Key       protocol.Key `json:"key"`
	Phone     *seed.Phone  `json:"phone,omitempty"` // nil for a lone private key, which has no seed
	Encrypted bool         `json:"encrypted"`
	Path      string       `json:"path"`
}

// keyFile holds the address in the clear, so that looking needs no passphrase.
// Its secret is a seed's words if Phone is set, and otherwise a private key in hexadecimal.
type keyFile struct {
	Key    string      `json:"key"` // an address; older files have hexadecimal
	Phone  *seed.Phone `json:"phone,omitempty"`
	Secret string      `json:"seed,omitempty"`
	Sealed []byte      `json:"sealed_seed,omitempty"` // the secret as an age file, encrypted to a passphrase

	address protocol.Key // Key, parsed
}

func fileOfPrivateKey(private PrivateKey) keyFile {
	return keyFile{address: protocol.NewSigner(private).Key(), Secret: hex.EncodeToString(private[:])}
}

func fileOfPhone(root *seed.Seed, phone seed.Phone) keyFile {
	return keyFile{address: root.Signer(phone).Key(), Phone: &phone, Secret: root.Words()}
}

// Add stores a lone private key under a new name, encrypted unless passphrase is empty.
func (s *Store) Add(name string, private PrivateKey, passphrase string) (Stored, error) {
	return s.add(name, fileOfPrivateKey(private), passphrase)
}

// AddPhone stores a seed under a new name, which then stands for one of its phones.
// It is encrypted unless passphrase is empty.
func (s *Store) AddPhone(name string, root *seed.Seed, phone seed.Phone, passphrase string) (Stored, error) {
	return s.add(name, fileOfPhone(root, phone), passphrase)
}

func (s *Store) add(name string, file keyFile, passphrase string) (Stored, error) {
	if !validName.MatchString(name) || addressLike.MatchString(name) {
		return Stored{}, protocol.Malformed.With("a name is a letter and then up to 39 letters, digits, - and _, and does not start as an address does")
	}
	file.Key = file.address.String()
	if passphrase != "" {
		sealed, err := seal(file.Secret, passphrase)
		if err != nil {
			return Stored{}, fmt.Errorf("encrypting the key: %w", err)
		}
		file.Sealed = sealed
		file.Secret = ""
	}
	path := s.path(name)
	err := disk.WhileLocked(filepath.Dir(path), func() error {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return cmp.Or(err, NameTaken.With("there is already a key called %s, and a key is never overwritten", name))
		}
		return disk.WriteFile(path, func(w io.Writer) error { return json.NewEncoder(w).Encode(file) })
	})
	return Stored{Name: name, Key: file.address, Phone: file.Phone, Encrypted: file.Sealed != nil, Path: path}, err // as it is: it says what failed
}

// List returns the stored keys, by name.
func (s *Store) List() ([]Stored, error) {
	files, err := os.ReadDir(filepath.Join(s.Dir, "keys"))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	list := []Stored{}
	for _, file := range files {
		if name, isKey := strings.CutSuffix(file.Name(), keySuffix); isKey {
			stored, showErr := s.Show(name)
			err = errors.Join(err, showErr)
			if showErr == nil {
				list = append(list, stored)
			}
		}
	}
	return list, err
}

// Show describes a key. Only for another phone of an encrypted seed does it need the passphrase.
func (s *Store) Show(who string) (Stored, error) {
	name, phone := splitPhone(who)
	file, err := s.read(name)
	if err != nil {
		return Stored{}, err
	}
	stored := Stored{Name: who, Key: file.address, Phone: file.Phone, Encrypted: file.Sealed != nil, Path: s.path(name)}
	if phone == nil {
		return stored, nil
	}
	root, err := s.openSeed(name, &file)
	if err != nil {
		return Stored{}, err
	}
	stored.Key = root.Signer(*phone).Key()
	stored.Phone = phone
	return stored, nil
}

// Address returns a public key.
func (s *Store) Address(who string) (protocol.Key, error) {
	stored, err := s.Show(who)
	return stored.Key, err
}

// Seed returns the seed that a key comes from.
func (s *Store) Seed(who string) (*seed.Seed, error) {
	name, _ := splitPhone(who)
	file, err := s.read(name)
	if err != nil {
		return nil, err
	}
	return s.openSeed(name, &file)
}

// PrivateKey returns a private key.
func (s *Store) PrivateKey(who string) (PrivateKey, error) {
	name, phone := splitPhone(who)
	file, err := s.read(name)
	if err != nil {
		return PrivateKey{}, err
	}
	phone = cmp.Or(phone, file.Phone)
	if phone == nil {
		return s.openPrivateKey(name, &file)
	}
	root, err := s.openSeed(name, &file)
	if err != nil {
		return PrivateKey{}, err
	}
	return root.PrivateKey(*phone), nil
}

// splitPhone takes the phone's number, if there is one, off a name or a path.
func splitPhone(who string) (string, *seed.Phone) {
	parts := phoneSuffix.FindStringSubmatch(who)
	if parts == nil {
		return who, nil
	}
	number, _ := strconv.Atoi(parts[2]) // nine digits always fit
	return parts[1], new(seed.Phone(number))
}

func (s *Store) openSeed(name string, file *keyFile) (*seed.Seed, error) {
	if file.Phone == nil {
		return nil, NoSeed.With("%s is a lone private key, with no words and no other phones; `kestrel key export` prints it", name)
	}
	secret, err := s.secret(name, file)
	if err != nil {
		return nil, err
	}
	root, err := seed.Parse(secret)
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", s.path(name), err)
	}
	if root.Signer(*file.Phone).Key() != file.address {
		return nil, protocol.Malformed.With("the address in %s is not that of its seed", s.path(name))
	}
	return root, nil
}

func (s *Store) openPrivateKey(name string, file *keyFile) (PrivateKey, error) {
	secret, err := s.secret(name, file)
	if err != nil {
		return PrivateKey{}, err
	}
	private, err := ParsePrivateKey(secret)
	if err != nil || protocol.NewSigner(private).Key() != file.address {
		return PrivateKey{}, protocol.Malformed.With("the address in %s is not that of its private key", s.path(name))
	}
	return private, nil
}

func (s *Store) secret(name string, file *keyFile) (string, error) {
	if file.Sealed == nil {
		return file.Secret, nil
	}
	passphrase, err := s.Passphrase(name)
	if err != nil {
		return "", err
	}
	return unseal(file.Sealed, passphrase)
}

func (s *Store) path(name string) string {
	if validName.MatchString(name) {
		return filepath.Join(s.Dir, "keys", name+keySuffix)
	}
	return name
}

// read reads a key file, or a file with nothing in it but a private key or a seed's words.
func (s *Store) read(name string) (keyFile, error) {
	path := s.path(name)
	text, err := pki.ReadSecret(path)
	if errors.Is(err, fs.ErrNotExist) {
		return keyFile{}, unknownName(name)
	}
	if err != nil {
		return keyFile{}, fmt.Errorf("opening the key file: %w", err)
	}
	notKeyFile := protocol.Malformed.With("%s is not a key file; if it is a backup file, see `kestrel key restore`", path)

	switch {
	case bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")):
		var file keyFile
		err := json.Unmarshal(text, &file)
		if err != nil {
			return keyFile{}, notKeyFile
		}
		file.address, err = rpc.ParseKey(file.Key)
		if err != nil || !file.address.Usable() {
			return keyFile{}, notKeyFile
		}
		return file, nil
	case len(bytes.Fields(text)) > 1 && !bytes.Contains(text, []byte("<")):
		root, err := seed.Parse(string(text))
		if err != nil {
			return keyFile{}, fmt.Errorf("reading %s: %w", path, err)
		}
		return fileOfPhone(root, 0), nil
	}
	private, err := ParsePrivateKey(string(text))
	if err != nil {
		return keyFile{}, notKeyFile
	}
	return fileOfPrivateKey(private), nil
}

// unknownName never repeats what could be a secret.
func unknownName(name string) error {
	_, err := protocol.ParseKey(name)
	if err == nil {
		return UnknownName.With("an address cannot sign; give the name or the path of its key")
	}
	if addressLike.MatchString(name) || strings.Contains(name, " ") {
		return UnknownName.With("there is no such key or file; a private key or a backup's words go in a file, never in an argument")
	}
	return UnknownName.With("there is no key called %s; see `kestrel key list`", name)
}

func seal(secret, passphrase string) ([]byte, error) {
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return nil, fmt.Errorf("deriving a key from the passphrase: %w", err)
	}
	var sealed bytes.Buffer
	w, err := age.Encrypt(&sealed, recipient)
	if err != nil {
		return nil, fmt.Errorf("starting the age file: %w", err)
	}
	_, err = io.WriteString(w, secret)
	if err := errors.Join(err, w.Close()); err != nil {
		return nil, err
	}
	return sealed.Bytes(), nil
}

func unseal(sealed []byte, passphrase string) (string, error) {
	wrong := BadPassphrase.With("the passphrase is wrong, or the key file is damaged")
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return "", wrong
	}
	r, err := age.Decrypt(bytes.NewReader(sealed), identity)
	if err != nil {
		return "", wrong
	}
	text, err := io.ReadAll(r)
	if err != nil {
		return "", wrong
	}
	return string(text), nil
}
