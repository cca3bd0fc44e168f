package main

import (
	"errors"
	"strings"
	"time"
	_ "time/tzdata" // a container, or Windows, has no zones of its own

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/tariff"
)

// zone is a flag that names a time zone.
type zone struct{ *time.Location }

func zoneFlag(command *cobra.Command) *zone {
	z := &zone{time.Local}
	command.Flags().Var(z, "zone", "the time zone, such as UTC or Europe/Paris")
	return z
}

func (z *zone) Type() string { return "name" }

func (z *zone) Set(name string) error {
	location, err := time.LoadLocation(name)
	if err != nil || name == "" {
		return errors.New("it must be a name such as UTC or Europe/Paris")
	}
	z.Location = location
	return nil
}

// parseMoment returns when a date begins and ends. For a time of day, the two are the same.
func parseMoment(flag, text string, zone *time.Location) (begins, ends time.Time, err error) {
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return tariff.StartOfDay(date, zone), tariff.StartOfDay(date.AddDate(0, 0, 1), zone), nil
	}
	for _, layout := range []string{"2006-01-02T15:04", "2006-01-02T15:04:05", "2006-01-02T15:04Z07:00", time.RFC3339} {
		if moment, err := time.ParseInLocation(layout, strings.Replace(text, " ", "T", 1), zone); err == nil {
			return moment, moment, nil
		}
	}
	return begins, ends, cli.Usagef("%s takes a date such as 2027-01-08, or a time such as 2027-01-08T17:30, and not %q", flag, text)
}

// parsePeriod returns when a day or a month begins and ends.
func parsePeriod(flag, text string, zone *time.Location) (begins, ends time.Time, err error) {
	if month, err := time.Parse("2006-01", text); err == nil && month.Year() > 1970 {
		return tariff.StartOfDay(month, zone), tariff.StartOfDay(month.AddDate(0, 1, 0), zone), nil
	}
	if day, err := time.Parse(time.DateOnly, text); err == nil && day.Year() > 1970 {
		return parseMoment(flag, text, zone)
	}
	return begins, ends, cli.Usagef("%s takes a day such as 2027-01-08, or a month such as 2027-01, and not %q", flag, text)
}
