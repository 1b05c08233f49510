package importer

import (
	"context"
	"path/filepath"
	"slices"
	"unicode"

	"github.com/kolvana/realmlog/api"
)

// sourceCheck finds, before anything is appended, a line with a source ID that the store would refuse.
// The remedy can be another source, under which the lines that were appended before the refusal would be stored again.
//
// Imports store the lines of a source in each realm in the order of the file. So a file is another one
// if a stored line follows a new one, even if every stored line is equal.
type sourceCheck struct {
	sink *sink
	// lastDigestLine is the parameter of newSourceIDs.
	lastDigestLine int
	// lastNewLines has the last line that a probe has found to be new, by realm.
	lastNewLines map[string]record
	// hasCompared is true once the stored lines are counted in the summary: those of a stream
	// before its entry in firstNewIndexes, or all if it has none.
	hasCompared     bool
	firstNewIndexes map[string]int
}

// checkSource reads the file again through newPass only if its source has been imported before.
func (c *sourceCheck) checkSource(ctx context.Context, lines *lineCheck, newPass func(func(*record) bool) pass) error {
	if len(lines.firstLines) == 0 {
		return nil
	}
	isStored := c.sink.summary.HasDigestIDs
	var err error
	if isStored {
		err = c.checkRenameAfterDigestIDs(ctx, newPass)
	} else {
		isStored, err = c.probeFirstLines(ctx, lines.firstLines)
	}
	switch {
	case err != nil:
		return err
	case !isStored:
		return c.checkRename(ctx, lines.firstLines[0])
	case len(lines.firstLines) == 1:
		return nil // In one stream, all stored indexes precede the new ones.
	}
	isUnknown := func(line *record) bool { return line.hasSourceID && !c.isNew(line) }
	err = newPass(isUnknown).splitBatches(func(batch []record) error { return visitRealms(ctx, batch, c.compareRecords) })
	c.hasCompared = true
	return err
}

func (c *sourceCheck) isNew(line *record) bool {
	index, found := c.firstNewIndexes[line.stream]
	return found && line.sourceIndex >= index
}

// isUncounted reports whether line must still be appended.
func (c *sourceCheck) isUncounted(line *record) bool {
	return !c.hasCompared || !line.hasSourceID || c.isNew(line)
}

// probeFirstLines reports whether index 0 of the source is stored in one of the streams of firstLines.
// If it is not, the realm, name, grant and seal of each stream have been checked.
func (c *sourceCheck) probeFirstLines(ctx context.Context, firstLines []record) (isStored bool, err error) {
	probe := api.NewEvent{ID: newSourceIDs(c.sink.options.Source, 0).formatID(0), Type: probeEventType}
	var probeStreams recordHandler
	probeStreams = func(ctx context.Context, records []record) error {
		_, _, err := probeRecords(ctx, c.sink.store, records)
		switch code := api.CodeOf(err); {
		case isIDUsed(code):
			isStored = true
			return nil
		case err == nil || code == api.CodeWrongExpectedVersion:
			return nil
		case isStreamRefusal(code) && len(records) > 1:
			return bisectRecords(ctx, records, probeStreams)
		}
		return c.sink.explainRefusal(&records[0], err)
	}
	for chunk := range slices.Chunk(firstLines, maxBatchEvents) {
		records := slices.Clone(chunk)
		for index := range records {
			records[index].event = probe
		}
		if err := visitRealms(ctx, records, probeStreams); err != nil || isStored {
			return isStored, err
		}
	}
	return false, nil
}

// isStreamRefusal reports whether one stream of an append can cause code.
func isStreamRefusal(code api.Code) bool {
	return code == api.CodeStreamSealed || code == api.CodeInvalidArgument || code == api.CodePermissionDenied
}

// compareRecords counts the stored records, and sets firstNewIndexes for the others.
func (c *sourceCheck) compareRecords(ctx context.Context, records []record) error {
	records = slices.DeleteFunc(slices.Clone(records), func(line record) bool { return c.isNew(&line) })
	if len(records) == 0 {
		return nil
	}
	appends, results, err := probeRecords(ctx, c.sink.store, records)
	switch code := api.CodeOf(err); {
	case err == nil:
		if err := c.checkEarlierLinesAreStored(ctx, records[0]); err != nil {
			return err
		}
		c.sink.countResults(records, appends, results)
		return nil
	case code == api.CodeWrongExpectedVersion:
		c.lastNewLines[extractRealm(records[0].stream)] = records[len(records)-1]
		for _, line := range slices.Backward(records) {
			c.firstNewIndexes[line.stream] = line.sourceIndex
		}
		return nil
	case code == api.CodeEventIDExpired && c.sink.options.SkipExpired:
		return c.sink.skipExpired(ctx, records, err, c.compareRecords)
	case (isIDUsed(code) || isStreamRefusal(code)) && len(records) > 1:
		return bisectRecords(ctx, records, c.compareRecords)
	}
	return c.sink.explainRefusal(&records[0], err)
}

// checkEarlierLinesAreStored refuses the file if a line before stored is new.
// It probes that line again, because a concurrent import may have stored both.
func (c *sourceCheck) checkEarlierLinesAreStored(ctx context.Context, stored record) error {
	realm := extractRealm(stored.stream)
	earlier, found := c.lastNewLines[realm]
	if !found {
		return nil
	}
	delete(c.lastNewLines, realm)
	switch _, _, err := probeRecords(ctx, c.sink.store, []record{earlier}); {
	case err == nil:
		return nil
	case api.CodeOf(err) != api.CodeWrongExpectedVersion:
		return c.sink.explainRefusal(&earlier, err)
	}
	return api.Errorf(api.CodeFailedPrecondition, "an earlier import of source %q had line %d, but not line %d before it; "+
		"if this is another file, such as a log after its rotation, pass a new name as --source; "+
		"if it is an edited copy, import only the changed lines", c.sink.options.Source, stored.lineNumber, earlier.lineNumber)
}

// checkRenameAfterDigestIDs applies checkRename to the first line with a source ID, unless that ID is used.
func (c *sourceCheck) checkRenameAfterDigestIDs(ctx context.Context, newPass func(func(*record) bool) pass) error {
	if !c.sink.options.IsSourceFileName {
		return nil
	}
	var first *record
	selectFirst := func(line *record) bool {
		if first == nil && line.hasSourceID {
			first = new(*line)
		}
		return false
	}
	if err := newPass(selectFirst).splitBatches(nil); err != nil || first == nil {
		return err
	}
	answer, err := probeIDs(ctx, c.sink.store, first.stream, first.event.ID)
	if err != nil {
		return c.sink.explainRefusal(first, err)
	}
	if answer.Code != api.CodeWrongExpectedVersion {
		return nil
	}
	return c.checkRename(ctx, *first)
}

// checkRename refuses the default source of a file if first, its first line with a source ID,
// is stored under a name that its own extends, or may have been before retention deleted it.
func (c *sourceCheck) checkRename(ctx context.Context, first record) error {
	options := c.sink.options
	if !options.IsSourceFileName {
		return nil
	}
	for _, name := range listShorterNames(options.Source) {
		first.event.ID = newSourceIDs(name, c.lastDigestLine).formatID(0)
		_, _, err := probeRecords(ctx, c.sink.store, []record{first})
		state := "is stored"
		switch code := api.CodeOf(err); {
		case code == api.CodeEventIDConflict || code == api.CodeWrongExpectedVersion:
			continue
		case code == api.CodeEventIDExpired:
			state = "may be a deleted event"
		case err != nil:
			return c.sink.explainRefusal(&first, err)
		}
		return api.Errorf(api.CodeFailedPrecondition, "line %d %s under the source %q; "+
			"pass --source %[3]q if this is that file under a new name, or --source %q if its lines are new events",
			first.lineNumber, state, name, options.Source)
	}
	return nil
}

// listShorterNames returns the names from which a rotation or a copy makes name,
// such as "a.log" for "a.log.1", "a-20270108.log" and "a (1).log".
func listShorterNames(name string) (names []string) {
	for index, character := range name {
		if index > 0 && !unicode.IsLetter(character) && !unicode.IsDigit(character) {
			names = append(names, name[:index], name[:index]+filepath.Ext(name))
		}
	}
	return slices.DeleteFunc(names, func(other string) bool { return other == name })
}
