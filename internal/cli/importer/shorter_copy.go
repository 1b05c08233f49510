package importer

import (
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
)

// Bounds of the search for a longer import, which reads the stream of the new anchor backward.
const (
	firstSearchPageEvents = 100
	maxSearchEvents       = 100_000
	maxSearchBytes        = 32 << 20
	maxSearchCandidates   = 16
	mirrorWaitTimeout     = 5 * time.Second
)

// checkShorterCopy refuses a file whose new lines an import of a longer file has stored. The IDs of that import
// are derived from lines that this file lacks, so overlapSearch cannot find them. It leaves the input rewound.
func (s *source) checkShorterCopy(ctx context.Context, store Appender) error {
	if s.options.Overlap != OverlapSkip || !s.hasNewAnchor || !s.hasReadableAnchorVersion() || *s.anchorVersion == api.NoStream {
		return nil
	}
	for _, idPrefix := range s.listCandidatePrefixes(ctx, store) {
		if err := s.compareWithImport(ctx, store, idPrefix); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// listCandidatePrefixes returns the ID prefixes of the imports that may have stored the new anchor, newest first.
// The search ends at a read error, so that an unreachable archive or uplink stops no import.
func (s *source) listCandidatePrefixes(ctx context.Context, store Appender) (idPrefixes []string) {
	suffix, eventCount, byteCount, oldestPrefix := strconv.Itoa(s.newAnchor.eventIndex), 0, 0, ""
	ownPrefixes := map[string]bool{}
	for _, part := range s.parts {
		ownPrefixes[part.idPrefix] = true
	}
	request := api.ReadStreamRequest{Stream: s.newAnchor.stream, Backward: true, Limit: firstSearchPageEvents}
	page, err := store.ReadStream(ctx, request)
	if err == nil && page.LastVersion < *s.anchorVersion {
		waiting, cancel := context.WithTimeout(ctx, mirrorWaitTimeout)
		_, _ = store.ReadStream(waiting, api.ReadStreamRequest{Stream: request.Stream, From: s.anchorVersion, Limit: 1, Wait: true})
		cancel()
		page, err = store.ReadStream(ctx, request)
	}
	for err == nil && len(page.Events) > 0 {
		for index := range page.Events {
			stored := &page.Events[index]
			eventCount, byteCount = eventCount+1, byteCount+len(stored.Data)+len(stored.Metadata)
			if !strings.HasPrefix(stored.ID, derivedIDPrefix) {
				continue
			}
			oldestPrefix = stored.ID[:strings.LastIndexByte(stored.ID, '-')+1]
			if stored.ID[len(oldestPrefix):] == suffix && hashContent(stored.Type, stored.Data, stored.Metadata) == s.newAnchor.contentHash {
				idPrefixes = append(idPrefixes, oldestPrefix)
			}
			// A longer import stores its anchor after all lines that the earlier parts have in that stream.
			if ownPrefixes[oldestPrefix] || len(idPrefixes) == maxSearchCandidates {
				return idPrefixes
			}
		}
		lastVersion := page.Events[len(page.Events)-1].Version
		if lastVersion == 0 {
			return idPrefixes
		}
		if eventCount >= maxSearchEvents || byteCount >= maxSearchBytes {
			break
		}
		request.From, request.Limit, request.History = new(lastVersion-1), api.MaxPageEvents, page.History
		page, err = store.ReadStream(ctx, request)
	}
	// The search has ended inside this import, whose anchor may precede the events that were read.
	if oldestPrefix != "" && !slices.Contains(idPrefixes, oldestPrefix) {
		idPrefixes = append(idPrefixes, oldestPrefix)
	}
	return idPrefixes
}

func hashContent(eventType string, data, metadata []byte) uint64 {
	return xxh3.HashSeed(metadata, xxh3.HashSeed(data, xxh3.HashString(eventType)))
}

var errOtherFile = errors.New("the import has other lines than the file")

// compareWithImport returns a refusal if the lines from the new anchor on are stored under idPrefix, as far as that import has proceeded.
func (s *source) compareWithImport(ctx context.Context, store Appender, idPrefix string) error {
	compared := *s
	compared.parts = slices.Clone(s.parts)
	compared.parts[len(s.parts)-1].idPrefix = idPrefix
	batchCount := 0
	err := compared.splitBatches(func(batch []record) error {
		if len(batch) == 0 || batch[0].lineNumber < s.newAnchor.lineNumber {
			return ctx.Err()
		}
		batchCount++
		for _, records := range groupRecords(batch, extractRealm) {
			switch code, err := probeContent(ctx, store, records); {
			case err != nil:
				return err
			// An import that has stored its anchor has the whole batch of it, and may have stopped before any later one.
			case code == api.CodeWrongExpectedVersion && batchCount > 1:
				return api.Errorf(api.CodeFailedPrecondition, "the lines before line %d equal the start of another file whose import has not finished, and lack IDs; "+
					"if this is a copy of that file, import that file, or the lines that are not stored as a separate file; pass --overlap %s if all lines are new events",
					batch[0].lineNumber, OverlapAppend)
			case code != "":
				return errOtherFile
			}
		}
		return nil
	})
	switch {
	case err == nil:
		return api.Errorf(api.CodeFailedPrecondition, "all lines equal the start of a longer file that was imported earlier, and lack IDs; "+
			"if this is an older copy of that file, they are already stored; pass --overlap %s if they are new events", OverlapAppend)
	case errors.Is(err, errOtherFile):
		return s.rewindInput()
	}
	return err
}

// probeContent is probeIDs for whole records of one realm. It returns the code of the first that is not stored with equal content, if any.
func probeContent(ctx context.Context, store Appender, records []record) (api.Code, error) {
	appends := buildAppends(records, impossibleVersion)
	for index := range appends {
		appends[index].ExpectedVersion = impossibleVersion
	}
	_, err := store.Append(ctx, appends...)
	switch code := api.CodeOf(err); {
	case code == api.CodeEventIDConflict && len(records) > 1:
		if code, err := probeContent(ctx, store, records[:len(records)/2]); code != "" || err != nil {
			return code, err
		}
		return probeContent(ctx, store, records[len(records)/2:])
	case slices.Contains(probeCodes, code):
		return code, nil
	}
	return "", err
}

// rewindInput prepares another pass over a file that checkFile has read.
func (s *source) rewindInput() error {
	s.input = s.checksums.newVerifyingReader(s.file)
	_, err := s.file.(io.Seeker).Seek(s.start, io.SeekStart)
	return err
}
