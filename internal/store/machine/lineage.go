package machine

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/history"
)

// Incarnation is the part of a realm's log from its creation, or from a restore, to the next restore.
type Incarnation struct {
	// ID is random. The ID of the first incarnation is the realm ID.
	ID string
	// ParentID and Parent say where a restore left the previous incarnation.
	// Both are zero in the first incarnation.
	ParentID string
	Parent   event.Mark
}

// HistoryID returns the ID by which clients and other realms know the incarnation.
func (i Incarnation) HistoryID() api.HistoryID { return history.DeriveID(i.ID) }

// Lineage lists the incarnations of a log, oldest first.
type Lineage []Incarnation

// HistoryID returns the ID of the latest history, or 0 for an empty log.
func (l Lineage) HistoryID() api.HistoryID {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].HistoryID()
}

// Contains reports whether id is the latest history or one of its ancestors.
func (l Lineage) Contains(id api.HistoryID) bool {
	return slices.ContainsFunc(l, func(incarnation Incarnation) bool { return incarnation.HistoryID() == id })
}

// Append appends the encoding of the lineage to buffer.
func (l Lineage) Append(buffer []byte) []byte {
	return bincodec.AppendList(buffer, l, appendIncarnation)
}

// ReadLineage reads what Lineage.Append wrote.
func ReadLineage(reader *bincodec.Reader) Lineage { return bincodec.ReadList(reader, readIncarnation) }

func appendIncarnation(buffer []byte, incarnation Incarnation) []byte {
	buffer = bincodec.AppendBytes(bincodec.AppendBytes(buffer, incarnation.ID), incarnation.ParentID)
	return event.AppendMark(buffer, incarnation.Parent)
}

func readIncarnation(reader *bincodec.Reader) Incarnation {
	return Incarnation{ID: reader.Text(), ParentID: reader.Text(), Parent: event.ReadMark(reader)}
}
