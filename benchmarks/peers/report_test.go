package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdvantageComparesTheBestMedians(t *testing.T) {
	var results report
	results.addSample(systemRealmlog, "", sample{rowThroughput: 600, rowCPU: 10, rowReplay: 1})
	results.addSample(systemEtcd, "", sample{rowThroughput: 20, rowCPU: 40})
	for _, rate := range []float64{90, 10, 15} {
		results.addSample(systemNATS, "streams=1", sample{rowThroughput: rate, rowCPU: 50})
	}
	for _, rate := range []float64{35, 25} {
		results.addSample(systemNATS, "streams=8", sample{rowThroughput: rate, rowCPU: 70})
	}
	require.Equal(t, map[string]float64{rowThroughput: 20, rowCPU: 4}, results.computeAdvantages(allRows))

	var table strings.Builder
	require.NoError(t, results.writeTable(&table, []string{rowThroughput}))
	require.Regexp(t, `append_throughput +1/s +600 +30 \(25-35\) +20 +nats streams=8\n$`, table.String())
}
