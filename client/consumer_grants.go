package client

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/consumergroup"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/replay"
)

// grantCheckInterval is for a follower that receives nothing, and so has no save that would check its grants.
const grantCheckInterval = 5 * time.Second

// grantRetryInterval follows a status request of a follower that has failed.
const grantRetryInterval = 100 * time.Millisecond

// listReadPrefixes is empty only if the grants are unknown, as to a node of format version 1.
func listReadPrefixes(status api.Status) []string {
	if len(status.ReadPrefixes) == 0 && max(status.FormatVersion, status.MaxFormatVersion) >= int(format.V2) {
		return []string{""}
	}
	return status.ReadPrefixes
}

// buildSelection returns the fields of s that decide which grants a consumer needs.
func (s savedCursor) buildSelection() *api.GroupSettings {
	selection := &api.GroupSettings{StreamPrefix: s.StreamPrefix, Origins: s.Origins, ReadPrefixes: s.ReadPrefixes}
	if s.Realm != "" {
		selection.Origins = []string{s.Realm}
	}
	return selection
}

// checkGrants refuses a user with readPrefixes who cannot read everything that the user of save could.
// A replay omits unreadable events, so the cursor would pass them.
func (c *Consumer) checkGrants(save savedCursor, readPrefixes []string) error {
	missing, isMissing := consumergroup.FindMissingGrant(save.buildSelection(), readPrefixes)
	if !isMissing || len(save.ReadPrefixes) == 0 {
		return nil
	}
	return api.Errorf(api.CodePermissionDenied, "the consumer in %q receives streams with the prefix %q, for which this user lacks a read grant; "+
		"restore the grant, or start a consumer with another name after cursor %d", c.stream, missing, save.Cursor)
}

// readGrantedPages is api.ReplayPages with the consumer's grants as Filter.RequiredPrefixes, so the node that filters a page also checks them.
// A grant that the user gains is required from its first event on.
func (c *Consumer) readGrantedPages(ctx context.Context, first api.ReadEventsRequest) iter.Seq2[api.EventPage, error] {
	return func(yield func(api.EventPage, error) bool) {
		for request, mustRestart := first, true; mustRestart; {
			granted := *c.granted.Load()
			if mustRestart = false; len(granted.ReadPrefixes) > 0 {
				request.Filter.RequiredPrefixes = consumergroup.ListRequiredPrefixes(granted.buildSelection())
			}
			for page, err := range api.ReplayPages(ctx, c.store, request) {
				if err == nil && !granted.coversEvents(page.Events) {
					if mustRestart, err = c.adoptNewGrants(ctx, granted); mustRestart {
						break
					}
				}
				if err != nil {
					yield(api.EventPage{}, err)
					return
				}
				if request.Advance(page); !yield(page, nil) {
					return
				}
			}
		}
	}
}

// coversEvents reports whether s.ReadPrefixes are unknown, or include the streams of all events.
func (s savedCursor) coversEvents(events []api.Event) bool {
	if len(s.ReadPrefixes) == 0 || s.ReadPrefixes[0] == "" {
		return true
	}
	for index := range events {
		stream := events[index].Stream
		if realm, name := api.SplitStream(stream); s.Realm != "" && realm != s.Realm {
			stream = s.Realm + "/" + name // The grants for the archive of a fork have its name.
		}
		if !replay.Grants(s.ReadPrefixes).AllowsAll(stream) {
			return false
		}
	}
	return true
}

// adoptNewGrants stores the current grants of the user in c.granted if they differ from those of granted, and include them.
func (c *Consumer) adoptNewGrants(ctx context.Context, granted savedCursor) (mustRestart bool, _ error) {
	status, err := c.store.Status(ctx)
	if c.request.Wait && api.IsTransient(err) {
		return notify.Sleep(ctx, grantRetryInterval) == nil, context.Cause(ctx)
	}
	readPrefixes := listReadPrefixes(status)
	if err != nil || len(readPrefixes) == 0 || slices.Equal(readPrefixes, granted.ReadPrefixes) {
		return false, err
	}
	if err := c.checkGrants(granted, readPrefixes); err != nil {
		return false, err
	}
	granted.ReadPrefixes = readPrefixes
	c.granted.Store(&granted)
	return true, nil
}

// watchGrants is for nodes that ignore Filter.RequiredPrefixes. It ends the replay and the saves once a limited user has lost a grant that initial needs.
func (c *Consumer) watchGrants(initial savedCursor) {
	if !c.request.Wait || len(initial.ReadPrefixes) == 0 || slices.Contains(initial.ReadPrefixes, "") {
		return
	}
	for notify.Sleep(c.saving, grantCheckInterval) == nil {
		if status, err := c.store.Status(c.saving); err == nil {
			if err := c.checkGrants(initial, listReadPrefixes(status)); err != nil {
				c.stopSaving(err)
			}
		}
	}
}

// findGrantError returns the error with which a missing grant has ended the saves, even if the grant has returned.
func (c *Consumer) findGrantError() error {
	if err := context.Cause(c.saving); api.CodeOf(err) == api.CodePermissionDenied {
		return err
	}
	return nil
}
