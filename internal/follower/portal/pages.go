package portal

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"mime"
	"net/http"
	"path"
	"strings"
	"time"
)

// contentPolicy lets a page load from and talk to its own origin only, and run
// no inline code: a wallet's key is within reach of any script that runs there.
const contentPolicy = "default-src 'self'; img-src 'self' data: blob:; object-src 'none'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'"

func harden(header http.Header) {
	header.Set("Content-Security-Policy", contentPolicy)
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("Permissions-Policy", "camera=(self), geolocation=(), microphone=()")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("X-Content-Type-Options", "nosniff")
	// Names stay the same from one build to the next, so a browser must ask each time.
	header.Set("Cache-Control", "no-cache")
}

// pages maps a path to its file. All of them are compressed once, at the start.
type pages map[string]*page

type page struct {
	contentType, etag string
	plain, gzipped    []byte
}

func loadPages(files fs.FS) (pages, error) {
	loaded := pages{}
	return loaded, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(files, name)
		file := newPage(name, content)
		loaded["/"+name], loaded["/"+strings.TrimSuffix(name, ".html")] = file, file
		if name == "index.html" {
			loaded["/"] = file
		}
		return err
	})
}

func newPage(name string, content []byte) *page {
	var gzipped bytes.Buffer
	compressor := gzip.NewWriter(&gzipped)
	_, _ = compressor.Write(content) // a buffer takes everything
	_ = compressor.Close()
	return &page{
		contentType: cmp.Or(mime.TypeByExtension(path.Ext(name)), http.DetectContentType(content)),
		etag:        fmt.Sprintf(`W/"%.12x"`, sha256.Sum256(content)), // weak, since it covers both encodings
		plain:       content, gzipped: gzipped.Bytes(),
	}
}

func (p pages) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	harden(header)
	file := p[r.URL.Path]
	if file == nil || r.Method != http.MethodGet && r.Method != http.MethodHead {
		http.NotFound(w, r)
		return
	}
	header.Set("Content-Type", file.contentType)
	header.Set("ETag", file.etag)
	header.Set("Vary", "Accept-Encoding")
	content := file.plain
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		content = file.gzipped
		header.Set("Content-Encoding", "gzip")
	}
	r.Header.Del("Range") // nothing here is large enough to fetch in parts
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
}
