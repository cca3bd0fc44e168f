package console

import (
	"embed"
	"io/fs"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/tariff"
)

//go:embed feed
var demoFiles embed.FS

// DemoFeed returns the demo's tariff: three zones of rail, a free transfer to a bus, a concession and a daily cap. Its dearest journey is 2.75.
func DemoFeed() *tariff.Feed {
	files, _ := fs.Sub(demoFiles, "feed") // the name is sound
	feed, err := tariff.Pack(files)
	if err != nil {
		panic(err)
	}
	return feed
}

// localGate is one of the console's. Its number among them names its directory.
type localGate struct {
	name  string
	role  gate.Role
	place string
}

// gatesFor returns two entries for a flat fare. With a feed there are an entry and an exit at its first, its last and its middle stop.
func gatesFor(feed *tariff.Feed) []localGate {
	if feed == nil {
		return []localGate{{name: "north"}, {name: "south"}}
	}
	places := []string{"north|red", "south|red", "central|red"}
	others := []localGate{{name: "bus", place: "|bus"}}
	if feed.Digest != DemoFeed().Digest {
		places = make([]string, len(places))
		others = nil
		if stops := feed.Stops(); len(stops) > 0 {
			places = []string{stops[0].ID, stops[len(stops)-1].ID, stops[len(stops)/2].ID}
		}
	}
	var entries, exits []localGate
	for i, name := range []string{"north", "south", "central"} {
		entries = append(entries, localGate{name: name, place: places[i]})
		exits = append(exits, localGate{name: name + "-exit", role: gate.Exit, place: places[i]})
	}
	return append(append(entries, exits...), others...)
}
