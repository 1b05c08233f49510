package fleet

import (
	"slices"

	"github.com/kolvana/realmlog/api"
)

// FindLinkStatus returns the entry of status for the link to realm, or the zero value.
func FindLinkStatus(status api.Status, realm string) api.LinkStatus {
	if index := slices.IndexFunc(status.Links, func(link api.LinkStatus) bool { return link.Realm == realm }); index >= 0 {
		return status.Links[index]
	}
	return api.LinkStatus{}
}

// FindMirrorStatus returns the entry of status for the mirror of realm, or the zero value.
func FindMirrorStatus(status api.Status, realm string) api.MirrorStatus {
	if index := slices.IndexFunc(status.Mirrors, func(mirror api.MirrorStatus) bool { return mirror.Realm == realm }); index >= 0 {
		return status.Mirrors[index]
	}
	return api.MirrorStatus{}
}

// FindReadablePosition returns the last position of origin, the node's own realm or a mirror, in status.
func FindReadablePosition(status api.Status, origin string) api.Position {
	if origin == status.Realm {
		return status.Position
	}
	return FindMirrorStatus(status, origin).Position
}
