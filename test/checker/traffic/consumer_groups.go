package traffic

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker"
)

const (
	groupLeaseTimeout = 2 * time.Second
	maxMemberLifetime = 4 * groupLeaseTimeout
	clientMemberName  = "client"
	httpMemberName    = "http"
)

// groupCoverage records the kinds of deliveries that the members have had.
type groupCoverage struct{ hasClientPage, hasHTTPPage, hasAbandonedPage atomic.Bool }

func (c *groupCoverage) recordDelivery(delivery *checker.Delivery) {
	c.hasClientPage.CompareAndSwap(false, strings.HasPrefix(delivery.Member, clientMemberName))
	c.hasHTTPPage.CompareAndSwap(false, strings.HasPrefix(delivery.Member, httpMemberName))
	c.hasAbandonedPage.CompareAndSwap(false, delivery.IsAbandoned)
}

// LacksGroupDeliveries reports whether the load has consumer groups, but no page yet
// for a Go member, none for an HTTP member, or none that a member has abandoned.
func (s *Session) LacksGroupDeliveries() bool {
	c := &s.groupCoverage
	return len(s.manifest.ConsumerGroups) > 0 && (!c.hasClientPage.Load() || !c.hasHTTPPage.Load() || !c.hasAbandonedPage.Load())
}

// groupRun is a consumer group of headquarters.
type groupRun struct {
	*Session
	local    *realm
	name     string
	settings api.GroupSettings
	section  checker.Section
}

func (s *Session) listGroupRuns(section checker.Section) (runs []groupRun) {
	if local := s.realmsByName[fleet.HQ]; local != nil && s.workload.GroupMembers > 0 {
		for _, key := range []api.ShardKey{api.ShardByOrigin, api.ShardByStream} {
			settings := api.GroupSettings{StreamPrefix: "*/" + s.manifest.Scope + "/", ShardBy: key, LeaseTimeout: api.Duration(groupLeaseTimeout)}
			runs = append(runs, groupRun{s, local, s.manifest.Scope + "-" + string(key), settings, section})
		}
	}
	return runs
}

// startConsumerGroups replaces each member after a random time. It then leaves, or disappears as if it were killed.
func (s *Session) startConsumerGroups(ctx context.Context, seeds *rand.Rand) {
	for _, group := range s.listGroupRuns(checker.SectionDeliveries) {
		s.manifest.ConsumerGroups = append(s.manifest.ConsumerGroups, checker.ConsumerGroup{Realm: group.local.Name, Name: group.name})
		for range s.workload.GroupMembers {
			random := DeriveRandom(seeds)
			s.loops.Go(func() {
				for notify.Sleep(ctx, resubscriptionDelay) == nil {
					lifetime, cancel := context.WithTimeout(ctx, time.Duration(random.Int64N(int64(maxMemberLifetime))))
					// Faults end members too. The last member must succeed.
					_ = ChooseItem(random, group.runClientMember, group.runHTTPMember)(lifetime, random, random.IntN(2) == 0)
					cancel()
				}
			})
		}
	}
}

// processPage records a delivery that was requested at the given time, and reports whether it may be acknowledged.
func (g groupRun) processPage(ctx context.Context, memberID string, requested time.Duration, events []api.Event, duration time.Duration) bool {
	delivery := checker.Delivery{Group: g.name, Member: memberID, Received: g.Elapsed(), LeaseEnd: requested + groupLeaseTimeout/4, Spans: checker.AppendSpans(nil, events...)}
	delivery.IsAbandoned = notify.Sleep(ctx, duration) != nil
	delivery.Ended = g.Elapsed()
	g.history.Write(g.local.Name, g.section, delivery)
	g.groupCoverage.recordDelivery(&delivery)
	return !delivery.IsAbandoned
}

// chooseProcessingTime sometimes blocks a member for longer than its lease.
func chooseProcessingTime(random *rand.Rand) time.Duration {
	if random.IntN(100) == 0 {
		return groupLeaseTimeout * 3 / 2
	}
	return time.Duration(random.Int64N(int64(100 * time.Millisecond)))
}

func (g groupRun) runClientMember(ctx context.Context, random *rand.Rand, leaves bool) error {
	store, err := g.credentials.NewClient(client.Config{Endpoints: g.local.grpcAddresses})
	if err != nil {
		return err
	}
	defer store.Close()
	member, err := client.JoinGroup(ctx, store, g.name, client.GroupOptions{GroupSettings: g.settings, MemberName: clientMemberName, Wait: true})
	if err != nil {
		return err
	}
	err = g.processPages(ctx, member, func() time.Duration { return chooseProcessingTime(random) })
	if !leaves {
		_ = store.Close()
	}
	return errors.Join(err, member.Close())
}

func (g groupRun) processPages(ctx context.Context, member *client.GroupMember, chooseDuration func() time.Duration) error {
	requested := g.Elapsed()
	for page, err := range member.ReadPages(ctx) {
		if err != nil || !g.processPage(ctx, member.ID(), requested, page.Events, chooseDuration()) {
			return errors.Join(err, ctx.Err())
		}
		member.Acknowledge(page.Events[len(page.Events)-1])
		requested = g.Elapsed()
	}
	return nil
}

func (g groupRun) runHTTPMember(ctx context.Context, random *rand.Rand, leaves bool) error {
	var answer struct {
		ID, Receipt string
		Events      []httpEvent
	}
	post := func(ctx context.Context, path string, body map[string]any) error {
		ctx, cancel := context.WithTimeout(ctx, groupLeaseTimeout)
		defer cancel()
		node := ChooseItem(random, g.local.nodeHTTPAPIs...)
		answer.Events = nil
		return fleet.CallJSON(ctx, node.client, http.MethodPost, node.baseURL+"/v1/groups/"+g.name+"/members"+path, body, &answer)
	}
	err := post(ctx, "", map[string]any{"member_name": httpMemberName, "stream_prefix": g.settings.StreamPrefix, "shard_by": g.settings.ShardBy, "lease_timeout": g.settings.LeaseTimeout})
	if err != nil {
		return err
	}
	memberID, receipt := answer.ID, ""
	for api.CodeOf(err) != api.CodeNotFound && notify.Sleep(ctx, resubscriptionDelay) == nil {
		requested := g.Elapsed()
		err = post(ctx, "/"+memberID+"/poll", map[string]any{"receipt": receipt, "wait": "500ms"})
		if err == nil && len(answer.Events) > 0 && g.processPage(ctx, memberID, requested, decodeEvents(answer.Events...), chooseProcessingTime(random)) {
			receipt = answer.Receipt
		}
	}
	if leaves {
		err = post(context.WithoutCancel(ctx), "/"+memberID+"/leave", map[string]any{"receipt": receipt})
	}
	return err
}

// drainConsumerGroups lets one last member of each group take over and read to the head.
func (s *Session) drainConsumerGroups(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for index, group := range s.listGroupRuns(checker.SectionFinalDeliveries) {
		if index == 0 {
			status, err := group.local.client.Status(ctx)
			if err != nil {
				return err
			}
			s.manifest.GroupEnds = map[string]api.Position{}
			for _, origin := range s.realms {
				s.manifest.GroupEnds[origin.Name] = fleet.FindReadablePosition(status, origin.Name)
			}
		}
		member, err := client.JoinGroup(ctx, group.local.client, group.name, client.GroupOptions{GroupSettings: group.settings, MemberName: "last"})
		if err == nil {
			err = errors.Join(group.processPages(ctx, member, func() time.Duration { return 0 }), member.Close())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
