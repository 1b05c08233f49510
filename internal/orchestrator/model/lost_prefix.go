package model

import (
	"crypto/sha256"
	"encoding/hex"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// A mirror can lose its oldest events together with an archive. A stream without a later event is then unreadable, even if it never had one.
// Builds continue with the later events: such a partition counts as a missing input, and such a request as not delivered.

// IsLost reports whether a Reader's error says that the read needs the lost prefix of a mirror.
func IsLost(err error) bool {
	code := api.CodeOf(err)
	return code == api.CodeEventsLost || code == api.CodeUnavailable && event.IsLost(err)
}

// IgnoreLost returns err unless IsLost is true for it.
func IgnoreLost(err error) error {
	if IsLost(err) {
		return nil
	}
	return err
}

// ReadPastLostPrefix is ReadPage for a forward request. It returns an empty page if the stream has no event after the lost prefix.
func (r Reader) ReadPastLostPrefix(request api.ReadStreamRequest) (api.StreamPage, error) {
	page, err := r.ReadPage(request)
	if IsLost(err) {
		if _, _, headErr := r.ReadEvent(request.Stream, api.StreamEnd); IsLost(headErr) {
			return api.StreamPage{LastVersion: api.NoStream}, nil
		}
	}
	return page, err
}

// TypeLostInstanceReported has the api.Instance with which an owner has answered a want, although its record
// is in the lost prefix of a mirror. It needs format version 2, whose earlier releases skip it.
const TypeLostInstanceReported = "LostInstanceReported"

// NameLostInstanceStream returns the stream of the LostInstanceReported events of realm for another
// realm's partition name. It has a digest, because the name could exceed the length of a stream's.
func NameLostInstanceStream(realm, name string) string {
	digest := sha256.Sum256([]byte(name))
	return KindScheduler.Stream(realm, "lost/"+hex.EncodeToString(digest[:16]))
}

// FindLostInstanceReport returns the position of the last LostInstanceReported event of realm for the partition name, or 0.
func (r Reader) FindLostInstanceReport(realm, name string) (api.Position, error) {
	last, _, err := r.ReadEvent(NameLostInstanceStream(realm, name), api.StreamEnd)
	return last.Position, IgnoreLost(err)
}

// maxSearchedImports bounds the events of an inbox that AwaitsImport reads.
const maxSearchedImports = 64

// AwaitsImport reports whether the readable end of its owner's inbox shows that the last message which the owner
// has imported from the origin precedes request.
func (r Reader) AwaitsImport(request Request) (bool, error) {
	owner := partition.Realm(request.Partitions)
	for version, count := api.StreamEnd, 0; version >= 0 && count < maxSearchedImports; count++ {
		last, _, err := r.ReadEvent(InboxStream(owner), version)
		if IsUnreadable(err) || IsDeleted(err) {
			break
		} else if err != nil {
			return false, err
		}
		// Two requests can have the same commit time, for example after a step back of the clock.
		if imported, _ := Decode[StreamImported](last); imported.Stream == KindOutbox.Stream(request.Origin, owner) {
			return imported.Time.Before(request.Time), nil
		}
		version = last.Version - 1
	}
	return false, nil
}
