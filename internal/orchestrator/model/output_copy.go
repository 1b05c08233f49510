package model

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// A checkpoint cannot regain an output that retention has deleted. So a run that reads one of its realm from below the
// first local position stores it again, in a stream of KindCopy. That needs format version 3.
//
// For an output of N chunks, version V has chunk V mod N, so any N consecutive events are a whole copy, whichever workers
// have appended them. Version 0 is empty, because a checkpoint always keeps it. Readers verify the hash of the instance.

// OutputChunkBytes keeps the append of one chunk from delaying other appends for long.
const OutputChunkBytes = 512 << 10

func countOutputChunks(output api.Output) api.Version {
	return api.Version((min(output.SizeBytes, api.MaxOutputBytes) + OutputChunkBytes - 1) / OutputChunkBytes)
}

// NameCopyStream returns the stream in which the runs of realm store input again, or "" if they do not.
func NameCopyStream(realm string, input Input) string {
	if partition.Realm(input.Partition) != realm || input.Output == nil || input.Output.URI != "" || input.Output.SizeBytes <= 0 {
		return ""
	}
	return KindCopy.Stream(realm, input.RunID+"/"+strconv.Itoa(int(countOutputChunks(*input.Output))))
}

// splitCopyName returns a chunkCount of 0 for a malformed NAME.
func splitCopyName(name string) (runID string, chunkCount api.Version) {
	runID, suffix, _ := strings.Cut(name, "/")
	count, _ := strconv.ParseUint(suffix, 10, 8)
	return runID, api.Version(count)
}

// StoredOutput is the verified content of an output that has a NameCopyStream.
type StoredOutput struct {
	Data []byte
	// Position is that of the first event that has supplied Data.
	Position api.Position

	copyStream  string
	copyVersion api.Version
}

// ReadStoredOutput prefers the copy of input, because a read of deleted events can wait for the uplink without a limit.
func (r Reader) ReadStoredOutput(input Input) (StoredOutput, error) {
	realm := partition.Realm(input.Partition)
	stored := StoredOutput{copyStream: NameCopyStream(realm, input), copyVersion: api.NoStream}
	if stored.readCopy(r, input) {
		return stored, nil
	}
	var data bytes.Buffer
	stored.Position = 0
	err := Reader(func(request api.ReadStreamRequest) (api.StreamPage, error) {
		page, err := r(request)
		if len(page.Events) > 0 {
			stored.Position = cmp.Or(stored.Position, page.Events[0].Position)
		}
		return page, err
	}).CopyOutput(&data, input.Instance, *input.Output)
	stored.Data = data.Bytes()
	return stored, err
}

// readCopy reports whether the last events of the copy are readable and have the hash of input.
func (s *StoredOutput) readCopy(reader Reader, input Input) bool {
	head, err := reader.ReadPage(api.ReadStreamRequest{Stream: s.copyStream, From: new(api.StreamEnd), History: api.CurrentHistory})
	if err != nil {
		return false
	}
	s.copyVersion = head.LastVersion
	chunkCount := countOutputChunks(*input.Output)
	if s.copyVersion < chunkCount {
		return false
	}
	chunks := make([][]byte, chunkCount)
	err = reader.VisitEvents(s.copyStream, s.copyVersion-chunkCount+1, func(event api.Event) (bool, error) {
		chunks[event.Version%chunkCount], s.Position = event.Data, cmp.Or(s.Position, event.Position)
		return event.Version < s.copyVersion, nil
	})
	s.Data = slices.Concat(chunks...)
	digest := NewOutputDigest()
	_, _ = digest.Write(s.Data)
	return err == nil && digest.Verify(input.Instance, *input.Output) == nil
}

// AppendCopy calls commit with each append of a new copy for the run runID, which has the output as an input.
// After a conflict it leaves the rest to the writer that has come first.
func (s *StoredOutput) AppendCopy(runID string, commit func(*Batch) error) error {
	realm, _ := api.SplitStream(s.copyStream)
	chunks := slices.Collect(slices.Chunk(s.Data, OutputChunkBytes))
	chunkCount := api.Version(len(chunks))
	for version := s.copyVersion + 1; version <= max(s.copyVersion, 0)+chunkCount; version++ {
		chunk := api.NewEvent{Type: TypeOutputChunk, Binary: true}
		if version > 0 {
			chunk.Data = chunks[version%chunkCount]
		}
		batch := NewBatch(realm, GenerateNonce())
		batch.Require(KindRun.Stream(realm, runID), api.StreamExists)
		batch.AddEvent(s.copyStream, version-1, chunk)
		if err := commit(batch); IsConflict(err) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}
