package scheduler

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// staleCheck examines the partitions of job that have values.
type staleCheck struct {
	job    *model.Job
	values map[string]string
	// scan has read a source event, which cause describes. If it is nil, the check compares versions.
	scan  *sourceScan
	cause string
	// position is that of the event, as defined at sourceScan.
	position api.Position
	// exemptEnd exempts the runs that have ended by that position.
	exemptEnd api.Position
	// lastListed is the partition stream after which the check continues.
	lastListed string
}

// includes reports whether check concerns the partition of its job with values.
func (c *staleCheck) includes(values map[string]string) bool {
	for variable, value := range c.values {
		if values[variable] != value {
			return false
		}
	}
	return true
}

// listSourceChecks returns a check for the last event of each partition, or of each set of partitions.
func (r sourceReader) listSourceChecks(scan *sourceScan, job *model.Job, source *jobspec.Source, page *sourcePage) (checks []staleCheck) {
	checks = listRestoreChecks(scan, job)
	isMatchedStream, isExpanded, isListed := make(map[string]bool), make(map[string]bool), make(map[string]bool)
	invalid := model.InvalidTimes{JobVersion: job.Info.Version}
	for _, event := range slices.Backward(page.Events) {
		if isMatchedStream[event.Stream] || strings.HasPrefix(event.Stream, model.StreamPrefix(partition.Realm(event.Stream))) {
			continue
		}
		isMatchedStream[event.Stream] = source.TimeField == ""
		matches := source.MatchStream(r.state.Realm, event.Stream)
		eventTimes := []time.Time{{}}
		if len(matches) > 0 && source.TimeField != "" {
			eventTimes = listEventTimes(source, event, &invalid)
		}
		var assignments []map[string]string
		if len(eventTimes) == 0 {
			assignments = matches // The event can belong to any time.
		}
		for _, streamValues := range matches {
			for _, eventTime := range eventTimes {
				if addKey(isExpanded, source.TruncateTime(eventTime).Unix(), streamValues) {
					assignments = append(assignments, source.ListAssignments(streamValues, eventTime)...)
				}
			}
		}
		for _, values := range assignments {
			if addKey(isListed, values) {
				checks = append(checks, staleCheck{
					job: job, values: values, scan: scan, cause: describeEvent(scan, event), position: page.findPosition(scan, event),
				})
			}
		}
	}
	if !scan.isBounded() {
		scan.findings.AddInvalidTimes(job, invalid)
	}
	return checks
}

// listRestoreChecks covers the runs that a restore has kept without the mirrors which they read. Their origins
// deliver only the events that they still have, and nothing says which partitions the others belonged to.
func listRestoreChecks(scan *sourceScan, job *model.Job) (checks []staleCheck) {
	for _, restored := range scan.restores {
		cause := fmt.Sprintf("a restore may have lost events of source %s", scan.prefix)
		checks = append(checks, staleCheck{job: job, scan: scan, cause: cause, position: restored.Position, exemptEnd: model.FindOrderedEnd(restored)})
	}
	return checks
}

// addKey reports whether the key that consists of parts is new.
func addKey(keys map[string]bool, parts ...any) bool {
	key := fmt.Sprint(parts...)
	isNew := !keys[key]
	keys[key] = true
	return isNew
}

// listEventTimes returns the commit time of an event that has no time, and none if its time is unreadable. It counts both in invalid.
func listEventTimes(source *jobspec.Source, event api.Event, invalid *model.InvalidTimes) []time.Time {
	eventTimes, hasValue := source.ListEventTimes(event.Data)
	if len(eventTimes) > 0 {
		return eventTimes
	}
	effect := "it has selected the partitions of every time"
	if !hasValue {
		eventTimes, effect = []time.Time{event.Time}, "its commit time has selected its partition"
	}
	if invalid.Count++; invalid.Last == "" {
		invalid.Last = fmt.Sprintf("version %d of stream %s has no valid time in %s, so %s", event.Version, event.Stream, source.TimeField, effect)
	}
	return eventTimes
}

func describeEvent(scan *sourceScan, event api.Event) string {
	if scan.isAbandoned() {
		return fmt.Sprintf("a resolved fork has removed the event of stream %s at position %d", event.Stream, event.Position)
	}
	return fmt.Sprintf("stream %s has an event at position %d", event.Stream, event.Position)
}

// listCheckedPartitions returns the next page of a superset of the partitions of check.
func (s *schedulerCore) listCheckedPartitions(check *staleCheck) (names []string, isComplete bool, _ error) {
	literals, variables := partition.SplitTemplate(check.job.Info.Partition)
	isOpen := func(name string) bool { return check.values[name] == "" }
	first := slices.IndexFunc(variables, isOpen)
	if first < 0 {
		return []string{s.state.Realm + "/" + joinPath(literals, variables, check.values)}, true, nil
	}
	prefix := joinPath(literals, variables[:first], check.values)
	if len(prefix) > api.MaxPartitionPathBytes {
		return nil, true, nil
	}
	// If the open variables precede a directory of which check has one name, such as {house}/{hour}, each is listed once.
	end := len(variables)
	for !isOpen(variables[end-1]) {
		end--
	}
	skipsDirectories := end < len(variables) && strings.HasPrefix(literals[end], "/")
	request := api.ListStreamsRequest{
		Prefix: model.KindPartition.Stream(s.state.Realm, prefix), After: check.lastListed, Limit: maxRoundStaleChecks, Stale: true,
	}
	if skipsDirectories {
		request.Limit = 1
	}
	list, err := s.environment.ListStreams(request)
	for _, listed := range list.Streams {
		_, path := model.SplitStream(listed.Stream)
		check.lastListed = listed.Stream
		if values, matches := check.job.Spec.Pattern.Match(path); matches && skipsDirectories {
			check.lastListed = model.KindPartition.Stream(s.state.Realm, joinPath(literals, variables[:end], values)) + string(unicode.MaxRune)
			for _, name := range variables[end:] {
				values[name] = check.values[name]
			}
			path = joinPath(literals, variables, values)
		}
		names = append(names, s.state.Realm+"/"+path)
	}
	return names, list.End, err
}

// joinPath returns the values of variables between literals, up to the literal that follows the last.
func joinPath(literals, variables []string, values map[string]string) string {
	path := literals[0]
	for index, name := range variables {
		path += values[name] + literals[index+1]
	}
	return path
}
