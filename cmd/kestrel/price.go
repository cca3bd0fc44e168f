package main

import (
	"encoding/csv"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/sheet"
	"github.com/kestrel-transit/kestrel/internal/tariff"
	"github.com/kestrel-transit/kestrel/protocol"
)

// pricedJourney is a row of what `kestrel price` prints.
type pricedJourney struct {
	ID       string           `json:"id"`
	Total    *protocol.Amount `json:"total"` // nil if it is unknown
	Currency string           `json:"currency"`
}

func (a *app) priceCommand() *cobra.Command {
	return &cobra.Command{
		Use: "price FEED JOURNEYS.csv", Short: "Price journeys by a GTFS feed's fares", GroupID: groupAgency, Args: cobra.ExactArgs(2),
		Long: "FEED is a directory or a zip file. JOURNEYS.csv has the columns id, rider_category, fare_media and legs.\n" +
			"A leg is route|from stop|to stop|departure|arrival, with times such as 2027-01-10T08:00:00-08:00, and ; between legs.",
		Example: "  kestrel price gtfs.zip journeys.csv",
		RunE: func(_ *cobra.Command, args []string) error {
			fares, err := tariff.Open(args[0])
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			priced, err := priceJourneys(fares.Tariff, args[1])
			if err != nil {
				return fmt.Errorf("%s: %w", args[1], err)
			}
			if a.JSON {
				return a.Print(map[string]any{"journeys": priced}, "")
			}
			return writePrices(a.Stdout, priced)
		},
	}
}

func priceJourneys(fares *tariff.Tariff, path string) ([]pricedJourney, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("opening the journeys: %w", err)
	}
	defer file.Close()
	priced := []pricedJourney{}
	columns := []sheet.Column{{Name: "id"}, {Name: "rider_category"}, {Name: "fare_media"}, {Name: "legs"}}
	err = sheet.Read(file, columns, func(_ int, cells []string) error {
		legs, err := parseLegs(cells[3])
		if err != nil {
			return err
		}
		price, err := fares.Price(tariff.Rider{Category: cells[1], Media: strings.Fields(cells[2])}, legs)
		journey := pricedJourney{ID: cells[0], Currency: fares.Currency}
		if price.Known {
			journey.Total = &price.Total
		}
		priced = append(priced, journey)
		return err // as it is: the reader adds the line
	})
	return priced, err // as it is: it names each bad line
}

func parseLegs(text string) (legs []tariff.Leg, err error) {
	for written := range strings.SplitSeq(strings.TrimSuffix(text, ";"), ";") {
		parts := strings.Split(written, "|")
		if len(parts) != 5 {
			return nil, protocol.Malformed.With("the leg %q is not route|from stop|to stop|departure|arrival", written)
		}
		var times [2]time.Time
		for i := range times {
			times[i], err = time.Parse(time.RFC3339, strings.TrimSpace(parts[3+i]))
			if err != nil {
				return nil, protocol.Malformed.With("%q is not a time such as 2027-01-10T08:00:00-08:00", parts[3+i])
			}
		}
		legs = append(legs, tariff.Leg{
			Route: strings.TrimSpace(parts[0]), From: strings.TrimSpace(parts[1]), To: strings.TrimSpace(parts[2]),
			Departure: times[0], Arrival: times[1],
		})
	}
	return legs, nil
}

func writePrices(out io.Writer, priced []pricedJourney) error {
	rows := [][]string{{"id", "total", "currency"}}
	for _, journey := range priced {
		total := "unknown"
		if journey.Total != nil {
			total = journey.Total.String()
		}
		rows = append(rows, []string{sheet.AsText(journey.ID), total, journey.Currency})
	}
	if err := csv.NewWriter(out).WriteAll(rows); err != nil {
		return fmt.Errorf("printing the prices: %w", err)
	}
	return nil
}
