package greenhouse

import (
	"context"
	"encoding/json"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"time"

	"github.com/kolvana/realmlog/api"
)

// HistoryInterval is the time between a sensor's simulated past readings.
const HistoryInterval = 10 * time.Minute

var sensorNames = []string{"bay-1", "bay-2", "bay-3", "bay-4"}

// SimulateSensors appends a reading of each sensor of site at every multiple of
// interval in period, and returns their count. It continues each stream after
// its last reading, so a repeated call appends nothing. interval divides an hour.
func SimulateSensors(ctx context.Context, store api.Store, site string, period Period, interval time.Duration) (readingCount int, err error) {
	for hour := period.From.UTC().Truncate(time.Hour); hour.Before(period.Until); hour = hour.Add(time.Hour) {
		var instants []time.Time
		for instant := hour; instant.Sub(hour) < time.Hour; instant = instant.Add(interval) {
			if period.contains(instant) {
				instants = append(instants, instant)
			}
		}
		appendedCount, err := appendReadings(ctx, store, site, hour, instants)
		if err != nil {
			return readingCount, err
		}
		readingCount += appendedCount
	}
	return readingCount, nil
}

func appendReadings(ctx context.Context, store api.Store, site string, hour time.Time, instants []time.Time) (readingCount int, err error) {
	var appends []api.StreamAppend
	for _, sensor := range sensorNames {
		streamAppend, err := continueStream(ctx, store, formatHourPrefix(site, hour)+sensor, sensor, instants)
		if err != nil {
			return 0, err
		}
		if len(streamAppend.Events) > 0 {
			appends = append(appends, streamAppend)
			readingCount += len(streamAppend.Events)
		}
	}
	if readingCount > 0 {
		_, err = store.Append(ctx, appends...)
	}
	return readingCount, err
}

// continueStream returns the append of the readings at those instants that follow the last reading of stream.
func continueStream(ctx context.Context, store api.Store, stream, sensor string, instants []time.Time) (api.StreamAppend, error) {
	lastVersion, lastReading, err := readLastReading(ctx, store, stream)
	if err != nil {
		return api.StreamAppend{}, err
	}
	site, _ := api.SplitStream(stream)
	streamAppend := api.StreamAppend{Stream: stream, ExpectedVersion: lastVersion}
	for _, instant := range instants {
		if !instant.After(lastReading.MeasuredAt) {
			continue
		}
		data, err := json.Marshal(simulateReading(site, sensor, instant))
		if err != nil {
			return api.StreamAppend{}, err
		}
		streamAppend.Events = append(streamAppend.Events, api.NewEvent{ID: instant.Format(time.RFC3339Nano), Type: readingEventType, Data: data})
	}
	return streamAppend, nil
}

func readLastReading(ctx context.Context, store api.Store, stream string) (api.Version, Reading, error) {
	page, err := store.ReadStream(ctx, api.ReadStreamRequest{Stream: stream, Backward: true, Limit: 1})
	if api.CodeOf(err) == api.CodeNotFound {
		return api.NoStream, Reading{}, nil
	}
	if err != nil {
		return 0, Reading{}, err
	}
	reading, err := decodeData[Reading](page.Events[0])
	return page.LastVersion, reading, err
}

// simulateReading is deterministic: a daily cycle, scaled by the site's weather of that day, plus noise.
func simulateReading(site, sensor string, instant time.Time) Reading {
	midnight := instant.Truncate(dayDuration)
	clearness := 0.5 + 0.5*newRandom(site, midnight).Float64()
	sunlight := clearness * max(0, -math.Cos(2*math.Pi*instant.Sub(midnight).Hours()/24))
	noise := newRandom(site+"/"+sensor, instant)
	return Reading{Sensor: sensor, MeasuredAt: instant, Climate: Climate{
		TemperatureC:    roundToHundredths(18 + 9*sunlight + 0.3*noise.NormFloat64()),
		HumidityPercent: roundToHundredths(82 - 20*sunlight + noise.NormFloat64()),
		Light:           math.Round(sunlight * (950 + 100*noise.Float64())),
	}}
}

func newRandom(name string, instant time.Time) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(name))), uint64(instant.Unix())))
}

func roundToHundredths(value float64) float64 { return math.RoundToEven(value*100) / 100 }
