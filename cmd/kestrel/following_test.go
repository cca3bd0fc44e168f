package main

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// N1476.
func TestARunningCommandFindsTheBaseNodesThatReplaceItsOwn(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listen := func() *net.TCPListener {
		node, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		check(err)
		check(node.SetDeadline(time.Now().Add(time.Minute)))
		return node
	}
	dieOnceCalled := func(node net.Listener) {
		defer node.Close()
		call, err := node.Accept()
		check(err)
		call.Close()
	}
	old := listen()
	replacement := listen()
	dir := t.TempDir()
	run(t.Context(), []string{"init", "--development", "--dir", dir, "--base", old.Addr().String()}, io.Discard, io.Discard)

	var watch sync.WaitGroup
	defer watch.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	watch.Go(func() { run(ctx, []string{"watch", "alice", "--dir", dir, "--timeout", "2m"}, t.Output(), t.Output()) })
	dieOnceCalled(old)
	path := filepath.Join(dir, "cluster.json")
	listed, err := os.ReadFile(path)
	check(err)
	check(os.WriteFile(path, bytes.ReplaceAll(listed, []byte(old.Addr().String()), []byte(replacement.Addr().String())), 0o600))
	dieOnceCalled(replacement)
}
