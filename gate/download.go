package gate

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/kestrel-transit/kestrel/protocol"
)

// download is a large update that is on its way. The office keeps it unchanged at a path of its own for some hours, so a gate goes on wherever it broke off.
type download struct {
	path    string
	content []byte // its capacity is the whole
}

func (c *officeClient) Standing(ctx context.Context, from Edition) ([]byte, error) {
	c.fetching.Lock()
	defer c.fetching.Unlock()
	d := &c.download
	if d.path == "" {
		ask := officeCall{method: http.MethodGet, path: fmt.Sprint(StandingPath, "?pieces&from=", from), limit: MaxUpdateSize}
		answer, err := c.callBy(ctx, c.transportFor(c.agency()), ask)
		if err != nil || answer.StatusCode != http.StatusSeeOther || !strings.HasPrefix(answer.Header.Get("Location"), StandingPath+"/") {
			return bodyOf(answer, err)
		}
		d.path = answer.Header.Get("Location")
	}
	for d.content == nil || len(d.content) < cap(d.content) {
		byteRange := fmt.Sprintf("bytes=%d-%d", len(d.content), len(d.content)+StandingPiece-1)
		answer, err := c.callBy(ctx, c.transportFor(c.agency()), officeCall{method: http.MethodGet, path: d.path, limit: MaxUpdateSize, byteRange: byteRange})
		if answer.Response == nil || answer.StatusCode >= http.StatusInternalServerError || answer.StatusCode == http.StatusTooManyRequests {
			return nil, err
		}
		if err == nil {
			err = d.add(answer)
		}
		if err != nil {
			*d = download{}
			return nil, err
		}
	}
	whole := d.content
	*d = download{}
	return whole, nil
}

func (d *download) add(answer officeAnswer) error {
	have := len(d.content)
	if answer.StatusCode == http.StatusOK && len(answer.body) > 0 { // as HTTP lets a cache answer
		d.content = answer.body[:len(answer.body):len(answer.body)]
		return nil
	}
	var first, last, size int
	_, err := fmt.Sscanf(answer.Header.Get("Content-Range"), "bytes %d-%d/%d", &first, &last, &size)
	if d.content == nil && err == nil && 0 < size && size <= MaxUpdateSize {
		d.content = make([]byte, 0, size)
	}
	if err != nil || first != have || size != cap(d.content) || len(answer.body) == 0 || have+len(answer.body) > size {
		return protocol.Malformed.With("the office has sent another piece of the standing than it was asked for")
	}
	d.content = append(d.content, answer.body...)
	return nil
}
