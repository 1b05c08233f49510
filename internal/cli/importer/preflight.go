package importer

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/kolvana/realmlog/api"
)

// preflightCheck finds, before anything is appended, the lines whose stream the store would refuse.
// Correcting such a line changes all derived IDs, so the lines that were stored already would be stored again.
type preflightCheck struct {
	// lastLines has the last line of each stream, without its payloads, and indexes finds it by stream.
	lastLines []streamLine
	indexes   map[string]int
	// sealError reports the first line that follows a seal of its stream.
	sealError error
}

type streamLine struct {
	stream string
	// ownID is empty if the ID is derived from eventIndex.
	ownID                  string
	lineNumber, eventIndex int
	isSeal                 bool
}

func (c *preflightCheck) addRecord(record *record, eventIndex int) {
	index, found := c.indexes[record.stream]
	if !found {
		index, c.indexes[record.stream], c.lastLines = len(c.lastLines), len(c.lastLines), append(c.lastLines, streamLine{})
	}
	last := &c.lastLines[index]
	if last.isSeal && last.ownID != record.event.ID && c.sealError == nil {
		c.sealError = fmt.Errorf("line %d: %w", record.lineNumber, api.Errorf(api.CodeStreamSealed, "line %d seals stream %q", last.lineNumber, last.stream))
	}
	*last = streamLine{stream: record.stream, lineNumber: record.lineNumber, eventIndex: eventIndex, isSeal: record.event.Seal}
	if record.idPrefix == "" {
		last.ownID = record.event.ID
	}
}

// probeStreams checks the realm, name, grant and seal of each stream.
func (c *preflightCheck) probeStreams(ctx context.Context, store Appender, findIDPrefix func(eventIndex int) string) error {
	if c.sealError != nil {
		return c.sealError
	}
	for lines := range slices.Chunk(c.lastLines, maxBatchEvents) {
		records := make([]record, len(lines))
		for index, line := range lines {
			records[index] = record{lineNumber: line.lineNumber, stream: line.stream, event: api.NewEvent{ID: line.ownID, Type: probeEventType, Seal: line.isSeal}}
			if line.ownID == "" {
				records[index].event.ID = findIDPrefix(line.eventIndex) + strconv.Itoa(line.eventIndex)
			}
		}
		for _, group := range groupRecords(records, extractRealm) {
			if err := probeRecords(ctx, store, group); err != nil {
				return err
			}
		}
	}
	return nil
}

// sendProbe sends records of different streams of one realm in an append that cannot succeed, as probeIDs does.
func sendProbe(ctx context.Context, store Appender, records []record) error {
	appends := make([]api.StreamAppend, len(records))
	for index, record := range records {
		appends[index] = api.StreamAppend{Stream: record.stream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{record.event}}
	}
	appends[len(appends)-1].ExpectedVersion = impossibleVersion
	_, err := store.Append(ctx, appends...)
	return err
}

// probeRecords bisects a refusal that one stream can cause, to name its line.
func probeRecords(ctx context.Context, store Appender, records []record) error {
	hasStoredID := func(err error) bool {
		return api.CodeOf(err) == api.CodeEventIDConflict || api.CodeOf(err) == api.CodeEventIDExpired
	}
	err := sendProbe(ctx, store, records)
	if hasStoredID(err) {
		// A stored ID hides every seal, so new IDs look for those that the file itself does not set.
		unsealed := slices.DeleteFunc(slices.Clone(records), func(record record) bool { return record.event.Seal })
		if len(records) == 1 || len(unsealed) == 0 {
			return nil
		}
		for index := range unsealed {
			unsealed[index].event.ID = api.NewID()
		}
		err = sendProbe(ctx, store, unsealed)
	}
	switch code := api.CodeOf(err); {
	case err == nil || code == api.CodeWrongExpectedVersion:
		return nil
	case len(records) > 1 && (hasStoredID(err) || code == api.CodeStreamSealed || code == api.CodeInvalidArgument || code == api.CodePermissionDenied):
		if err := probeRecords(ctx, store, records[:len(records)/2]); err != nil {
			return err
		}
		return probeRecords(ctx, store, records[len(records)/2:])
	}
	return fmt.Errorf("stopped at line %d: %w", records[0].lineNumber, err)
}
