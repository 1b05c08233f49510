package model

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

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

// announcementSearch says whether an event of an InvalidationStream up to lastPosition invalidates the instance runID.
type announcementSearch struct {
	runID        string
	lastPosition api.Position
	isInvalid    bool
}

// isAnnouncedAsInvalid reports whether a taint has reached replaced, a predecessor of the instance of another realm's node.
// Its partition does not record that if the taint does not reach its successor. The search goes back only to the record replaced.
func (c *recordCache) isAnnouncedAsInvalid(node *partitionNode, replaced PartitionHead) (bool, error) {
	search := node.announcementSearch
	if search.runID != replaced.RunID {
		search = announcementSearch{runID: replaced.RunID, lastPosition: replaced.Position}
	}
	previousEnd := search.lastPosition
	request := api.ReadStreamRequest{Stream: InvalidationStream(partition.Realm(node.name)), Backward: true, Limit: 1, History: api.CurrentHistory}
	for !search.isInvalid {
		c.Budget--
		page, err := c.reader.ReadPage(request)
		if err := ignoreUnreadable(IgnoreDeleted(err)); err != nil {
			return false, err
		}
		events := slices.DeleteFunc(page.Events, func(event api.Event) bool { return event.Position <= previousEnd })
		for _, event := range events {
			taint, _ := Decode[TaintCreated](event) // The import reports a malformed event.
			search.lastPosition = max(search.lastPosition, event.Position)
			search.isInvalid = search.isInvalid || taint.Cause != CauseReplaced &&
				slices.ContainsFunc(taint.Instances, func(instance api.Instance) bool { return instance.RunID == replaced.RunID })
		}
		if len(events) == 0 || len(events) < len(page.Events) || events[len(events)-1].Version == 0 {
			break
		}
		request.From, request.Limit = new(events[len(events)-1].Version-1), min(4*request.Limit, api.MaxPageEvents)
	}
	node.announcementSearch = search
	return search.isInvalid, nil
}
