package main

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func (a *app) versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this program",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			version := "(unknown)"
			if build, ok := debug.ReadBuildInfo(); ok {
				version = build.Main.Version // the tag, or else the commit's date and hash
			}
			platform := runtime.GOOS + "/" + runtime.GOARCH
			return a.Print(map[string]string{"version": version, "go": runtime.Version(), "platform": platform},
				"kestrel %s, built with %s for %s", version, runtime.Version(), platform)
		},
	}
}
