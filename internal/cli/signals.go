package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// repeatTime is how long a second SIGTERM or SIGHUP counts as the first, since a closing terminal and `timeout` send theirs twice.
const repeatTime = 10 * time.Second

// untilSignalled returns a context that ends when the process is asked to. To ask again cuts a tidy end short.
func untilSignalled() context.Context {
	// A write to a closed pipe then fails, and does not kill a command that has money on its way.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)

	endings := []os.Signal{syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		endings = append(endings, syscall.SIGHUP)
	}
	ctx, releaseEndings := signal.NotifyContext(context.Background(), endings...)
	ctx, releaseInterrupt := signal.NotifyContext(ctx, os.Interrupt)
	context.AfterFunc(ctx, func() {
		releaseInterrupt()
		time.AfterFunc(repeatTime, releaseEndings)
	})
	return ctx
}
