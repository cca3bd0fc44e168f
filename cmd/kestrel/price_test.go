package main

import (
	"archive/zip"
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
)

func TestPriceReadsAZippedFolderAndNamesEachBadJourney(t *testing.T) {
	feed := fstest.MapFS{
		"gtfs/agency.txt":          {Data: []byte("\ufeffagency_timezone\r\nEurope/Oslo\r\n")},
		"gtfs/stops.txt":           {Data: []byte("stop_id\na\nb\n")},
		"gtfs/routes.txt":          {Data: []byte("route_id\n1\n2\n")},
		"gtfs/fare_attributes.txt": {Data: []byte("fare_id,price,currency_type,transfers\nsingle,42,NOK,0\n")},
		"gtfs/fare_rules.txt":      {Data: []byte("fare_id,route_id\nsingle,1\n")},
	}
	var zipped bytes.Buffer
	archive := zip.NewWriter(&zipped)
	dir := t.TempDir()
	feedPath := filepath.Join(dir, "feed.zip")
	journeysPath := filepath.Join(dir, "journeys.csv")
	if err := errors.Join(archive.AddFS(feed), archive.Close(), os.WriteFile(feedPath, zipped.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	price := func(rows string, flags ...string) (int, string) {
		rows = strings.ReplaceAll(rows, "@", "|2027-01-04T08:00:00+01:00|2027-01-04T08:10:00+01:00")
		if err := os.WriteFile(journeysPath, []byte("id,rider_category,fare_media,legs\n"+rows), 0o600); err != nil {
			t.Fatal(err)
		}
		var out bytes.Buffer
		return run(t.Context(), append([]string{"price", feedPath, journeysPath}, flags...), &out, &out), out.String()
	}

	const good = "=both,,,1|a|b@;1|b|a@\nother,,,2|a|b@\n"
	if status, out := price(good); status != 0 || out != "id,total,currency\n'=both,84.00,NOK\nother,unknown,NOK\n" {
		t.Errorf("status %d:\n%s", status, out)
	}
	if status, out := price(good, "--json"); status != 0 || !strings.Contains(out, `{"id":"other","total":null,"currency":"NOK"}`) {
		t.Errorf("status %d:\n%s", status, out)
	}
	status, out := price(good + "x,,,1|a|c@\ny,,,1|a|b|8:00|8:10\n")
	if status != 1 || strings.Contains(out, "84.00") || !strings.Contains(out, `line 4: the feed has no stop "c"`) || !strings.Contains(out, "line 5") {
		t.Errorf("status %d:\n%s", status, out)
	}
}
