package console

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// recentWantEventCount covers about 150 wants of a realm.
const recentWantEventCount = 300

// findPartitions maps the candidates for a grid to whether they have an active
// want. It skips the realms that the user cannot read, unless that is all of them.
func (h gridHandler) findPartitions(ctx context.Context, selectedRealm, pathPrefix string) (map[string]bool, error) {
	realms, err := h.listRealms(ctx, selectedRealm)
	if err != nil {
		return nil, err
	}
	hasActiveWant, readableRealms := map[string]bool{}, []string{}
	for _, realm := range realms {
		if err = h.addListedPartitions(ctx, realm, pathPrefix, hasActiveWant); err == nil {
			readableRealms = append(readableRealms, realm)
			err = h.addRecentWants(ctx, realm, hasActiveWant)
		}
		if ignoreDenial(err) != nil {
			return nil, err
		}
	}
	if len(readableRealms) == 0 {
		return nil, err
	}
	// The local realm also has the wants that have not reached their owners, and lists them without scanning its history.
	active, err := h.builds.ListWants(ctx, api.BuildListRequest{State: api.StateActive, Limit: api.MaxBuildListLimit})
	for _, want := range active.Wants {
		hasActiveWant[want.Partition] = true
	}
	maps.DeleteFunc(hasActiveWant, func(name string, _ bool) bool {
		owner, path := api.SplitStream(name)
		return !slices.Contains(readableRealms, owner) || !strings.HasPrefix(path, pathPrefix)
	})
	return hasActiveWant, ignoreDenial(err)
}

func ignoreDenial(err error) error {
	if api.CodeOf(err) == api.CodePermissionDenied {
		return nil
	}
	return err
}

func (h gridHandler) listRealms(ctx context.Context, selectedRealm string) ([]string, error) {
	if selectedRealm != "" {
		return []string{selectedRealm}, nil
	}
	status, err := h.store.Status(ctx)
	return append(model.NewTopology(status).Mirrored, status.Realm), err
}

// addListedPartitions adds the first page of partitions under pathPrefix. If
// pathPrefix is empty, it only checks that the user can read those of realm.
func (h gridHandler) addListedPartitions(ctx context.Context, realm, pathPrefix string, hasActiveWant map[string]bool) error {
	if pathPrefix == "" {
		_, err := h.builds.ListPartitions(ctx, api.BuildListRequest{Realm: realm, Limit: 1})
		return err
	}
	list, err := h.builds.ListPartitions(ctx, api.BuildListRequest{Realm: realm, PartitionPrefix: realm + "/" + pathPrefix, Limit: maxGridColumns})
	for _, listed := range list.Partitions {
		addCandidate(hasActiveWant, listed.Partition, false)
	}
	return err
}

// addRecentWants reads the want streams in one call, because ListWants reads
// several events for each want; see journal/console.md.
func (h gridHandler) addRecentWants(ctx context.Context, realm string, hasActiveWant map[string]bool) error {
	page, err := h.store.ReadEvents(ctx, api.ReadEventsRequest{
		Realm: realm, Backward: true, Stale: true, Limit: recentWantEventCount, Filter: api.Filter{StreamPrefix: model.KindWant.Stream(realm, "")},
	})
	hasEnded := map[string]bool{}
	for _, event := range page.Events {
		if event.Seal {
			hasEnded[event.Stream] = true
		}
		if event.Version != 0 {
			continue
		}
		if want, err := model.DecodeWant(event); err == nil {
			addCandidate(hasActiveWant, want.Partition, !hasEnded[event.Stream])
		}
	}
	return err
}

func addCandidate(hasActiveWant map[string]bool, name string, isActive bool) {
	hasActiveWant[name] = hasActiveWant[name] || isActive
}
