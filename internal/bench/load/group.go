package load

import (
	"context"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

// NewMemberChecker returns a checker for a member of a consumer group that reads l.
// The digests of all members add up to the entry of ListMergedDigests for all events.
func (l *Ledger) NewMemberChecker() *MergedChecker {
	checker := NewMergedChecker("", api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: l.StreamPrefix()}})
	checker.origins[l.realm] = &originChecker{sensorPrefix: l.StreamPrefix()}
	return checker
}

// Merge adds the digest of other events.
func (d *MergedDigest) Merge(other MergedDigest) {
	d.Count += other.Count
	d.Sum += other.Sum
}

// ReadGroupPages checks and acknowledges the pages of member, whose group has the filter of c.Request.
// The function reportPage receives the first cursor of each.
func (c *MergedChecker) ReadGroupPages(ctx context.Context, member *client.GroupMember, reportPage func(api.Cursor)) error {
	for page, err := range member.ReadPages(ctx) {
		if err == nil && page.StartsAssignment {
			// A shard from another member can be behind.
			c.cursor = 0
			for _, origin := range c.origins {
				origin.position = 0
			}
		}
		if err == nil {
			err = c.checkEvents(page.Events)
		}
		if err != nil {
			return fmt.Errorf("group member %s after cursor %d: %w", member.ID(), c.cursor, err)
		}
		reportPage(page.Events[0].Cursor)
		member.Acknowledge(page.Events[len(page.Events)-1])
	}
	return nil
}
