package store

import "context"

// maxVerifiedSegments of each log keep the cost of Verify independent of the size of the archive.
const maxVerifiedSegments = 256

// verifyArchive reads what a restore would get. Each node has its own archive.url, and the leader can change between
// the calls to the nodes, so a follower checks all but the sample of the segments too.
func (s *Store) verifyArchive(ctx context.Context) error {
	if s.archive == nil || !s.consensus.Status().Confirmed || s.IsSuperseded() {
		return nil
	}
	maxSegments := 1
	if s.findLeadingTerm() > 0 {
		maxSegments = maxVerifiedSegments
	}
	return s.machine.View().VerifyArchive(ctx, maxSegments, s.paceUpload)
}
