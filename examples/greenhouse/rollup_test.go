package greenhouse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRollupRefusesAnHourThatHasNotEnded(t *testing.T) {
	_, err := BuildRollup(t.Context(), Run{Realm: "site-01", Key: time.Now().UTC().Add(time.Hour).Format(hourLayout)})
	require.ErrorContains(t, err, "is incomplete until")
}

func TestLastCalibrationOfTheSensorAndPeriodApplies(t *testing.T) {
	newPeriod := func(from, until int64) Period { return Period{From: time.Unix(from, 0), Until: time.Unix(until, 0)} }
	calibrations := []Calibration{
		{Sensor: "bay-1", Period: newPeriod(10, 30), TemperatureOffsetC: -4},
		{Sensor: "bay-1", Period: newPeriod(20, 30), TemperatureOffsetC: -3},
		{Sensor: "bay-2", Period: newPeriod(0, 40), TemperatureOffsetC: 9},
	}
	for seconds, expected := range map[int64]float64{9: 0, 10: -4, 20: -3, 30: 0} {
		require.Equal(t, expected, findTemperatureOffset(calibrations, Reading{Sensor: "bay-1", MeasuredAt: time.Unix(seconds, 0)}), seconds)
	}
}
