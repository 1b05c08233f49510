package model

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

// A mirror can lose its oldest events together with an archive. A stream without a later event is then unreadable, even if it never had one.
// Builds continue with the later events: such a partition counts as a missing input, and such a request as not delivered.

// IsLost reports whether a Reader's error says that the read needs the lost prefix of a mirror.
func IsLost(err error) bool { return api.CodeOf(err) == api.CodeUnavailable && event.IsLost(err) }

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
