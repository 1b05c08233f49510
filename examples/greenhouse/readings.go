// Package greenhouse is an example pipeline: simulated sensors, hourly rollups of
// their readings, a daily yield forecast per site, and a report over all sites.
// `realmlog greenhouse` runs its jobs, and `realmlog dev --demo` runs all of it.
package greenhouse

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	readingEventType     = "SensorReading"
	calibrationEventType = "SensorCalibrated"
	hourLayout           = "2006-01-02T15"
	dayDuration          = 24 * time.Hour
)

// Climate is what a sensor measures.
type Climate struct {
	TemperatureC    float64 `json:"temperature_c"`
	HumidityPercent float64 `json:"humidity_percent"`
	// Light is the photosynthetic photon flux density.
	Light float64 `json:"light_umol_m2_s"`
}

// Reading is the data of a SensorReading event in SITE/sensor/HOUR/SENSOR. With
// the hour of MeasuredAt in the stream name, one prefix selects a rollup's
// readings however late they were appended.
type Reading struct {
	Sensor     string    `json:"sensor"`
	MeasuredAt time.Time `json:"measured_at"`
	Climate
}

// Period is the time from From, inclusive, to Until, exclusive.
type Period struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
}

func (p Period) contains(instant time.Time) bool {
	return !instant.Before(p.From) && instant.Before(p.Until)
}

// Calibration is the data of a SensorCalibrated event in SITE/calibration. Its
// offset is added to the sensor's readings in Period. Where calibrations
// overlap, the one appended last applies.
type Calibration struct {
	Sensor string `json:"sensor"`
	Period
	TemperatureOffsetC float64 `json:"temperature_offset_c"`
}

func formatHourPrefix(site string, instant time.Time) string {
	return site + "/sensor/" + instant.UTC().Format(hourLayout) + "/"
}

// readCalibratedReadings returns the readings of period, which lies within one hour.
func readCalibratedReadings(ctx context.Context, store api.Store, site string, period Period) ([]Climate, error) {
	calibrations, err := replayData[Calibration](ctx, store, site+"/calibration", calibrationEventType)
	if err != nil {
		return nil, err
	}
	readings, err := replayData[Reading](ctx, store, formatHourPrefix(site, period.From), readingEventType)
	if err != nil {
		return nil, err
	}
	var climates []Climate
	for _, reading := range readings {
		if period.contains(reading.MeasuredAt) {
			reading.TemperatureC += findTemperatureOffset(calibrations, reading)
			climates = append(climates, reading.Climate)
		}
	}
	return climates, nil
}

func findTemperatureOffset(calibrations []Calibration, reading Reading) (offset float64) {
	for _, calibration := range calibrations {
		if calibration.Sensor == reading.Sensor && calibration.contains(reading.MeasuredAt) {
			offset = calibration.TemperatureOffsetC
		}
	}
	return offset
}

// replayData decodes the data of every event of eventType under streamPrefix.
func replayData[Data any](ctx context.Context, store api.Store, streamPrefix, eventType string) ([]Data, error) {
	realm, _ := api.SplitStream(streamPrefix)
	request := api.ReadEventsRequest{Realm: realm, Filter: api.Filter{StreamPrefix: streamPrefix, Types: []string{eventType}}}
	var values []Data
	for event, err := range api.ReplayEvents(ctx, store, request) {
		if err != nil {
			return nil, err
		}
		value, err := decodeData[Data](event)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

func decodeData[Data any](event api.Event) (value Data, err error) {
	if err := json.Unmarshal(event.Data, &value); err != nil {
		return value, fmt.Errorf("decode version %d of stream %s: %w", event.Version, event.Stream, err)
	}
	return value, nil
}
