package client

import (
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consumergroup"
)

type (
	// GroupMember is one member of a consumer group. Like a Consumer it has ReadPages, Acknowledge and Close.
	GroupMember = consumergroup.Member
	// GroupOptions configures a GroupMember.
	GroupOptions = consumergroup.Options
	// GroupPage has consecutive events of the shards of one GroupMember.
	GroupPage = consumergroup.Page
)

// JoinGroup adds a member to the consumer group name of the connected realm, which it creates if necessary.
// The members share the merged order, and receive each event at least once and in order per stream.
func JoinGroup(ctx context.Context, store api.Store, name string, options GroupOptions) (*GroupMember, error) {
	return consumergroup.Join(ctx, store, name, options)
}

// DescribeGroup returns the members and the lag of the group name.
func DescribeGroup(ctx context.Context, store api.Store, name string) (api.GroupStatus, error) {
	return consumergroup.Describe(ctx, store, name)
}

// ListGroups is DescribeGroup for each group of the connected realm.
func ListGroups(ctx context.Context, store api.Store) ([]api.GroupStatus, error) {
	return consumergroup.List(ctx, store)
}

// ResetGroup moves the group name to target, and returns the resulting status. With isDryRun it changes nothing.
func ResetGroup(ctx context.Context, store api.Store, name string, target api.GroupResetTarget, isDryRun bool) (api.GroupStatus, error) {
	return consumergroup.Reset(ctx, store, name, target, isDryRun)
}

// DeleteGroup removes the settings and the progress of the group name.
func DeleteGroup(ctx context.Context, store api.Store, name string) error {
	return consumergroup.Delete(ctx, store, name)
}
