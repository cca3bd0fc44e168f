package rpc

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/warm"
)

func TestFootprintsReachTheKeysAndTheSocket(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	conn, err := tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	framed := &FramedConn{conn: conn}
	for direction, add := range map[string]func(*warm.Footprint){"in": framed.AddReceiving, "out": framed.AddFlushing} {
		var footprint warm.Footprint
		add(&footprint)
		keys := reflect.ValueOf(conn).Elem().FieldByName(direction).FieldByName("cipher").Elem().Elem().FieldByName("aead").Elem()
		if !footprint.Holds(keys.Pointer()) || !footprint.Holds(reflect.ValueOf(conn.NetConn()).Pointer()) {
			t.Errorf("%s: it lacks the keys or the socket", direction)
		}
	}
}
