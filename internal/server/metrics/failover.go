package metrics

import "github.com/kolvana/realmlog/api"

// writeFailover accepts the nil status of a realm without a second data centre.
func writeFailover(output sampleWriter, status *api.FailoverStatus) {
	if status == nil {
		return
	}
	output.writeGauge("standby_linked", "1 while the primary and its standby have a link.", convertBool(status.IsLinked))
	output.writeGauge("fenced", "1 at a primary that accepts no appends, because its standby takes over.", convertBool(status.IsFenced))
	var lostCount api.Position
	for _, lost := range status.Lost {
		lostCount += lost.Last - lost.First + 1
	}
	output.writeGauge("superseded_events", "Events of the primary realm that this data centre keeps, and the current history lacks.", float64(lostCount))
	if status.IsStandby {
		output.writeGauge("standby_lag_seconds", "Time since the standby last had everything that the primary had reported.", status.LagSeconds)
		output.writeGauge("standby_lag_events", "Events of all origins that the primary has reported and the standby lacks.", float64(status.LagEvents))
	}
}
