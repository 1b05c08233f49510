package client

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consumergroup"
	"github.com/kolvana/realmlog/internal/format"
)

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
