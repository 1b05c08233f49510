package checker

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

const chainStream = "hq/chain/0"

// restoredHistory has the chain "kept", "lost", and after a restore the chain "kept", "other", "last".
type restoredHistory struct {
	Manifest
	appends                 []ChainAppend
	steps                   []ReaderStep
	kept, lost, other, last ReceivedEvent
}

func newRestoredHistory() *restoredHistory {
	newEvent := func(id string, version api.Version, history api.HistoryID) ReceivedEvent {
		return ReceivedEvent{Stream: chainStream, ID: id, Version: version, Position: api.Position(version + 1), History: history}
	}
	h := &restoredHistory{kept: newEvent("kept", 0, 0x100), lost: newEvent("lost", 1, 0x100), other: newEvent("other", 1, 0x200), last: newEvent("last", 2, 0x200)}
	h.Manifest = Manifest{
		Scope: "scope", Realms: []Realm{{Name: "hq"}}, Restores: []Restore{{Realm: "hq", Start: 10, End: 20, RequiredPosition: 1}},
		Readers: []Reader{{Realm: "hq", Chains: []string{chainStream}, IsExact: true}}, CopiedOutputs: []CopiedOutput{{Output: "a", InputOutput: "a"}},
	}
	refusal := api.Error{Code: api.CodeFailedPrecondition, Lost: &api.LostRange{Realm: "hq", First: 2}}
	h.appends = []ChainAppend{
		{Call: 1, Event: h.kept},
		{Call: 2, Event: h.lost, Predecessor: h.kept},
		{Call: 21, Event: h.other, Predecessor: h.kept},
		{Call: 22, Event: newEvent("refused", 2, 0), Predecessor: h.lost, Error: new(refusal)},
		{Call: 23, Event: h.last, Predecessor: h.other},
	}
	h.steps = []ReaderStep{
		{Return: 3, Events: []ReceivedEvent{h.kept, h.lost}},
		{Return: 24, Error: new(refusal), KeptCount: new(1)},
		{Return: 25, Events: []ReceivedEvent{h.other, h.last}},
	}
	return h
}

func (h *restoredHistory) listViolatedPromises(t *testing.T) []Promise {
	writer, err := NewWriter(t.TempDir())
	require.NoError(t, err)
	for _, sent := range h.appends {
		writer.Write("hq", SectionChains, sent)
	}
	for _, step := range h.steps {
		writer.Write("hq", SectionReaders, step)
	}
	for _, event := range []ReceivedEvent{h.kept, h.other, h.last} {
		writer.Write("hq", SectionLog, LogEvent{Content: Content{ID: event.ID}, Stream: chainStream, Type: ChainEventType, Version: event.Version, Position: event.Position, EndsAppend: true})
	}
	require.NoError(t, writer.Close(h.Manifest))
	report, err := Check(writer.Directory, DefaultLimits)
	require.NoError(t, err)
	t.Log(report.Err())
	return slices.Sorted(maps.Keys(report.Violations))
}

func TestValidHistoryWithARestoreIsAccepted(t *testing.T) {
	h := newRestoredHistory()
	require.Empty(t, h.listViolatedPromises(t))
	h.steps[1] = ReaderStep{LastSaved: &h.kept, ConfirmsRestore: true}
	require.Empty(t, h.listViolatedPromises(t))
}

func TestGroupMayRepeatEventsButNeitherSkipNorJoinHistories(t *testing.T) {
	h := newRestoredHistory()
	h.Readers[0].IsGroup, h.Readers[0].IsExact, h.steps[1].KeptCount = true, false, new(0)
	before, refusal, after := h.steps[0], h.steps[1], h.steps[2]
	listViolations := func(steps ...ReaderStep) []Promise {
		h.steps = steps
		return h.listViolatedPromises(t)
	}
	require.Empty(t, listViolations(before, before, refusal, after, after))
	require.Equal(t, []Promise{PromiseOneHistory}, listViolations(before, after))
	require.Equal(t, []Promise{PromiseOneHistory}, listViolations(before))
	require.Equal(t, []Promise{PromiseSubscription}, listViolations(before, refusal, ReaderStep{Events: []ReceivedEvent{h.last}}))
	require.Equal(t, []Promise{PromiseDelivery}, listViolations(before, refusal))
}

func TestViolationsAcrossARestoreAreReported(t *testing.T) {
	for name, planted := range map[string]struct {
		expected Promise
		plant    func(*restoredHistory)
	}{
		"the restore loses an event of its source": {PromiseDurability, func(h *restoredHistory) { h.Restores[0].RequiredPosition = 2 }},
		"an event is lost after the restore":       {PromiseDurability, func(h *restoredHistory) { h.appends[1].Call = 21 }},
		"an append expects a lost version":         {PromiseOneHistory, func(h *restoredHistory) { h.appends[4].Predecessor = h.lost }},
		"an append is refused for a kept version":  {PromiseResumption, func(h *restoredHistory) { h.appends[3].Predecessor = h.other }},
		"a refused append is stored":               {PromiseRefusal, func(h *restoredHistory) { h.appends[4].Error = &api.Error{Code: api.CodeUnavailable} }},
		"two histories have one ID":                {PromiseOneHistory, func(h *restoredHistory) { h.steps[2].Events[0].History = h.lost.History }},
		"a reader gets a version twice":            {PromiseOneHistory, func(h *restoredHistory) { h.steps[1] = ReaderStep{} }},
		"a reader joins the histories":             {PromiseOneHistory, func(h *restoredHistory) { h.steps = append(h.steps[:1], ReaderStep{Events: []ReceivedEvent{h.last}}) }},
		"a reader is never refused":                {PromiseOneHistory, func(h *restoredHistory) { h.steps = h.steps[:1] }},
		"a consumer silently returns to a save":    {PromiseOneHistory, func(h *restoredHistory) { h.steps[1] = ReaderStep{LastSaved: &h.kept} }},
		"a reader of kept events is refused":       {PromiseResumption, func(h *restoredHistory) { h.steps[0].Events = h.steps[0].Events[:1] }},
		"a refusal names no range":                 {PromiseResumption, func(h *restoredHistory) { h.steps[1].Error.Lost = nil }},
		"a refusal precedes every restore":         {PromiseErrorCodes, func(h *restoredHistory) { h.steps[1].Return = 9 }},
		"a reader skips an event":                  {PromiseSubscription, func(h *restoredHistory) { h.steps[2].Events = h.steps[2].Events[1:] }},
		"a reader gets an event twice":             {PromiseSubscription, func(h *restoredHistory) { h.steps = append(h.steps, h.steps[2]) }},
		"a reader stays behind":                    {PromiseDelivery, func(h *restoredHistory) { h.steps = h.steps[:2] }},
		"a reader gets a hidden stream":            {PromiseExports, func(h *restoredHistory) { h.Readers[0].Chains = nil }},
		"a partition has a lost input":             {PromiseCurrentInputs, func(h *restoredHistory) { h.CopiedOutputs[0].InputOutput = "b" }},
	} {
		t.Run(name, func(t *testing.T) {
			h := newRestoredHistory()
			planted.plant(h)
			require.Equal(t, []Promise{planted.expected}, h.listViolatedPromises(t))
		})
	}
}
