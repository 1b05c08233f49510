package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
)

const siteStreamPrefix = "site-*/"

// groupMember is a member of a consumer group with a client of its own.
type groupMember struct {
	*client.GroupMember
	checker *load.MergedChecker
	// deliveries has the first cursor of each page.
	deliveries []pageDelivery
}

// joinGroup gives the group the filter of the checkers.
func (r *realm) joinGroup(name string, memberCount int, options client.GroupOptions, newChecker func() *load.MergedChecker) (members []*groupMember, _ error) {
	for range memberCount {
		store, err := r.openClient(client.Config{Endpoints: r.endpoints})
		if err != nil {
			return nil, err
		}
		member := &groupMember{checker: newChecker()}
		options.StreamPrefix = member.checker.Request.Filter.StreamPrefix
		options.HasNoResults = true
		if member.GroupMember, err = client.JoinGroup(r.ctx, store, name, options); err != nil {
			return nil, err
		}
		r.addCleanup(func() { _ = member.Close() })
		members = append(members, member)
	}
	return members, nil
}

func (m *groupMember) readPages(ctx context.Context) error {
	return m.checker.ReadGroupPages(ctx, m.GroupMember, func(cursor api.Cursor) { m.deliveries = append(m.deliveries, pageDelivery{cursor, time.Now()}) })
}

func (r *realm) waitForGroup(name string, isExpected func(api.GroupStatus) bool) error {
	return fleet.Poll(r.ctx, func() error {
		status, err := client.DescribeGroup(r.ctx, r.client, name)
		if err == nil && !isExpected(status) {
			err = fmt.Errorf("group %s has %d members and a lag of %d events", name, len(status.Members), status.LagEvents)
		}
		return err
	})
}

// GroupResult describes the replay of a consumer group, with the members of all processes.
type GroupResult struct {
	EventCount uint64 `json:"events"`
	// Seconds runs from the common start until the last member has verified its last event.
	Seconds         float64        `json:"seconds"`
	EventsPerSecond float64        `json:"events_per_second"`
	Members         []MemberResult `json:"members"`
}

// MemberResult is the share of one member.
type MemberResult struct {
	Seconds float64           `json:"seconds"`
	Digest  load.MergedDigest `json:"digest"`
}

// exchangeResults appends own to stream, and returns its first count events once it has them.
func (r *realm) exchangeResults(stream string, members []*groupMember, own []MemberResult, count int) (all []MemberResult, _ error) {
	request := api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion}
	for index, member := range members {
		data, _ := json.Marshal(own[index]) // It has only finite numbers.
		request.Events = append(request.Events, api.NewEvent{ID: member.ID(), Type: "MemberResult", Data: data})
	}
	results, err := r.client.Append(r.ctx, request)
	if err != nil || results[0].LastVersion >= api.Version(count) {
		return nil, cmp.Or(err, fmt.Errorf("stream %s has over %d results; give --group a new name", stream, count))
	}
	for event, err := range api.SubscribeStream(r.ctx, r.client, api.ReadStreamRequest{Stream: stream}) {
		all = append(all, MemberResult{})
		if err := cmp.Or(err, json.Unmarshal(event.Data, &all[len(all)-1])); err != nil || len(all) == count {
			return all, err
		}
	}
	return nil, fmt.Errorf("stream %s is sealed", stream)
}

// measureGroup starts the members of all processes together, once each has its shards.
func (c replayReaders) measureGroup(result *ReplayResult) error {
	name, memberCount := c.options.Group, cmp.Or(c.options.GroupMemberCount, c.options.ConsumerCount)
	newChecker, expectedDigest := c.writer.Ledger.NewMemberChecker, cmp.Or(c.options.StoredDigest, c.writer.Ledger.ListMergedDigests()[""].String())
	if c.options.StoredDigest != "" {
		newChecker = newSiteCheckers(c.name, cmp.Or(c.options.StreamPrefix, siteStreamPrefix))
	}
	options := client.GroupOptions{GroupSettings: api.GroupSettings{ShardBy: c.options.ShardBy}, Limit: c.options.PageEvents, ReuseBuffers: c.options.ReuseBuffers}
	members, err := c.joinGroup(name, c.options.ConsumerCount, options, newChecker)
	if err == nil {
		err = c.waitForGroup(name, func(status api.GroupStatus) bool { return len(status.Members) == memberCount && !status.Rebalancing })
	}
	own, streamPrefix := make([]MemberResult, len(members)), c.name+"/bench/group/"+name
	if err == nil {
		_, err = c.exchangeResults(streamPrefix+"/started", members, own, memberCount)
	}
	if err != nil {
		return err
	}
	start := time.Now()
	result.ReadResult = c.measureReads("as group "+name, func(_ load.Driver, index int) (uint64, error) {
		err := members[index].readPages(c.ctx)
		own[index] = MemberResult{Seconds: convertToSeconds(time.Since(start)), Digest: members[index].checker.Digest()}
		return own[index].Digest.Count, cmp.Or(err, members[index].Close())
	})
	if result.Group.Members, err = c.exchangeResults(streamPrefix+"/ended", members, own, memberCount); err != nil {
		return err
	}
	var total load.MergedDigest
	for _, member := range result.Group.Members {
		total.Merge(member.Digest)
		result.Group.Seconds = max(result.Group.Seconds, member.Seconds)
	}
	result.Group.EventCount, result.Group.EventsPerSecond = total.Count, divide(total.Count, result.Group.Seconds)
	return total.Compare(expectedDigest)
}

func newSiteCheckers(localRealm, streamPrefix string) func() *load.MergedChecker {
	return func() *load.MergedChecker {
		return load.NewMergedChecker(localRealm, api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: streamPrefix}})
	}
}

// startGroup is startConsumers for the members of one group.
func (c *catchup) startGroup(memberCount int) (finishConsumers, error) {
	const name = "bench-catchup"
	options := client.GroupOptions{GroupSettings: api.GroupSettings{ShardBy: c.scenario.ShardBy}, Wait: true, ReuseBuffers: true}
	members, err := c.hq.joinGroup(name, memberCount, options, newSiteCheckers(c.hq.name, siteStreamPrefix))
	var stops []func()
	for _, member := range members {
		stops = append(stops, c.startTask(member.readPages))
	}
	return func(healAt time.Time, backlogEnd api.Cursor) (results []ConsumerCatchup, _ error) {
		// Runs still append heartbeats, so the lag need not reach 0.
		measuredAt := time.Now()
		err := c.hq.waitForGroup(name, func(status api.GroupStatus) bool { return status.LagSeconds < time.Since(measuredAt).Seconds()/2 })
		for index, member := range members {
			stops[index]()
			result := ConsumerCatchup{Digest: member.checker.Digest()}
			for _, delivery := range member.deliveries {
				if delivery.cursor <= backlogEnd {
					result.ReplayedSeconds = max(convertToSeconds(delivery.at.Sub(healAt)), 0)
				}
			}
			results = append(results, result)
		}
		return results, err
	}, err
}
