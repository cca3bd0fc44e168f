package rpc

import (
	"io"
	"reflect"

	"github.com/kestrel-transit/kestrel/internal/kit/warm"
)

// AddReceiving adds the memory that Receive touches to a footprint. It is for whoever receives.
func (c *FramedConn) AddReceiving(to *warm.Footprint) {
	to.Add(c, c.in)
	addLayers(to, reflect.ValueOf(c.conn), func(tls reflect.Value) {
		addKeys(to, tls.FieldByName("in"))
		to.AddDeep(tls.FieldByName("rawInput"), 1)
	})
}

// AddSending does so for Send. Nobody may be sending.
func (c *FramedConn) AddSending(to *warm.Footprint) { to.Add(c, c.out) }

// AddFlushing does so for Flush. It is for whoever receives, since that may change the keys, and nobody may be sending.
func (c *FramedConn) AddFlushing(to *warm.Footprint) {
	c.AddSending(to)
	addLayers(to, reflect.ValueOf(c.conn), func(tls reflect.Value) {
		addKeys(to, tls.FieldByName("out"))
		to.AddDeep(tls.FieldByName("config"), 1)
	})
}

// addKeys goes by the names of crypto/tls's fields. Should those change, a test fails and taps take a microsecond more.
func addKeys(to *warm.Footprint, direction reflect.Value) {
	if direction.Kind() == reflect.Struct {
		to.AddDeep(direction.FieldByName("cipher"), 2)
	}
}

// addLayers adds a connection and all those that it wraps.
func addLayers(to *warm.Footprint, layer reflect.Value, addTLS func(reflect.Value)) {
	if layer.Kind() != reflect.Pointer || layer.Elem().Kind() != reflect.Struct {
		return
	}
	to.AddDeep(layer, 1)
	layer = layer.Elem()
	if layer.Type().PkgPath() == "crypto/tls" {
		addTLS(layer)
	}
	for i := range layer.NumField() {
		if field := layer.Field(i); field.Kind() == reflect.Interface && field.Type().Implements(reflect.TypeFor[io.ReadWriteCloser]()) {
			addLayers(to, field.Elem(), addTLS)
			return
		}
	}
}
