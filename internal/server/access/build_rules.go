package access

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// requireBuildRead requires the read role for all build streams of the realm
// that starts name, because one answer joins the streams of many kinds.
func requireBuildRead(ctx context.Context, name string) error {
	return requireGrant(ctx, auth.RoleRead, widenToPattern(model.StreamPrefix(partition.Realm(name))))
}

// widenToPattern returns prefix, or if that starts with a realm pattern, a prefix of every realm that the pattern can match.
func widenToPattern(prefix string) string {
	if literal, isPattern := api.SplitRealmPattern(prefix); isPattern {
		return literal
	}
	return prefix
}

// splitReference returns the parts of ID or REALM/ID.
func (b builds) splitReference(reference string) (realm, id string) {
	if strings.Contains(reference, "/") {
		return api.SplitStream(reference)
	}
	return b.realm, reference
}

func (b builds) requireItemRead(ctx context.Context, reference string) error {
	realm, _ := b.splitReference(reference)
	return requireBuildRead(ctx, realm)
}

// requireRunRead checks the realm within the run ID, and the one before it, if any.
func (b builds) requireRunRead(ctx context.Context, reference string) error {
	_, id := b.splitReference(reference)
	if err := requireBuildRead(ctx, model.RunRealm(id)); err != nil || id == reference {
		return err
	}
	return requireBuildRead(ctx, reference)
}

func (b builds) requireListRead(ctx context.Context, request api.BuildListRequest) error {
	if request.Realm == api.AllRealms {
		return requireGrant(ctx, auth.RoleRead, "")
	}
	return requireBuildRead(ctx, cmp.Or(request.Realm, b.realm))
}

func (b builds) requireItemAdmin(ctx context.Context, kind model.Kind, reference string) error {
	return requireGrant(ctx, auth.RoleAdmin, kind.Stream(b.splitReference(reference)))
}

// requireCommand authorizes the change of a run or worker. Another realm acts on it because it trusts the local one, so that needs grants in both.
func (b builds) requireCommand(ctx context.Context, kind model.Kind, reference string) error {
	err := b.requireItemAdmin(ctx, kind, reference)
	if owner, _ := b.splitReference(reference); owner != b.realm {
		err = cmp.Or(err, requireGrant(ctx, auth.RoleAdmin, model.KindCommand.Stream(b.realm, owner+"/")))
	}
	return err
}

// requireRequest authorizes a want, backfill or taint in both realms that
// record it: the local one, and the owner of partitions.
func (b builds) requireRequest(ctx context.Context, role auth.Role, kind model.Kind, partitions string) (err error) {
	for _, realm := range []string{b.realm, partition.Realm(partitions)} {
		err = cmp.Or(err, requireGrant(ctx, role, widenToPattern(kind.Stream(realm, ""))), requireBuildRead(ctx, realm))
	}
	return err
}

// checkOwnerRead returns item unless it shows the progress of partitions in a realm that the principal cannot read.
func checkOwnerRead[Item any](ctx context.Context, item Item, partitions string, err error) (Item, error) {
	if err = cmp.Or(err, requireBuildRead(ctx, partitions)); err != nil {
		var zero Item
		return zero, err
	}
	return item, nil
}

// selectTaintOwner returns the partitions for checkOwnerRead. A cascade has none, and taints those of its own realm.
func selectTaintOwner(taint api.Taint) string { return cmp.Or(taint.Partition, taint.Realm) }

// omitUnreadable is checkOwnerRead for a list.
func omitUnreadable[Item any](ctx context.Context, items []Item, extractPartition func(Item) string) []Item {
	return slices.DeleteFunc(items, func(item Item) bool { return requireBuildRead(ctx, extractPartition(item)) != nil })
}
