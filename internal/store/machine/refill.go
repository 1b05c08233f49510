package machine

import (
	"encoding/binary"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// No node can copy a deleted prefix, so a mirror starts again at position 1 after a fork below its floor, and after a demotion
// of a realm that has deleted events. Until it has the shared events again, a read would lack events that it had before and that are not lost.

// droppedLog is a log that the nodes have served before a demotion. The new primary shares at most its events up to sharedEnd.
type droppedLog struct {
	realm     string
	sharedEnd api.Position
}

func appendDroppedLog(buffer []byte, log droppedLog) []byte {
	return binary.AppendUvarint(bincodec.AppendBytes(buffer, log.realm), uint64(log.sharedEnd))
}

func readDroppedLog(reader *bincodec.Reader) droppedLog {
	return droppedLog{realm: readRealm(reader), sharedEnd: api.Position(reader.Uvarint())}
}

// listDroppedLogs returns the own log, which is that of realm, and the current mirrors.
func (s *state) listDroppedLogs(realm string) []droppedLog {
	own := droppedLog{realm: realm, sharedEnd: s.ownEnd}
	if s.supersession != nil && len(s.supersession.Successor) > 0 {
		successor := s.supersession.Successor
		own.sharedEnd = min(own.sharedEnd, successor[len(successor)-1].Parent.Position)
	}
	logs := []droppedLog{own}
	for _, mirrored := range s.histories {
		if !mirrored.IsArchive() && mirrored.Fork == "" && mirrored.Watermark.Position > 0 {
			logs = append(logs, droppedLog{realm: mirrored.Realm, sharedEnd: mirrored.Watermark.Position})
		}
	}
	return logs
}

// hasReplacedMirrors reports whether a restore or a demotion has replaced the mirrors without a fork, so that a position may name another event now.
func (v *View) hasReplacedMirrors(cache *readCache) bool {
	return cache.isRestored() || len(v.state.role.droppedLogs) > 0
}

// CheckRefilled refuses a read of the streams with prefix while it would lack such events. The realm of prefix may be a pattern.
// The parameter findPrimaryEnd is only called at a standby, and returns the end of a log at its primary, or history.Unbounded if that is unknown.
func (v *View) CheckRefilled(prefix string, findPrimaryEnd func(origin string) api.Position) (err error) {
	filter := api.Filter{StreamPrefix: prefix}
	for _, dropped := range v.state.role.droppedLogs {
		origin, _ := v.Origin(dropped.realm)
		if origin.Number > 0 || origin.Watermark.Position >= dropped.sharedEnd || !filter.SelectsRealm(dropped.realm) {
			continue
		}
		if sharedEnd := min(dropped.sharedEnd, findPrimaryEnd(dropped.realm)); origin.Watermark.Position < sharedEnd {
			return newRefillError("a promotion", dropped.realm, origin.Watermark.Position, sharedEnd)
		}
	}
	if realm, _, hasName := strings.Cut(prefix, "/"); hasName && api.ValidateRealm(realm) == nil {
		if index := v.state.findHistory(realm); index >= 0 {
			return v.checkMirrorRefilled(v.state.histories[index])
		}
		return nil
	}
	for _, mirrored := range v.state.histories {
		if err == nil && mirrored.Number > 0 && filter.SelectsRealm(mirrored.Realm) {
			err = v.checkMirrorRefilled(mirrored)
		}
	}
	return err
}

func newRefillError(cause, realm string, position, sharedEnd api.Position) error {
	return api.Errorf(api.CodeUnavailable, "after %s, the mirror of realm %q has received %d of its %d shared positions again; retry, or accept a prefix with a stale read",
		cause, realm, position, sharedEnd)
}

func (v *View) checkMirrorRefilled(mirrored *History) error {
	if mirrored.Number == 0 || mirrored.Base.Position > 0 || mirrored.IsArchive() {
		return nil
	}
	for _, index := range v.listHistoryIndexes(mirrored.Realm) {
		replaced := v.state.histories[index]
		if replaced.Number != mirrored.Number-1 || mirrored.Watermark.Position >= replaced.Deleted.Floor.Position {
			continue
		}
		lineage, err := v.Lineage(replaced.Name)
		if err != nil {
			return err
		}
		if sharedEnd := min(findSharedEnd(lineage, replaced.ForkLineage), replaced.Deleted.Floor.Position); mirrored.Watermark.Position < sharedEnd {
			return newRefillError("a resolved fork", mirrored.Realm, mirrored.Watermark.Position, sharedEnd)
		}
	}
	return nil
}
