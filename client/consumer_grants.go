package client

import (
	"context"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/consumergroup"
	"github.com/kolvana/realmlog/internal/format"
)

// grantCheckInterval is for a follower that receives nothing, and so has no save that would check its grants.
const grantCheckInterval = 5 * time.Second

// listReadPrefixes is empty only if the grants are unknown, as to a node of format version 1.
func listReadPrefixes(status api.Status) []string {
	if len(status.ReadPrefixes) == 0 && max(status.FormatVersion, status.MaxFormatVersion) >= int(format.V2) {
		return []string{""}
	}
	return status.ReadPrefixes
}

// checkGrants refuses a user with readPrefixes who cannot read everything that the user of save could.
// A replay omits unreadable events, so the cursor would pass them.
func (c *Consumer) checkGrants(save savedCursor, readPrefixes []string) error {
	selection := api.GroupSettings{StreamPrefix: save.StreamPrefix, Origins: save.Origins, ReadPrefixes: save.ReadPrefixes}
	if save.Realm != "" {
		selection.Origins = []string{save.Realm}
	}
	missing, isMissing := consumergroup.FindMissingGrant(&selection, readPrefixes)
	if !isMissing || len(save.ReadPrefixes) == 0 {
		return nil
	}
	return api.Errorf(api.CodePermissionDenied, "the consumer in %q receives streams with the prefix %q, for which this user lacks a read grant; "+
		"restore the grant, or start a consumer with another name after cursor %d", c.stream, missing, save.Cursor)
}

// watchGrants ends the replay and the saves once a limited user has lost a grant that initial needs.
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
