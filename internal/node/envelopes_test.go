package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func envelope(flags byte, message string) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{flags}, uint32(len(message))), message...)
}

// post returns all of an answer as text: its headers, its body and its trailers.
func post(t *testing.T, url string, header http.Header, body []byte) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	request.Header = header
	response, err := rpc.NewTransport(nil).RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprint(response.Header, string(answer), response.Trailer)
}

func TestARequestIsOnePlainMessage(t *testing.T) {
	url := serve(t, func(*Env, *Server) {})
	plain := envelope(0, "")
	for contentType, procedure := range map[string]string{
		"application/grpc":           kestrelv1.BaseServiceSubmitProcedure,
		"application/grpc-web+proto": kestrelv1.BaseServiceSubmitProcedure,
		"Application/GRPC-Web+proto": kestrelv1.BaseServiceSubmitProcedure,
		"application/connect+proto":  kestrelv1.BaseServiceSubscribeProcedure,
	} {
		header := http.Header{"Content-Type": {contentType}}
		if answer := post(t, url+procedure, header, plain); !strings.Contains(answer, "not implemented") {
			t.Errorf("%s: one message did not reach its handler: %s", contentType, answer)
		}
		for name, body := range map[string][]byte{
			"trailers":          slices.Concat(plain, envelope(0x80, "a: b\r\n")),
			"only trailers":     envelope(0x80, "a: b\r\n"),
			"the end of stream": slices.Concat(plain, envelope(0x02, `{"metadata": {"a": ["b"]}}`)),
			"two messages":      slices.Concat(plain, plain),
		} {
			if answer := post(t, url+procedure, header, body); !strings.Contains(answer, string(protocol.Malformed)) {
				t.Errorf("%s with %s: %s", contentType, name, answer)
			}
		}
	}
}

func TestAStreamIsPlainMessagesHoweverItIsCut(t *testing.T) {
	messages := slices.Concat(envelope(0, "\x80\x80"), envelope(0, ""), envelope(0, strings.Repeat("\x02", 600)))
	for _, cut := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader} {
		body := cut(bytes.NewReader(slices.Concat(messages, envelope(0x80, "a: b"))))
		read, err := io.ReadAll(&envelopeChecker{ReadCloser: io.NopCloser(body), many: true})
		if !bytes.Equal(read, messages) || !errors.Is(err, protocol.Malformed) {
			t.Errorf("%d bytes of %d were read, and then: %v", len(read), len(messages), err)
		}
	}
}

func TestARefusalDoesNotQuoteAtLength(t *testing.T) {
	const most = 6 * rpc.MaxDetailSize // gRPC escapes the text, and has it twice more in base64
	long := strings.Repeat("%", 12<<10)
	url := serve(t, func(_ *Env, server *Server) {
		server.HandleFunc("/quote", func(w http.ResponseWriter, r *http.Request) {
			refuse(w, r, fmt.Errorf("reading %q: %w", long, protocol.BadKey.With("%q is no key", long)))
		})
	})
	submit := url + kestrelv1.BaseServiceSubmitProcedure
	for _, contentType := range []string{"application/grpc+json", "application/grpc-web+json"} {
		for name, answer := range map[string]string{
			"a bad value":   post(t, submit, http.Header{"Content-Type": {contentType}}, envelope(0, `{"transactions":["`+long+`"]}`)),
			"a bad timeout": post(t, submit, http.Header{"Content-Type": {contentType}, "Grpc-Timeout": {long + "S"}}, envelope(0, "{}")),
			"a compression": post(t, submit, http.Header{"Content-Type": {contentType}, "Grpc-Encoding": {long}}, envelope(0, "{}")),
			"a handler's":   post(t, url+"/quote", http.Header{"Content-Type": {contentType}}, nil),
		} {
			if len(answer) > most+rpc.MaxDetailSize {
				t.Errorf("%s: the refusal of %s has %d bytes", contentType, name, len(answer))
			}
		}
	}
}

// A Submit gives its bytes back to the quota once it is in the mempool, and may then wait for many blocks.
func TestAnUnknownFieldIsNotKept(t *testing.T) {
	encoded := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 1<<20))
	var request kestrelv1.SubmitRequest
	if err := (binaryCodec{}).Unmarshal(encoded, &request); err != nil {
		t.Fatal(err)
	}
	if kept := len(request.ProtoReflect().GetUnknown()); kept > 0 {
		t.Errorf("the request holds %d bytes that nothing will read", kept)
	}
}
