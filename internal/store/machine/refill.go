package machine

import (
	"strings"

	"github.com/kolvana/realmlog/api"
)

// No node can copy a deleted prefix, so after a fork below its floor a mirror starts again at position 1.
// Until it has the shared events again, a read would lack events that it had before and that are not lost.

// CheckRefilled refuses a read of the streams with prefix while it would lack such events. The realm of prefix may be a pattern.
func (v *View) CheckRefilled(prefix string) (err error) {
	if realm, _, hasName := strings.Cut(prefix, "/"); hasName && api.ValidateRealm(realm) == nil {
		if index := v.state.findHistory(realm); index >= 0 {
			return v.checkMirrorRefilled(v.state.histories[index])
		}
		return nil
	}
	filter := api.Filter{StreamPrefix: prefix}
	for _, mirrored := range v.state.histories {
		if err == nil && mirrored.Number > 0 && filter.SelectsRealm(mirrored.Realm) {
			err = v.checkMirrorRefilled(mirrored)
		}
	}
	return err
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
			return api.Errorf(api.CodeUnavailable, "after a resolved fork, the mirror of realm %q has received %d of its %d shared positions again; retry, or accept a prefix with a stale read",
				mirrored.Realm, mirrored.Watermark.Position, sharedEnd)
		}
	}
	return nil
}
