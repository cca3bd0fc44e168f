package tariff

import (
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/kestrel-transit/kestrel/protocol"
)

// otherFiles are those that are read, beside the fareFiles.
var otherFiles = strings.Fields(`agency.txt stops.txt routes.txt stop_areas.txt networks.txt route_networks.txt rider_categories.txt
	timeframes.txt calendar.txt calendar_dates.txt feed_info.txt ` + termsFile)

// findFolder returns the one that has the feed's files, since people zip the folder and not the files.
func findFolder(all fs.FS) (fs.FS, error) {
	for _, pattern := range []string{"agency.txt", "*/agency.txt", "*/*/agency.txt"} {
		found, _ := fs.Glob(all, pattern) // the pattern is sound
		if len(found) > 1 {
			return nil, protocol.Malformed.With("there is more than one feed: %s and %s", found[0], found[1])
		}
		if len(found) == 0 {
			continue
		}
		folder := path.Dir(found[0])
		if _, err := fs.Stat(all, termsFile); err == nil && folder != "." {
			return nil, protocol.Malformed.With("%s must be beside %s", termsFile, found[0])
		}
		feed, err := fs.Sub(all, folder)
		if err != nil {
			return nil, fmt.Errorf("reading the feed: %w", err)
		}
		return feed, checkNames(feed)
	}
	return all, checkNames(all)
}

// checkNames refuses a file that would be passed over only because of how it was saved, such as Caps.csv or caps.csv.txt.
func checkNames(feed fs.FS) error {
	names, _ := fs.Glob(feed, "*") // the pattern is sound
	for _, known := range slices.Concat(fareFiles, otherFiles) {
		stem, _, _ := strings.Cut(known, ".")
		like := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(strings.ToLower(name), stem+".") })
		if like >= 0 && !slices.Contains(names, known) {
			return protocol.Malformed.With("%.80q would not be read: save it as CSV, and call it %s", names[like], known)
		}
	}
	return nil
}
