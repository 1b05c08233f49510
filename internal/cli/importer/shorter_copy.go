package importer

import (
	"context"
	"errors"
	"io"
	"iter"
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
	contentHashes := map[string]uint64{}
	for _, candidate := range s.listCandidates(ctx, store, contentHashes) {
		if err := s.compareWithImport(ctx, store, candidate, contentHashes); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// candidateImport may have stored the new anchor as a line of the same file.
type candidateImport struct {
	idPrefix string
	// isLonger is false if the import may have no more lines than the file.
	isLonger bool
	// continuedCount is the count of the earlier events with the anchor's index, minus that of other files' events with the
	// index before it. If it becomes negative, another file has ended at that index too, and the import may continue that one.
	continuedCount int
}

// listCandidates returns the candidates in the stream of the new anchor, newest first.
// It adds the hashContent of the events that it reads to contentHashes, by derived ID.
func (s *source) listCandidates(ctx context.Context, store Appender, contentHashes map[string]uint64) (candidates []candidateImport) {
	anchorIndex, lastIndex := s.newAnchor.eventIndex, s.parts[len(s.parts)-1].eventIndex
	ownPrefixes, longerPrefixes, oldestPrefix, hasSeenOwnPart := map[string]bool{}, map[string]bool{}, "", false
	for _, part := range s.parts {
		ownPrefixes[part.idPrefix] = true
	}
	for stored := range s.readRecentEvents(ctx, store) {
		idPrefix := stored.ID[:strings.LastIndexByte(stored.ID, '-')+1]
		eventIndex, err := strconv.Atoi(stored.ID[len(idPrefix):])
		if err != nil || !strings.HasPrefix(idPrefix, derivedIDPrefix) {
			continue
		}
		contentHash := hashContent(stored.Type, stored.Data, stored.Metadata)
		if !hasSeenOwnPart {
			contentHashes[strings.Clone(stored.ID)] = contentHash
		}
		// A longer import stores its anchor after all lines that the earlier parts have in that stream.
		hasSeenOwnPart, oldestPrefix = hasSeenOwnPart || ownPrefixes[idPrefix], idPrefix
		longerPrefixes[idPrefix] = longerPrefixes[idPrefix] || eventIndex > lastIndex
		for index := range candidates {
			if eventIndex == anchorIndex {
				candidates[index].continuedCount++
			} else if eventIndex == anchorIndex-1 && !ownPrefixes[idPrefix] {
				candidates[index].continuedCount--
			}
		}
		candidates = slices.DeleteFunc(candidates, func(candidate candidateImport) bool { return candidate.continuedCount < 0 })
		if eventIndex == anchorIndex && !hasSeenOwnPart && len(candidates) < maxSearchCandidates && contentHash == s.newAnchor.contentHash {
			// From index 0 on, an import with equal lines has another digest only if it is longer.
			candidates = append(candidates, candidateImport{idPrefix: idPrefix, isLonger: anchorIndex == 0 || longerPrefixes[idPrefix]})
		}
		if eventIndex <= anchorIndex {
			oldestPrefix = ""
		}
		if hasSeenOwnPart && len(candidates) == 0 {
			return nil
		}
	}
	// The search has ended inside this import. Only from index 0 on do probes compare all lines of the file with it.
	if oldestPrefix != "" && anchorIndex == 0 {
		candidates = append(candidates, candidateImport{idPrefix: oldestPrefix, isLonger: true})
	}
	return candidates
}

// readRecentEvents yields the stream of the new anchor backward, within the bounds of the search.
// It ends at a read error, so that an unreachable archive or uplink stops no import.
func (s *source) readRecentEvents(ctx context.Context, store Appender) iter.Seq[*api.Event] {
	return func(yield func(*api.Event) bool) {
		request := api.ReadStreamRequest{Stream: s.newAnchor.stream, Backward: true, Limit: firstSearchPageEvents}
		page, err := store.ReadStream(ctx, request)
		if err == nil && page.LastVersion < *s.anchorVersion {
			waiting, cancel := context.WithTimeout(ctx, mirrorWaitTimeout)
			_, _ = store.ReadStream(waiting, api.ReadStreamRequest{Stream: request.Stream, From: s.anchorVersion, Limit: 1, Wait: true})
			cancel()
			page, err = store.ReadStream(ctx, request)
		}
		for eventCount, byteCount := 0, 0; err == nil && len(page.Events) > 0; {
			for index := range page.Events {
				stored := &page.Events[index]
				eventCount, byteCount = eventCount+1, byteCount+len(stored.Data)+len(stored.Metadata)
				if !yield(stored) {
					return
				}
			}
			lastVersion := page.Events[len(page.Events)-1].Version
			if lastVersion == 0 || eventCount >= maxSearchEvents || byteCount >= maxSearchBytes {
				return
			}
			request.From, request.Limit, request.History = new(lastVersion-1), api.MaxPageEvents, page.History
			page, err = store.ReadStream(ctx, request)
		}
	}
}

func hashContent(eventType string, data, metadata []byte) uint64 {
	return xxh3.HashSeed(metadata, xxh3.HashSeed(data, xxh3.HashString(eventType)))
}

var errOtherFile = errors.New("the import has other lines than the file")

// compareWithImport returns a refusal if the lines from the new anchor on are stored under the IDs of candidate, as far as that import has proceeded.
func (s *source) compareWithImport(ctx context.Context, store Appender, candidate candidateImport, contentHashes map[string]uint64) error {
	override := OverlapAppend
	if len(s.parts) > 1 {
		override = OverlapExtend
	}
	compared := *s
	compared.parts = slices.Clone(s.parts)
	compared.parts[len(s.parts)-1].idPrefix = candidate.idPrefix
	batchCount, streams := 0, map[string]bool{}
	err := compared.splitBatches(func(batch []record) error {
		for _, line := range batch {
			streams[line.stream] = true
		}
		if len(batch) == 0 || batch[0].lineNumber < s.newAnchor.lineNumber {
			return ctx.Err()
		}
		batchCount++
		// A probe cannot compare the content of an event that retention has deleted.
		var unread []record
		for _, line := range batch {
			if contentHash, isRead := contentHashes[line.event.ID]; !isRead || line.stream != s.newAnchor.stream {
				unread = append(unread, line)
			} else if contentHash != hashContent(line.event.Type, line.event.Data, line.event.Metadata) {
				return errOtherFile
			}
		}
		for _, records := range groupRecords(unread, extractRealm) {
			switch code, err := probeContent(ctx, store, records); {
			case err != nil:
				return err
			// An import that has stored its anchor has the whole batch of it, and may have stopped before any later one.
			case code == api.CodeWrongExpectedVersion && batchCount > 1:
				return api.Errorf(api.CodeFailedPrecondition, "the lines from %d to before line %d equal those of another file whose import has not finished, and lack IDs; "+
					"if this is a copy of that file, import that file, or the lines that are not stored as a separate file; pass --overlap %s if they are new events",
					s.newAnchor.lineNumber, batch[0].lineNumber, override)
			case code != "":
				return errOtherFile
			}
		}
		return nil
	})
	if err == nil && !candidate.isLonger {
		candidate.isLonger, err = probeStreamsForID(ctx, store, streams, candidate.idPrefix+strconv.Itoa(s.parts[len(s.parts)-1].eventIndex+1))
	}
	switch {
	case err == nil && candidate.isLonger:
		return api.Errorf(api.CodeFailedPrecondition, "the lines from %d on equal those of a longer file that was imported earlier, and lack IDs; "+
			"if this is an older copy of that file, they are already stored; pass --overlap %s if they are new events", s.newAnchor.lineNumber, override)
	case err == nil || errors.Is(err, errOtherFile):
		return s.rewindInput()
	}
	return err
}

// probeStreamsForID reports whether one of streams has a local event with id.
func probeStreamsForID(ctx context.Context, store Appender, streams map[string]bool, id string) (isStored bool, _ error) {
	var records []record
	for stream := range streams {
		records = append(records, record{stream: stream, event: api.NewEvent{ID: id, Type: probeEventType}})
	}
	for _, group := range groupRecords(records, extractRealm) {
		for chunk := range slices.Chunk(group, maxBatchEvents) {
			switch err := sendProbe(ctx, store, chunk); {
			case api.CodeOf(err) == api.CodeEventIDConflict:
				return true, nil
			case err != nil && !slices.Contains(probeCodes, api.CodeOf(err)):
				return false, err
			}
		}
	}
	return false, nil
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
