package jobspec

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// A template is valid if it expands for some value. An interval between a variable and a constant
// does so only for values near that constant.

// sampleTickCount is the count of consecutive ticks that are tried, for a bound such as the hour in {06..%H}.
const sampleTickCount = 60

// maxSampleMatches limits the bounds and offsets of one template that yield samples.
const maxSampleMatches = 2

var (
	constantBoundSyntax = regexp.MustCompile(`\{([0-9][-0-9T:]*)\.\.|\.\.([0-9][-0-9T:]*)\}`)
	offsetSyntax        = regexp.MustCompile(`\{[A-Za-z]\w*([-+][0-9]+)\}`)
)

// listBoundSamples returns the values with which a variable of template, alone or with a suffix or an offset, equals a constant bound.
func listBoundSamples(template string) (samples []string) {
	for _, groups := range constantBoundSyntax.FindAllStringSubmatch(template, maxSampleMatches) {
		bound := groups[1] + groups[2]
		day, _, _ := strings.Cut(bound, "T")
		for _, sample := range []string{bound, day, day[:min(len(day), len("2006-01"))]} {
			samples = append(samples, sample)
			for _, offsetGroups := range offsetSyntax.FindAllStringSubmatch(template, maxSampleMatches) {
				offset, _ := strconv.Atoi(offsetGroups[1]) // One that is too large fails every expansion.
				shifted, _ := partition.Substitute(fmt.Sprintf("{value%+d}", -offset), map[string]string{"value": sample})
				samples = append(samples, shifted)
			}
		}
	}
	return samples
}

// listSampleTicks returns the ticks that follow first, and those around each date that is a constant bound of the partition.
func (t *Ticks) listSampleTicks(first time.Time) (samples []time.Time) {
	starts := []time.Time{first}
	for _, sample := range listBoundSamples(t.definition.Partition) {
		for _, layout := range []string{time.DateOnly, "2006-01"} {
			if bound, err := time.Parse(layout, sample); err == nil {
				starts = append(starts, bound.Add(-time.Duration(t.definition.Offset)-24*time.Hour), bound.Add(-time.Duration(t.definition.Offset)+24*time.Hour))
			}
		}
	}
	for _, tick := range starts {
		for range sampleTickCount {
			tick = t.FindNext(tick)
			samples = append(samples, tick)
		}
	}
	return samples
}
