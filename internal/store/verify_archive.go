package store

import "context"

// maxVerifiedSegments of each log keep the cost of Verify independent of the size of the archive.
const maxVerifiedSegments = 256

// verifyArchive reads the realm's latest restore point, if this node leads.
func (s *Store) verifyArchive(ctx context.Context) error {
	if s.archive == nil || s.findLeadingTerm() == 0 {
		return nil
	}
	view := s.machine.View()
	history, err := view.ReadOwnHistory()
	if err != nil {
		return err
	}
	point, err := s.archive.LoadPoint(ctx, s.config.Realm, history)
	if err != nil {
		return err
	}
	if err := view.CheckLatestPoint(history, point); err != nil {
		return err
	}
	return s.archive.Verify(ctx, point.Logs, maxVerifiedSegments, s.paceUpload)
}
