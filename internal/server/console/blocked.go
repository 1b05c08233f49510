package console

import (
	"cmp"
	"context"
	"net/url"

	"github.com/kolvana/realmlog/api"
)

// maxFailedWants bounds the failed wants of one realm that a view examines.
const maxFailedWants = 50

// listFailedWants returns the latest failed want of each partition among the last failures of realm.
func (c Config) listFailedWants(ctx context.Context, realm, partitionPrefix string) (wants []api.Want, _ error) {
	list, err := c.Builds.ListWants(ctx, api.BuildListRequest{Realm: realm, State: string(api.WantFailed), PartitionPrefix: partitionPrefix, Limit: maxFailedWants})
	isListed := map[string]bool{}
	for _, want := range list.Wants {
		if !isListed[want.Partition] {
			isListed[want.Partition], wants = true, append(wants, want)
		}
	}
	return wants, err
}

// listBlockedWants returns the failed wants whose partitions are missing. Such a partition has no record, so no list of partitions has it.
func (c Config) listBlockedWants(ctx context.Context, parameters url.Values) (api.WantList, error) {
	result := api.WantList{Wants: []api.Want{}}
	wants, err := c.listFailedWants(ctx, parameters.Get("realm"), parameters.Get("partition_prefix"))
	for _, want := range wants {
		current, readErr := c.Builds.GetPartition(ctx, api.PartitionRequest{Partition: want.Partition})
		if current.State == api.PartitionMissing {
			result.Wants = append(result.Wants, want)
		} else if api.IsTransient(readErr) {
			err = cmp.Or(err, readErr)
		}
	}
	return result, err
}
