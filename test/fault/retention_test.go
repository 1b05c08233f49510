package fault

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

const deletionPollInterval = time.Second

// configureRetention makes every node delete each file soon after it is archived.
func configureRetention(t *testing.T, options *harness.Options, config *traffic.Config, packsSegments bool) {
	options.ArchiveURL, config.HasRetention = "file://"+t.TempDir(), true
	addNodeEditor(options, func(config *node.Config) {
		config.Retention = store.RetentionConfig{MaxBytes: store.MinRetentionBytes, MaxAge: time.Millisecond}
		config.Archive.Packed = packsSegments && config.Archive.URL != ""
	})
}

func hasDeletedOwnEvents(status api.Status) bool {
	logs := status.Storage.Logs
	return len(logs) > 0 && logs[0].Name == status.Realm && logs[0].FirstLocalPosition > 1
}

// listDeletingRealms omits a site that gets no deletion permit, because either it or headquarters stays on the release.
func (i *injector) listDeletingRealms() []*fleet.Realm {
	return slices.DeleteFunc(slices.Clone(i.local.Realms()), func(realm *fleet.Realm) bool { return i.upgradesRealm(realm.Name) != i.upgradesRealm(fleet.HQ) })
}

// watchDeletions keeps i.lacksDeletions true until a node of each realm has reported a deletion from its own log, or ctx ends.
func (i *injector) watchDeletions(ctx context.Context) {
	i.lacksDeletions.Store(true)
	defer i.lacksDeletions.Store(false)
	for _, realm := range i.listDeletingRealms() {
		for hasDeleted := false; !hasDeleted && notify.Sleep(ctx, deletionPollInterval) == nil; {
			hasDeleted = slices.ContainsFunc(realm.ListNodes(), func(member *fleet.Node) bool {
				status, err := member.FetchStatus(ctx)
				return err == nil && hasDeletedOwnEvents(status)
			})
		}
	}
}

// requireDeletions requires that each realm has deleted a part of its own log.
func (i *injector) requireDeletions() {
	for _, realm := range i.listDeletingRealms() {
		i.local.WaitForStatus(i.local.WaitForLeader(realm.Name).Name, hasDeletedOwnEvents)
	}
}

func TestPromisesHoldWhileEveryRealmDeletes(t *testing.T) {
	t.Parallel()
	p := newShortPlan(41, harness.Shape{Sites: 1, Nodes: 3, HQNodes: 3, Workers: 1}, classKill, classPause, classDisk, classPartition, classOutage, classLink)
	p.hasRetention, p.BatchEvents, p.linkOutage = true, 256, p.linkOutage/2
	requireCoverage(t, p, "remote_read/ok", "run/RunSucceeded")
}
