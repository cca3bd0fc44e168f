package test

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
)

func TestStatusNoticesAGatewayThatKeepsStalling(t *testing.T) {
	s := newSite(t)
	load := s.startTraffic()
	defer load.tapping.Wait()
	defer load.stop()
	gateway := s.nodes["gateway:0"].command.Process
	var stalling sync.WaitGroup
	defer stalling.Wait()
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	stalling.Go(func() {
		for await.Sleep(ctx, 30*time.Millisecond) {
			_ = gateway.Signal(syscall.SIGSTOP) // it fails only for a process that has ended
			time.Sleep(200 * time.Millisecond)
			_ = gateway.Signal(syscall.SIGCONT) // likewise
		}
	})
	s.waitBlocks(100)
	for range 3 {
		if report := s.untilStatus("anything", func(*health.Report) bool { return true }); report.Health == health.Healthy {
			t.Fatal("it says healthy")
		}
	}
}
