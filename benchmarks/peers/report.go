package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

// Rows are the keys of the result.
const (
	rowCatchup       = "catchup"
	rowThroughput    = "append_throughput"
	rowConnections   = "append_1000_connections"
	rowLatency750    = "append_p99_750"
	rowLatency10000  = "append_p99_10000"
	rowCPU           = "append_cpu"
	rowReplay        = "replay"
	rowFailoverKill  = "failover_kill"
	rowFailoverPause = "failover_pause"
	rowDisk          = "disk_bytes"
)

// keyCatchupIndexed is the catch-up rate until every node has also indexed the events.
const keyCatchupIndexed = "catchup_indexed"

var allRows = []string{rowCatchup, rowThroughput, rowConnections, rowLatency750, rowLatency10000, rowCPU, rowReplay, rowFailoverKill, rowFailoverPause, rowDisk}

// unitRate is the only unit in which a higher value is better.
const unitRate = "1/s"

var rowUnits = map[string]string{
	rowCatchup: unitRate, rowThroughput: unitRate, rowConnections: unitRate, rowReplay: unitRate,
	rowLatency750: "ms", rowLatency10000: "ms", rowCPU: "s/M",
	rowFailoverKill: "s", rowFailoverPause: "s", rowDisk: "B",
}

// sample has the values of one trial by row. Other keys appear only in the progress output.
type sample map[string]float64

func (s sample) String() string {
	var fields []string
	for _, key := range slices.Sorted(maps.Keys(s)) {
		fields = append(fields, key+"="+formatValue(s[key]))
	}
	return strings.Join(fields, " ")
}

// series is the sorted values of one row for one configuration.
type series struct {
	row, system, settings string
	values                []float64
}

func (s *series) computeMedian() float64 {
	return (s.values[(len(s.values)-1)/2] + s.values[len(s.values)/2]) / 2
}

// computeAdvantage returns the factor by which the median of s is better than that of other.
func (s *series) computeAdvantage(other *series) float64 {
	if rowUnits[s.row] == unitRate {
		return s.computeMedian() / other.computeMedian()
	}
	return other.computeMedian() / s.computeMedian()
}

func (s *series) String() string {
	switch {
	case s == nil:
		return "-"
	case len(s.values) == 1:
		return formatValue(s.values[0])
	}
	return fmt.Sprintf("%s (%s-%s)", formatValue(s.computeMedian()), formatValue(s.values[0]), formatValue(slices.Max(s.values)))
}

// formatValue returns three significant digits.
func formatValue(value float64) string {
	switch {
	case value >= 999_500:
		return fmt.Sprintf("%.3gM", value/1e6)
	case value >= 999.5:
		return fmt.Sprintf("%.3gk", value/1e3)
	}
	return fmt.Sprintf("%.3g", value)
}

// report collects the samples of all rounds.
type report struct {
	series []*series
}

func (r *report) addSample(system, settings string, values sample) {
	for row, value := range values {
		index := slices.IndexFunc(r.series, func(s *series) bool { return s.row == row && s.system == system && s.settings == settings })
		if index < 0 {
			index, r.series = len(r.series), append(r.series, &series{row: row, system: system, settings: settings})
		}
		r.series[index].values = append(r.series[index].values, value)
		slices.Sort(r.series[index].values)
	}
}

// findBestSeries returns the series of systems with the best median, or nil if there is none.
func (r *report) findBestSeries(row string, systems ...string) (best *series) {
	for _, candidate := range r.series {
		if candidate.row == row && slices.Contains(systems, candidate.system) && (best == nil || candidate.computeAdvantage(best) > 1) {
			best = candidate
		}
	}
	return best
}

// computeAdvantages returns realmlog's advantage over the best peer, for those of rows that have both.
func (r *report) computeAdvantages(rows []string) map[string]float64 {
	advantages := map[string]float64{}
	for _, row := range rows {
		own, peer := r.findBestSeries(row, systemRealmlog), r.findBestSeries(row, systemNATS, systemEtcd)
		if own != nil && peer != nil {
			advantages[row] = math.Round(100*own.computeAdvantage(peer)) / 100
		}
	}
	return advantages
}

func (r *report) writeAdvantages(output io.Writer, rows []string) error {
	return json.NewEncoder(output).Encode(r.computeAdvantages(rows))
}

// writeTable writes the median and range of each system's best configuration.
func (r *report) writeTable(output io.Writer, rows []string) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "median (range)\tunit\t%s\tbest peer\n", strings.Join(allSystems, "\t"))
	for _, row := range rows {
		cells := []string{row, rowUnits[row]}
		for _, system := range allSystems {
			cells = append(cells, r.findBestSeries(row, system).String())
		}
		if peer := r.findBestSeries(row, systemNATS, systemEtcd); peer != nil {
			cells = append(cells, peer.system+" "+peer.settings)
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
		if indexed := r.findBestSeries(keyCatchupIndexed, systemRealmlog); row == rowCatchup && indexed != nil {
			fmt.Fprintf(table, "%s\t%s\t%s\t-\t-\t\n", keyCatchupIndexed, unitRate, indexed)
		}
	}
	return table.Flush()
}
