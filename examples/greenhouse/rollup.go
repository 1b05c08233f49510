package greenhouse

import (
	"context"
	"fmt"
	"time"
)

const (
	conditionsLayout   = "2006-01-02T15-04-05"
	conditionsDuration = 10 * time.Second
)

// Rollup summarizes the calibrated readings of all sensors of a site in a period.
type Rollup struct {
	Period
	ReadingCount int `json:"reading_count"`
	// Mean is absent if ReadingCount is 0.
	Mean Climate `json:"mean,omitzero"`
}

// BuildRollup summarizes the hour run.Key. An hour without readings fails, so that no forecast is built on it.
func BuildRollup(ctx context.Context, run Run) (Rollup, error) {
	rollup, err := summarizePeriod(ctx, run, hourLayout, time.Hour)
	if err == nil && rollup.ReadingCount == 0 {
		err = fmt.Errorf("no readings in the streams %s*", formatHourPrefix(run.Realm, rollup.From))
	}
	return rollup, err
}

// BuildConditions summarizes the 10 seconds that contain the time run.Key.
func BuildConditions(ctx context.Context, run Run) (Rollup, error) {
	return summarizePeriod(ctx, run, conditionsLayout, conditionsDuration)
}

func summarizePeriod(ctx context.Context, run Run, layout string, duration time.Duration) (Rollup, error) {
	instant, err := time.Parse(layout, run.Key)
	if err != nil {
		return Rollup{}, err
	}
	period := Period{From: instant.Truncate(duration), Until: instant.Truncate(duration).Add(duration)}
	if period.Until.After(time.Now()) {
		return Rollup{}, fmt.Errorf("period %s is incomplete until %s", run.Key, period.Until.Format(time.RFC3339))
	}
	climates, err := readCalibratedReadings(ctx, run.Store, run.Realm, period)
	return Rollup{Period: period, ReadingCount: len(climates), Mean: computeMean(climates)}, err
}

func computeMean(climates []Climate) Climate {
	var sum Climate
	for _, climate := range climates {
		sum.TemperatureC += climate.TemperatureC
		sum.HumidityPercent += climate.HumidityPercent
		sum.Light += climate.Light
	}
	count := float64(max(len(climates), 1))
	return Climate{
		TemperatureC:    roundToHundredths(sum.TemperatureC / count),
		HumidityPercent: roundToHundredths(sum.HumidityPercent / count),
		Light:           roundToHundredths(sum.Light / count),
	}
}
