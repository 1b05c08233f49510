package export

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// historyDigestBytes leaves room in a hash for the other fields of a fingerprint.
const historyDigestBytes = 23

// fingerprint identifies a history at one position. A restore changes the last event of
// REALM/$realm. A rollback of all disks takes so long that it changes the rounded commit time.
type fingerprint struct {
	historyDigest []byte
	// commitTime is rounded, unless isInherited is set.
	commitTime time.Time
	// isInherited is true for a placeholder before the copy's first selection, which may have the time of the last event before it.
	isInherited bool
}

// encodeHash masks the time with the digest, so that the first 8 bytes, which messages show, depend on both.
func (f fingerprint) encodeHash() event.ChainHash {
	encoded := binary.LittleEndian.AppendUint64(nil, uint64(f.commitTime.UnixMicro())^binary.LittleEndian.Uint64(f.historyDigest))
	return event.ChainHash(append(bincodec.AppendBool(encoded, f.isInherited), f.historyDigest...))
}

func decodeFingerprint(hash event.ChainHash) fingerprint {
	digest := hash[len(hash)-historyDigestBytes:]
	micros := binary.LittleEndian.Uint64(hash[:]) ^ binary.LittleEndian.Uint64(digest)
	return fingerprint{historyDigest: digest, commitTime: time.UnixMicro(int64(micros)), isInherited: hash[8] != 0}
}

func (l *Log) computeFingerprint(position api.Position) (fingerprint, error) {
	stored, err := l.readEvent(position, eventlog.Headers)
	if err != nil {
		return fingerprint{}, err
	}
	start, _, err := l.newReader(position).ReadEvent(l.realm+realmName, api.StreamEnd)
	digest := sha256.Sum256([]byte(start.ID))
	result := fingerprint{historyDigest: digest[:historyDigestBytes], commitTime: stored.Time.Truncate(hiddenTimePrecision)}
	if err != nil || stored.Stream != event.PlaceholderStream {
		return result, err
	}
	selections, err := l.events.ListStreams(l.realm+selectionsName, "", 1, position)
	if len(selections) == 0 {
		result.commitTime, result.isInherited = stored.Time, true
	}
	return result, err
}

// ReadFingerprint implements transfer.Fingerprinter.
func (l *Log) ReadFingerprint(position api.Position) (event.Mark, error) {
	if position == 0 {
		return event.Mark{}, nil
	}
	local, err := l.computeFingerprint(position)
	if err != nil {
		return event.Mark{}, err
	}
	return event.Mark{Position: position, Hash: local.encodeHash()}, nil
}

// MatchesFingerprint implements transfer.Fingerprinter. With an inherited time it proves that the origin has the last event of the copy.
// A rollback that has lost only the positions after that event has also lost the first selection, and the next one starts a backfill.
func (l *Log) MatchesFingerprint(mark event.Mark) (bool, error) {
	local, err := l.computeFingerprint(mark.Position)
	switch remote := decodeFingerprint(mark.Hash); {
	case err != nil || !bytes.Equal(local.historyDigest, remote.historyDigest):
		return false, err
	case local.isInherited:
		// The origin is behind this copy, and compares the time once it has reached the copy's end.
		return true, nil
	case local.commitTime.Equal(remote.commitTime.Truncate(hiddenTimePrecision)):
		return true, nil
	case remote.isInherited:
		return l.hasCommitTime(remote.commitTime, mark.Position)
	}
	return false, nil
}

// matchesLostFingerprint compares only the history, for a position in a gap.
func (l *Log) matchesLostFingerprint(mark event.Mark) (bool, error) {
	starts, _, err := l.events.ReadKeptEvents(l.realm+realmName, eventlog.Range{First: 1, Last: mark.Position})
	if len(starts) == 0 {
		return false, err
	}
	digest := sha256.Sum256([]byte(starts[len(starts)-1].ID))
	return bytes.Equal(digest[:historyDigestBytes], decodeFingerprint(mark.Hash).historyDigest), err
}

func (l *Log) hasCommitTime(commitTime time.Time, limit api.Position) (bool, error) {
	position, err := l.events.SeekTimeWithin(eventlog.Range{First: 1, Last: limit}, commitTime)
	if err != nil || position > limit {
		return false, err
	}
	stored, err := l.readEvent(position, eventlog.Headers)
	return stored.Time.Equal(commitTime), err
}
