package greenhouse

import (
	"context"
	"fmt"
	"math"
)

// The yield model is illustrative: proportional to the day's light, and falling
// linearly with the distance from the optimal temperature. forecast.py has the same.
const (
	yieldGramsPerMole     = 7
	optimalTemperatureC   = 22
	temperatureToleranceC = 15
)

// Forecast is the yield that one day's climate adds to a site's crop.
type Forecast struct {
	Site             string  `json:"site"`
	Day              string  `json:"day"`
	MeanTemperatureC float64 `json:"mean_temperature_c"`
	LightIntegral    float64 `json:"light_mol_m2"`
	Yield            float64 `json:"yield_g_m2"`
}

// BuildForecast computes the forecast of the day run.Key from its 24 rollups.
func BuildForecast(_ context.Context, run Run) (Forecast, error) {
	var partitions []string
	for hour := range 24 {
		partitions = append(partitions, fmt.Sprintf("%s/rollup/%sT%02d", run.Realm, run.Key, hour))
	}
	rollups, err := readInputs[Rollup](run.Inputs, partitions)
	if err != nil {
		return Forecast{}, err
	}
	var climates []Climate
	for _, rollup := range rollups {
		climates = append(climates, rollup.Mean)
	}
	mean := computeMean(climates)
	lightIntegral := mean.Light * dayDuration.Seconds() / 1e6
	temperatureFactor := max(0, 1-math.Abs(mean.TemperatureC-optimalTemperatureC)/temperatureToleranceC)
	return Forecast{
		Site:             run.Realm,
		Day:              run.Key,
		MeanTemperatureC: mean.TemperatureC,
		LightIntegral:    roundToHundredths(lightIntegral),
		Yield:            roundToHundredths(yieldGramsPerMole * lightIntegral * temperatureFactor),
	}, nil
}
