package traffic

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/test/checker"
)

// followGroup is the only member of a consumer group. It discards its events only if its own token is refused, so that
// token must show every loss. After any other refusal it resets the group.
func (r *chainReader) followGroup(ctx context.Context, shardBy api.ShardKey) error {
	name := fmt.Sprint("reader-", r.index)
	err := r.runGroupMember(ctx, name, shardBy)
	refusal, isAPIError := errors.AsType[*api.Error](err)
	if !isAPIError || refusal.Code != api.CodeFailedPrecondition {
		return err
	}
	if refusal.RewoundToken != "" {
		r.recordStep(checker.ReaderStep{Error: refusal, KeptCount: new(0)})
		r.consumer.processed = refusal.RewoundToken
		return nil
	}
	r.recordStep(checker.ReaderStep{Error: refusal})
	// A further restore may have lost the group.
	if err := ResetGroupToSaved(ctx, r.local.client, name); api.CodeOf(err) != api.CodeNotFound {
		return err
	}
	return nil
}

// ResetGroupToSaved confirms each lost range that the reset names.
func ResetGroupToSaved(ctx context.Context, store api.Store, name string) error {
	for lostRealms := []string(nil); ; {
		_, err := client.ResetGroup(ctx, store, name, api.NewSavedTarget(lostRealms...), false)
		refusal, isAPIError := errors.AsType[*api.Error](err)
		if !isAPIError || refusal.Lost == nil || slices.Contains(lostRealms, refusal.Lost.Realm) {
			return err
		}
		lostRealms = append(lostRealms, refusal.Lost.Realm)
	}
}

func (r *chainReader) runGroupMember(ctx context.Context, name string, shardBy api.ShardKey) error {
	request := r.buildRequest()
	member, err := client.JoinGroup(ctx, r.local.client, name, client.GroupOptions{
		GroupSettings: api.GroupSettings{Types: request.Filter.Types, ShardBy: shardBy, ShardCount: 8, LeaseTimeout: api.Duration(2 * time.Second)},
		Progress:      api.Progress{Processed: r.consumer.processed, HasNoResults: r.consumer.processed == ""}, Wait: true, Limit: request.Limit,
	})
	if err != nil {
		return err
	}
	defer member.Close()
	for page, err := range member.ReadPages(ctx) {
		if err != nil {
			return err
		}
		r.recordEvents(page.Events)
		r.consumer.processed = page.Processed()
		member.Acknowledge(page.Events[len(page.Events)-1])
	}
	return nil
}
