// Package layers looks inside a connection that TLS and others have wrapped.
package layers

import "net"

// Find returns the outermost layer of conn that is a T. It sees through any
// layer that has a NetConn method, as a *tls.Conn does.
func Find[T net.Conn](conn net.Conn) (layer T, found bool) {
	for {
		if layer, found = conn.(T); found {
			return layer, true
		}
		wrapper, wraps := conn.(interface{ NetConn() net.Conn })
		if !wraps {
			return layer, false
		}
		conn = wrapper.NetConn()
	}
}
