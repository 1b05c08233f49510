package plan

import (
	"maps"
	"slices"
	"time"
)

const (
	// outlierInterval separates two comparisons of the nodes. minProbeCount probes of a node must end in it.
	outlierInterval = 5 * time.Second
	minProbeCount   = 8
	// A realm has at most one outlier, and one more for each nodesPerOutlier nodes.
	nodesPerOutlier = 8
)

// outlierDetector finds the slow nodes of a large fleet. There some probe is always late, and in an overloaded
// realm all are. Avoiding a node then overloads the others further, so a node is slow only if few others are.
type outlierDetector struct {
	startTime time.Time
	counts    map[string]probeCounts
}

type probeCounts struct{ total, late int }

func (d *outlierDetector) recordProbe(node string, isLate bool) {
	if d.counts == nil {
		d.counts = map[string]probeCounts{}
	}
	counts := d.counts[node]
	counts.total++
	if isLate {
		counts.late++
	}
	d.counts[node] = counts
}

// takeOutliers returns, once per outlierInterval, the nodes that were late in most probes, unless more than maxCount were in a quarter.
func (d *outlierDetector) takeOutliers(now time.Time, maxCount int) (outliers []string) {
	if now.Sub(d.startTime) < outlierInterval {
		return nil
	}
	suspectCount := 0
	for _, node := range slices.Sorted(maps.Keys(d.counts)) {
		counts := d.counts[node]
		if counts.total >= minProbeCount && 4*counts.late > counts.total {
			suspectCount++
		}
		if counts.total >= minProbeCount && 2*counts.late > counts.total {
			outliers = append(outliers, node)
		}
	}
	*d = outlierDetector{startTime: now}
	if suspectCount > maxCount {
		return nil
	}
	return outliers
}
