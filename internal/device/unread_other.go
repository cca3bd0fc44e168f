//go:build !linux

package device

import "os"

// Only Linux tells a writer what lies unread. Elsewhere a line counts once it is written, and a real barrier should answer.

func unreadOf(*os.File) func() (bytes int, isGone bool) {
	return func() (int, bool) { return 0, false }
}

func takeBack(*os.File) (unread []byte, canTell bool) { return nil, false }
