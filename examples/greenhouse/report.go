package greenhouse

import (
	"context"
	"fmt"
	"slices"
)

// Report compares the forecasts of all sites for one day.
type Report struct {
	Day         string             `json:"day"`
	MeanYield   float64            `json:"mean_yield_g_m2"`
	YieldBySite map[string]float64 `json:"yield_g_m2"`
}

// BuildReport computes the report of the day run.Key. Its inputs are the
// forecasts of the realms that run.Realm mirrors, so its first run only reports them as missing.
func BuildReport(ctx context.Context, run Run) (Report, error) {
	status, err := run.Store.Status(ctx)
	if err != nil {
		return Report{}, err
	}
	if len(status.Mirrors) == 0 {
		return Report{}, fmt.Errorf("realm %s mirrors no site", run.Realm)
	}
	var partitions []string
	for _, mirror := range status.Mirrors {
		partitions = append(partitions, mirror.Realm+"/forecast/"+run.Key)
	}
	slices.Sort(partitions)
	forecasts, err := readInputs[Forecast](run.Inputs, partitions)
	if err != nil {
		return Report{}, err
	}
	yieldBySite, totalYield := map[string]float64{}, 0.0
	for _, forecast := range forecasts {
		yieldBySite[forecast.Site] = forecast.Yield
		totalYield += forecast.Yield
	}
	return Report{Day: run.Key, MeanYield: roundToHundredths(totalYield / float64(len(forecasts))), YieldBySite: yieldBySite}, nil
}
