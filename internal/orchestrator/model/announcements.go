package model

import "github.com/kolvana/realmlog/api"

// announcements is what has been read of the InvalidationStream of one realm, which has the run IDs of hidden instances too.
type announcements struct {
	// invalidatedRuns has, by run ID, whether the taint requests rebuilds.
	invalidatedRuns map[string]bool
	nextVersion     api.Version
	isCurrent       bool
}

// addAnnouncedTaint returns the verdict of a hidden instance of owner that a third realm has read, and may not know to be invalid.
func (c *recordCache) addAnnouncedTaint(verdict *Verdict, owner, runID string) (*Verdict, error) {
	if c.announcements == nil {
		c.announcements = make(map[string]*announcements)
	}
	if c.announcements[owner] == nil {
		c.announcements[owner] = &announcements{invalidatedRuns: make(map[string]bool)}
	}
	announced := c.announcements[owner]
	if err := c.readAnnouncements(owner, announced); err != nil {
		return nil, err
	}
	if needsRebuild, isInvalid := announced.invalidatedRuns[runID]; isInvalid {
		return &Verdict{IsInvalid: true, isRecorded: true, NeedsRebuild: needsRebuild}, nil
	}
	return verdict, nil
}

func (c *recordCache) readAnnouncements(owner string, announced *announcements) error {
	if announced.isCurrent {
		return nil
	}
	err := c.reader.VisitEvents(InvalidationStream(owner), announced.nextVersion, func(event api.Event) (bool, error) {
		if c.Budget <= 0 {
			return false, ErrBudgetExhausted
		}
		c.Budget--
		announced.nextVersion = event.Version + 1
		taint, _ := Decode[TaintCreated](event) // The import reports a malformed event.
		for _, instance := range taint.Instances {
			if taint.Cause != CauseReplaced {
				announced.invalidatedRuns[instance.RunID] = !taint.NoRebuild
				c.size++
			}
		}
		return true, nil
	})
	err = ignoreUnreadable(err)
	announced.isCurrent = err == nil
	return err
}
