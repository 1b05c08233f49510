package jobspec

import (
	"maps"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// compactUnits has the unit of an interval for each format that looks like a number.
var compactUnits = map[string]string{"%Y%m": "month", "%Y%m%d": "day", "%Y%m%d%H": "hour", "%Y%m%d%H%M": "minute"}

// AddIntervalUnits returns the range text with a unit in each interval of numbers that the job of its names reads as times.
func AddIntervalUnits(text string, findJob JobFinder) (_ string, err error) {
	names, _ := partition.SplitLocalTime(text)
	withUnits := partition.AddIntervalUnits(names, func(first string) string {
		var job *Spec
		sample, isValid := partition.NewSample(names)
		if isValid && err == nil {
			job, err = findJob(sample.Name)
		}
		if job == nil {
			return ""
		}
		_, path := api.SplitStream(sample.Name)
		return job.findCompactUnit(path, first)
	})
	return withUnits + strings.TrimPrefix(text, names), err
}

// findCompactUnit returns the unit of the time that is value in the partition at path, or "". As in an
// input, a variable has the format that s declares for it, or else the compact one of the unit that it names.
func (s *Spec) findCompactUnit(path, value string) string {
	values, _ := s.Pattern.Match(path)
	calendar := newInputCalendar(InputScope{Job: s, Values: values}, "")
	for _, name := range s.Pattern.Variables() {
		if values[name] != value {
			continue
		}
		if parsed, isTime := calendar.parseValue(name); isTime {
			return compactUnits[parsed.format.text]
		} else if slices.Contains(slices.Collect(maps.Values(compactUnits)), name) {
			return name
		}
	}
	return ""
}
