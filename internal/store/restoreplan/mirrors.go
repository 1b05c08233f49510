package restoreplan

import (
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
)

const conflictReason = "another source has other events of that realm"

func newMirrorError(realm string, mirror api.RestoredLog, reason string) error {
	return api.Errorf(api.CodeFailedPrecondition, "%s has %s %s, but %s; save that copy, and pass --ignore-copies %s to restore without it",
		mirror.Source, mirror.Name, DescribeEnd(mirror), reason, realm)
}

// DescribeEnd formats the position of a log that is refused or omitted.
func DescribeEnd(log api.RestoredLog) string {
	if log.Position == 0 {
		return "up to an unknown position"
	}
	return fmt.Sprintf("up to position %d", log.Position)
}

// OmitMirror returns to the base's copy of a mirror that an Extension has turned out not to continue, or refuses that.
func (p *Plan) OmitMirror(request Request, mirror Log) error {
	index := p.findLog(mirror.Name)
	if !request.AcceptsLoss(mirror.Realm) {
		return newMirrorError(mirror.Realm, p.Logs[index], conflictReason)
	}
	p.Omitted = append(p.Omitted, p.Logs[index])
	staged := groupByRealm(p.Base.Mirrors)[mirror.Realm]
	p.setLog(p.Base, staged[len(staged)-1])
	return nil
}

// selectMirrors returns the indexes of the mirrors that source adds to the base. Only the named source has any.
// Two realms number the histories of an origin independently, so mirrors are matched by their chain hashes.
func (p *planner) selectMirrors(source *Source) (selected []int, _ error) {
	var staged map[string][]Log
	if p.plan.Base != nil {
		staged = groupByRealm(p.plan.Base.Mirrors)
	}
	offered := groupByRealm(source.Mirrors)
	for index, mirror := range source.Mirrors {
		others := staged[mirror.Realm]
		if slices.ContainsFunc(others, func(other Log) bool { return p.hasLog(p.plan.Base, other, mirror) }) {
			continue
		}
		obstacle := findObstacle(mirror, offered[mirror.Realm], others)
		// A fence has abandoned the later events on purpose.
		isFenced := len(others) > 0 && others[len(others)-1].IsFenced && !mirror.isForkArchive()
		switch {
		case obstacle == "" && !isFenced:
			selected = append(selected, index)
			p.plan.setLog(source, mirror)
		case isFenced || p.AcceptsLoss(mirror.Realm):
			p.plan.Omitted = append(p.plan.Omitted, describeLog(source, mirror))
		default:
			return nil, newMirrorError(mirror.Realm, describeLog(source, mirror), obstacle)
		}
	}
	return selected, nil
}

// groupByRealm puts the current mirror of each realm after its fork archives.
func groupByRealm(logs []Log) map[string][]Log {
	groups := map[string][]Log{}
	for _, log := range logs {
		groups[log.Realm] = append(groups[log.Realm], log)
	}
	for _, group := range groups {
		if index := slices.IndexFunc(group, func(log Log) bool { return !log.isForkArchive() }); index >= 0 {
			last := len(group) - 1
			group[index], group[last] = group[last], group[index]
		}
	}
	return groups
}

// findObstacle returns why mirror, which is one of offered, cannot be added to the staged logs of its realm, or "".
func findObstacle(mirror Log, offered, staged []Log) string {
	if len(staged) == 0 {
		if index := slices.IndexFunc(offered, func(log Log) bool { return log.Start > 0 }); index >= 0 {
			return fmt.Sprintf("no source has %s up to position %d", offered[index].Name, offered[index].Start)
		}
		return ""
	}
	switch current := staged[len(staged)-1]; {
	case mirror.isForkArchive():
		return "the restore point in the archive lacks that fork"
	case mirror.End.Position <= current.End.Position:
		return conflictReason
	case mirror.Start > current.End.Position:
		return fmt.Sprintf("no source has its positions %d to %d", current.End.Position+1, mirror.Start)
	}
	return ""
}

// ShortenLog records that the log called name ends at position end, if the plan has more, because only source has had the rest.
func (p *Plan) ShortenLog(name string, end api.Position, source string) {
	index := p.findLog(name)
	if index < 0 || p.Logs[index].Position <= end {
		return
	}
	// A later source may have raised the position.
	if p.Base != nil && p.Logs[index].Source != p.Base.Name {
		return
	}
	p.Omitted = append(p.Omitted, api.RestoredLog{Name: name, Position: p.Logs[index].Position, Source: source})
	p.Logs[index].Position = end
}
