package e2e

import (
	"context"
	"errors"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

// resumeGroups requires that each consumer group receives every event of the model, without a gap in any stream.
func (f *operatedFleet) resumeGroups() {
	store := f.NewClient(fleet.HQ)
	for shardBy, nextVersions := range f.groupVersions {
		harness.WaitUntil(f.t, func(ctx context.Context) error {
			err := f.readGroup(ctx, store, shardBy)
			if api.CodeOf(err) != api.CodeFailedPrecondition {
				return err
			}
			f.t.Logf("group %s: %v", shardBy, err)
			if rewound := api.AsError(err, api.CodeInternal).RewoundToken; rewound != "" {
				f.groupTokens[shardBy] = rewound
			} else {
				err = errors.Join(err, traffic.ResetGroupToSaved(ctx, store, string(shardBy)))
			}
			return err
		})
		for _, events := range *f.model.Load() {
			for _, stored := range events {
				require.Less(f.t, stored.Version, nextVersions[stored.Stream], "group %s has skipped an event of %s", shardBy, stored.Stream)
			}
		}
	}
}

func (f *operatedFleet) readGroup(ctx context.Context, store api.Store, shardBy api.ShardKey) error {
	progress := api.Progress{Processed: f.groupTokens[shardBy], HasNoResults: f.groupTokens[shardBy] == ""}
	member, err := client.JoinGroup(ctx, store, string(shardBy), client.GroupOptions{GroupSettings: api.GroupSettings{ShardBy: shardBy}, Progress: progress})
	if err != nil {
		return err
	}
	nextVersions := f.groupVersions[shardBy]
	for page, err := range member.ReadPages(ctx) {
		if err != nil {
			return errors.Join(err, member.Close())
		}
		for _, stored := range page.Events {
			if strings.Contains(stored.Stream, modelStreamPrefix) {
				require.LessOrEqual(f.t, stored.Version, nextVersions[stored.Stream], "group %s has skipped an event of %s", shardBy, stored.Stream)
				nextVersions[stored.Stream] = max(nextVersions[stored.Stream], stored.Version+1)
			}
		}
		f.groupTokens[shardBy] = page.Processed()
		member.Acknowledge(page.Events[len(page.Events)-1])
	}
	return member.Close()
}
