package restoreplan

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/history"
)

// The tests write a log as a string with one character per event. An uppercase letter in the own log starts a history.
type content struct {
	own, merged string
	// mirrors is keyed by Log.Name.
	mirrors map[string]string
}

func computeMark(events string) (mark event.Mark) {
	if events != "" {
		hash := sha256.Sum256([]byte(events))
		mark.Position = api.Position(len(events))
		copy(mark.Hash[:], hash[:])
	}
	return mark
}

// newBackup returns a source that can be read only once. It has the merged order unless that is empty.
func newBackup(c content) *Source {
	source := &Source{Name: "backup", Own: Log{Name: "hq", Realm: "hq", End: computeMark(c.own)}}
	for index, letter := range c.own {
		if 'A' <= letter && letter <= 'Z' {
			source.History = api.HistoryID(letter)
			source.Lineage = append(source.Lineage, history.Start{ID: source.History, First: api.Position(index + 1)})
		}
	}
	if c.merged != "" {
		source.Merged = &Log{Name: "$merge", End: computeMark(c.merged)}
	}
	for name, events := range c.mirrors {
		realm, _, _ := strings.Cut(name, "-fork")
		source.Mirrors = append(source.Mirrors, Log{Name: name, Realm: realm, End: computeMark(events)})
	}
	slices.SortFunc(source.Mirrors, func(a, b Log) int { return strings.Compare(a.Name, b.Name) })
	return source
}

func newArchived(name string, c content) *Source {
	source := newBackup(c)
	source.Name = name
	source.HasMark = func(logName string, mark event.Mark) (bool, error) {
		events := map[string]string{"hq": c.own, "$merge": c.merged}[logName] + c.mirrors[logName]
		return int(mark.Position) <= len(events) && computeMark(events[:mark.Position]) == mark, nil
	}
	return source
}

func newRequest(named *Source, found ...*Source) Request {
	return Request{Named: named, Found: found, AcceptsLoss: func(string) bool { return false }}
}

func formatLogs(logs []api.RestoredLog) string {
	var descriptions []string
	for _, log := range logs {
		descriptions = append(descriptions, fmt.Sprintf("%s:%d@%s", log.Name, log.Position, log.Source))
	}
	return strings.Join(descriptions, " ")
}

func requirePlan(t *testing.T, request Request, expectedLogs, expectedOmitted string) Plan {
	t.Helper()
	plan, err := PlanRestore(request)
	require.NoError(t, err)
	require.Equal(t, expectedLogs, formatLogs(plan.Logs))
	require.Equal(t, expectedOmitted, formatLogs(plan.Omitted))
	return plan
}

func requireRefusal(t *testing.T, request Request, expectedText string) {
	t.Helper()
	_, err := PlanRestore(request)
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), err)
	require.ErrorContains(t, err, expectedText)
}

func TestPlanOfOneHistoryHasTheLongestCopyOfEveryLog(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		longest := map[string]api.Position{}
		// A source with the merged order has the state after stepCount steps. Any other has arbitrary prefixes.
		drawContent := func(hasMergedOrder, hasMirrors bool) content {
			stepCount := rapid.IntRange(1, 8).Draw(t, "steps")
			c := content{own: "A" + strings.Repeat("x", stepCount/2), mirrors: map[string]string{}}
			for index, realm := range []string{"north", "south", "closed"} {
				length := stepCount - 3*index
				if !hasMergedOrder {
					length = rapid.IntRange(0, 9).Draw(t, realm)
				}
				if hasMirrors && length > 0 {
					c.mirrors[realm] = strings.Repeat(realm[:1], length)
					longest[realm] = max(longest[realm], api.Position(length))
				}
			}
			if hasMergedOrder {
				c.merged = strings.Repeat("m", stepCount)
			}
			longest["hq"] = max(longest["hq"], api.Position(len(c.own)))
			return c
		}
		request := newRequest(newBackup(drawContent(rapid.Bool().Draw(t, "is full"), true)))
		if rapid.Bool().Draw(t, "has point") {
			request.Found = append(request.Found, newArchived("point", drawContent(true, true)))
		}
		if rapid.Bool().Draw(t, "has tail") {
			request.Found = append(request.Found, newArchived("tail", drawContent(false, false)))
		}
		plan, err := PlanRestore(request)
		require.NoError(t, err)
		planned := map[string]api.Position{}
		for _, log := range plan.Logs {
			planned[log.Name] = log.Position
		}
		require.Equal(t, longest, planned)
		require.Empty(t, plan.Omitted)
	})
}

func TestHistoriesThatDivergeAreRefusedUntilOneIsChosen(t *testing.T) {
	production := newArchived("production", content{own: "Axx", merged: "mm", mirrors: map[string]string{"site": "ss"}})
	for name, rehearsed := range map[string]string{"shorter": "AB", "longer": "AByyyyy"} {
		t.Run(name, func(t *testing.T) {
			rehearsal := newArchived("rehearsal", content{own: rehearsed, merged: "m", mirrors: map[string]string{"site": "s", "new": "n"}})
			for expected, named := range map[string]*Source{"hq:3@production": nil, "hq:5@backup": newBackup(content{own: "Axxxx"})} {
				request := newRequest(named, production, rehearsal)
				requireRefusal(t, request, "--history")
				request.History = 'A'
				requirePlan(t, request, expected+" site:2@production", fmt.Sprintf("hq:%d@rehearsal new:1@rehearsal", len(rehearsed)))
			}
		})
	}
}

func TestMergedOrdersThatDivergeAreRefused(t *testing.T) {
	first := newArchived("first", content{own: "Ax", merged: "mmm"})
	requireRefusal(t, newRequest(nil, first, newArchived("second", content{own: "AxB", merged: "mnnn"})), "second does not continue first")
	requirePlan(t, newRequest(nil, first, newArchived("second", content{own: "AxB", merged: "mmmn"})), "hq:3@second", "")
}

func TestHistoryThatTheBackupHasReplacedIsListedIfItHasMore(t *testing.T) {
	replaced := newArchived("replaced", content{own: "Axxx", merged: "mm", mirrors: map[string]string{"closed": "c"}})
	otherFleet := newArchived("other", content{own: "Zzzzzzzz", merged: "z"})
	requirePlan(t, newRequest(newBackup(content{own: "AxBy", merged: "m"}), replaced, otherFleet), "hq:4@backup", "hq:4@replaced closed:1@replaced")
	requirePlan(t, newRequest(newBackup(content{own: "AxxxBy"}), replaced), "hq:6@backup closed:1@replaced", "")
}

func TestAssumptionAboutABackupBecomesACheck(t *testing.T) {
	named := newBackup(content{own: "Axxx", merged: "mmm"})
	plan := requirePlan(t, newRequest(named, newArchived("point", content{own: "Ay", merged: "n"})), "hq:4@backup", "")
	require.Equal(t, map[string][]event.Mark{"hq": {computeMark("Ay")}, "$merge": {computeMark("n")}}, plan.Checks)
}

func TestMirrorsAreMatchedByTheirEvents(t *testing.T) {
	point := newArchived("point", content{own: "A", merged: "m", mirrors: map[string]string{"site": "abc", "site-fork-1": "axyz"}})
	const staged = "hq:1@point site:3@point site-fork-1:4@point"
	newStandby := func(name, events string, start api.Position) Request {
		standby := newBackup(content{own: "A", mirrors: map[string]string{name: events}})
		standby.Mirrors[0].Start = start
		return newRequest(standby, point)
	}
	requirePlan(t, newStandby("site", "axyz", 0), staged, "")
	requirePlan(t, newStandby("site", "abcde", 3), "hq:1@point site:5@backup site-fork-1:4@point", "")
	for reason, request := range map[string]Request{
		"other events":               newStandby("site", "aq", 0),
		"its positions 4 to 4":       newStandby("site", "abcde", 4),
		"lacks that fork":            newStandby("site-fork-2", "aq", 0),
		"closed up to position 1; s": newStandby("closed", "cc", 1),
	} {
		requireRefusal(t, request, reason)
		request.AcceptsLoss = func(string) bool { return true }
		requirePlan(t, request, staged, formatLogs([]api.RestoredLog{describeLog(request.Named, request.Named.Mirrors[0])}))
	}
	point.Mirrors[0].IsFenced = true
	requirePlan(t, newStandby("site", "abcde", 0), staged, "site:5@backup")
}

func TestTailNeedsASourceForTheEventsBeforeIt(t *testing.T) {
	tail := newArchived("tail", content{own: "Axxxxx"})
	tail.IsIncremental, tail.Own.Start = true, 3
	requireRefusal(t, newRequest(nil, tail), "starts after position 3")
	requireRefusal(t, newRequest(newBackup(content{own: "Ax"}), tail), "starts after position 3")
	requirePlan(t, newRequest(newBackup(content{own: "Axx", merged: "m"}), tail), "hq:6@tail", "")
}

func TestPointWithAGapDoesNotReplaceABackupThatHasThoseEvents(t *testing.T) {
	point := newArchived("point", content{own: "Axx", merged: "mmm", mirrors: map[string]string{"site": "abcde"}})
	point.Mirrors[0].Gaps = []Gap{{After: 2, Last: 4}}
	requirePlan(t, newRequest(newBackup(content{own: "A", merged: "m", mirrors: map[string]string{"site": "ab"}}), point), "hq:3@point site:5@point", "")
	requireRefusal(t, newRequest(newBackup(content{own: "A", merged: "mm", mirrors: map[string]string{"site": "abc"}}), point), "positions 3 to 4 of site")
}

func TestUnreadableSourceIsNoConflict(t *testing.T) {
	point, errRead := newArchived("point", content{own: "Axx", merged: "m"}), errors.New("timeout")
	point.HasMark = func(string, event.Mark) (bool, error) { return false, errRead }
	_, err := PlanRestore(newRequest(newBackup(content{own: "Ax"}), point))
	require.ErrorIs(t, err, errRead)
}
