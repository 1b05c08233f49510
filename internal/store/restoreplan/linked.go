package restoreplan

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/transfer"
)

// LinkedMirror is a mirror or fork archive that the restored realm has once relayed to the linked realm Holder.
type LinkedMirror struct {
	// Log has a zero End if Holder cannot advertise that.
	Log
	Holder string
	// IsStandby means that Holder is trusted with the whole own log. Only then may it supply that of a third realm, which it could forge.
	IsStandby bool
	// IsOriginLinked means that Realm has answered too.
	IsOriginLinked bool
	// Obstacle is why the log cannot be fetched, or "".
	Obstacle string
	// Fetch extends a sink to End. CheckAnchor only verifies that the log continues anchor.
	Fetch       func(transfer.Sink) error
	CheckAnchor func(anchor event.Mark) error
}

// Staging has the logs of a plan, by Log.Name.
type Staging interface {
	// CompareMirrorMark reports whether the log has mark. isKnown is false if it has no local event at that position.
	CompareMirrorMark(name string, mark event.Mark) (hasMark, isKnown bool)
	ExtendMirror(origin string, fetch func(transfer.Sink) error) error
}

// AddLinkedMirrors adds each of mirrors whose events the plan lacks, or lists it as omitted, or refuses. staging is nil in a dry run.
func (p *Plan) AddLinkedMirrors(request Request, mirrors []LinkedMirror, staging Staging) error {
	slices.SortFunc(mirrors, func(a, b LinkedMirror) int {
		return cmp.Or(cmp.Compare(a.getRank(), b.getRank()), cmp.Compare(a.Name, b.Name), cmp.Compare(b.End.Position, a.End.Position), cmp.Compare(a.Holder, b.Holder))
	})
	for _, mirror := range mirrors {
		if err := p.addLinkedMirror(request, mirror, staging); err != nil {
			return err
		}
	}
	return nil
}

// getRank puts fork archives first, because they explain a conflict, and then the mirrors that may make the others redundant.
func (m LinkedMirror) getRank() int {
	switch {
	case m.isForkArchive():
		return 0
	case m.IsStandby && m.Obstacle == "":
		return 1
	}
	return 2
}

func (p *Plan) addLinkedMirror(request Request, mirror LinkedMirror, staging Staging) error {
	if isPlanned, err := p.hasEventsOf(mirror.Log, staging); isPlanned || err != nil {
		return err
	}
	holder := &Source{Name: "realm " + mirror.Holder}
	offered := describeLog(holder, mirror.Log)
	var current Log
	if index := p.findLog(mirror.Name); index >= 0 {
		current = p.ranges[index]
	}
	var err error
	switch {
	case !mirror.IsStandby || request.AcceptsLoss(mirror.Realm) || current.IsFenced && mirror.End.Position > current.End.Position:
		p.Omitted = append(p.Omitted, offered)
		return nil
	case mirror.Obstacle != "":
		return newMirrorError(mirror.Realm, offered, mirror.Obstacle)
	case mirror.End.Position <= current.End.Position:
		return newMirrorError(mirror.Realm, offered, conflictReason)
	case staging == nil:
		err = mirror.CheckAnchor(current.End)
	default:
		err = staging.ExtendMirror(mirror.Realm, mirror.Fetch)
	}
	if err != nil {
		return newMirrorError(mirror.Realm, offered, fmt.Sprintf("it cannot be added (%v)", err))
	}
	mirror.Gaps = current.Gaps
	p.setLog(holder, mirror.Log)
	return nil
}

// hasEventsOf reports whether offered is a prefix of a planned log of its realm, under any name.
func (p *Plan) hasEventsOf(offered Log, staging Staging) (bool, error) {
	for _, planned := range p.ranges {
		if planned.Realm != offered.Realm || offered.End.Position == 0 || offered.End.Position > planned.End.Position {
			continue
		}
		if hasMark, err := p.hasMirrorMark(planned, offered.End, staging); hasMark || err != nil {
			return hasMark, err
		}
	}
	return false, nil
}

// hasMirrorMark is true without evidence only in a dry run, which does not read the blocks of a backup, and where the events are deleted or lost.
func (p *Plan) hasMirrorMark(planned Log, mark event.Mark, staging Staging) (bool, error) {
	if mark.Position == planned.End.Position {
		return mark == planned.End, nil
	}
	if staging != nil {
		if hasMark, isKnown := staging.CompareMirrorMark(planned.Name, mark); isKnown {
			return hasMark, nil
		}
	}
	coversMark := func(log Log) bool { return log.Name == planned.Name && log.End.Position >= mark.Position }
	isLost := slices.ContainsFunc(planned.Gaps, func(gap Gap) bool { return gap.After < mark.Position && mark.Position <= gap.Last })
	if !isLost && p.Base != nil && p.Base.HasMark != nil && slices.ContainsFunc(p.Base.Mirrors, coversMark) {
		return p.Base.HasMark(planned.Name, mark)
	}
	return true, nil
}
