package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/restoreplan"
)

// maxDescribedLogs keeps the plan of a large fleet on one screen.
const maxDescribedLogs = 50

// describeLogs returns a line for each of logs.
func describeLogs(logs []api.RestoredLog, describeLog func(api.RestoredLog) string) (lines []string) {
	for _, log := range logs[:min(len(logs), maxDescribedLogs)] {
		lines = append(lines, describeLog(log))
	}
	if len(logs) > maxDescribedLogs {
		lines = append(lines, fmt.Sprintf("  and %d further logs, which --json lists", len(logs)-maxDescribedLogs))
	}
	return lines
}

func describeRestoredLog(log api.RestoredLog) string {
	return fmt.Sprintf("  %s up to position %d, from %s", log.Name, log.Position, log.Source)
}

func describeOmittedLog(log api.RestoredLog) string {
	return fmt.Sprintf("NOT restored: the copy of %s %s in %s", log.Name, restoreplan.DescribeEnd(log), log.Source)
}

// describeRestore returns the restored position, the plan, and a line for each mirror that the operator should know about.
func describeRestore(incarnation api.Incarnation) string {
	position := fmt.Sprint(incarnation.ParentPosition)
	if !incarnation.ParentTime.IsZero() {
		position += " (" + incarnation.ParentTime.Format(time.RFC3339) + ")"
	}
	lines := []string{fmt.Sprintf("realm %s to position %s; %s", incarnation.Realm, position, restoreWarning)}
	lines = append(lines, describeLogs(incarnation.Logs, describeRestoredLog)...)
	if len(incarnation.Logs) > 1 {
		lines = append(lines, "sites resend later events")
	}
	lines = append(lines, describeLogs(incarnation.Omitted, describeOmittedLog)...)
	var unanswered []string
	for _, found := range incarnation.Copies {
		switch found.State {
		case api.CopyUsed:
			lines = append(lines, fmt.Sprintf("events up to position %d come from %s, which has the longest copy", found.Position, found.Realm))
		case api.CopyFiltered, api.CopyConflicting:
			lines = append(lines, fmt.Sprintf("%s has a %s copy up to position %d, which cannot be used; `realmlog fork resolve %s` there keeps its events",
				found.Realm, found.State, found.Position, incarnation.Realm))
		case api.CopyUnavailable:
			lines = append(lines, fmt.Sprintf("%[1]s has events up to position %[2]d but does not send them (%[3]s); the restore fails without --ignore-copies %[1]s",
				found.Realm, found.Position, found.Detail))
		case api.CopyNoAnswer:
			unanswered = append(unanswered, found.Realm)
		case api.CopyNotLonger:
		}
	}
	if len(unanswered) > 0 {
		lines = append(lines, "these realms have not answered, and report a fork if they have later events: "+strings.Join(unanswered, ", "))
	}
	return strings.Join(lines, "\n")
}
