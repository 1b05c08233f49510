package restoreplan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

type planner struct {
	Request
	plan Plan
	// err is the first error of a Source.HasMark.
	err error
}

// PlanRestore returns the plan for request, or api.CodeFailedPrecondition with the choice that the operator has to make.
func PlanRestore(request Request) (Plan, error) {
	p := &planner{Request: request, plan: Plan{Checks: map[string][]event.Mark{}}}
	err := p.buildPlan()
	if p.err != nil {
		return Plan{}, p.err
	}
	return p.plan, err
}

func (p *planner) buildPlan() error {
	used, excluded, err := p.selectSources()
	if err != nil {
		return err
	}
	slices.SortStableFunc(used, func(a, b *Source) int {
		return cmp.Or(cmp.Compare(a.Own.End.Position, b.Own.End.Position), cmp.Compare(findMergedEnd(a), findMergedEnd(b)))
	})
	for _, source := range used {
		if source.Merged != nil {
			p.plan.Base = source
		}
	}
	if err := p.checkGaps(); err != nil {
		return err
	}
	if err := p.checkChain(used); err != nil {
		return err
	}
	if p.plan.Base != nil {
		p.plan.setLog(p.plan.Base, p.plan.Base.Own)
		for _, mirror := range p.plan.Base.Mirrors {
			p.plan.setLog(p.plan.Base, mirror)
		}
	}
	for _, source := range used {
		if source.Merged != nil {
			continue
		}
		if err := p.addExtension(source); err != nil {
			return err
		}
	}
	for _, source := range excluded {
		p.listOmissions(source, used[len(used)-1])
	}
	return nil
}

func findMergedEnd(source *Source) api.Position {
	if source.Merged == nil {
		return 0
	}
	return source.Merged.End.Position
}

// selectSources excludes the histories that the operator has not chosen or that the named source has abandoned. It drops those of another fleet.
func (p *planner) selectSources() (used, excluded []*Source, _ error) {
	found := slices.DeleteFunc(slices.Clone(p.Found), p.isOtherFleet)
	isSelected := func(source *Source) bool { return !p.isAncestor(source) }
	newest := p.Named
	if p.History != 0 && p.History != api.CurrentHistory {
		isSelected = func(source *Source) bool { return source.History == p.History }
		index := slices.IndexFunc(found, isSelected)
		if index < 0 {
			return nil, nil, api.Errorf(api.CodeNotFound, "the archive has no restore point of this realm with history %s", p.History)
		}
		newest = found[index]
	}
	for _, source := range found {
		if isSelected(source) {
			used = append(used, source)
		} else {
			excluded = append(excluded, source)
		}
	}
	if p.Named != nil {
		used = append(used, p.Named)
	}
	if len(used) == 0 {
		return nil, nil, api.Errorf(api.CodeNotFound, "the archive has no restore point of this realm")
	}
	if slices.ContainsFunc(used, func(source *Source) bool { return source.Merged != nil }) {
		return used, excluded, nil
	}
	// A history without a restore point of its own takes the mirrors from the last one that it continues.
	slices.SortStableFunc(excluded, func(a, b *Source) int { return cmp.Compare(b.Own.End.Position, a.Own.End.Position) })
	index := slices.IndexFunc(excluded, func(source *Source) bool { return source.Merged != nil && p.hasOwnLogOf(newest, source) })
	if index >= 0 {
		used = append(used, excluded[index])
		excluded = slices.Delete(excluded, index, index+1)
	}
	return used, excluded, nil
}

func (r Request) isOtherFleet(source *Source) bool {
	return r.Named != nil && len(r.Named.Lineage) > 0 && len(source.Lineage) > 0 && r.Named.Lineage[0].ID != source.Lineage[0].ID
}

// HasFoundOwnFleet reports whether one of Found may be of the fleet of Named.
func (r Request) HasFoundOwnFleet() bool {
	return slices.ContainsFunc(r.Found, func(source *Source) bool { return !r.isOtherFleet(source) })
}

// isAncestor reports whether a restore has replaced the history of source by that of the named source.
func (p *planner) isAncestor(source *Source) bool {
	return p.Named != nil && source.History != p.Named.History && p.Named.Lineage.FindEnd(source.History) > 0
}

// checkGaps refuses a base that has lost events which the named source has, because an extension adds only later events.
func (p *planner) checkGaps() error {
	if p.plan.Base == nil || p.Named == nil {
		return nil
	}
	offered := p.Named.listLogs()
	for _, log := range p.plan.Base.listLogs() {
		for _, gap := range log.Gaps {
			fillsGap := func(other Log) bool {
				return other.Name == log.Name && other.Start < gap.Last && other.End.Position > gap.After
			}
			if slices.ContainsFunc(offered, fillsGap) {
				return api.Errorf(api.CodeFailedPrecondition, "%s has lost the positions %d to %d of %s, of which %s has some; pass --ignore-archive, "+
					"or keep that copy and use --from-archive, after which `realmlog archive repair` takes them from a linked realm",
					p.plan.Base.Name, gap.After+1, gap.Last, log.Name, p.Named.Name)
			}
		}
	}
	return nil
}

// checkChain refuses sources, which are sorted by length, unless each continues the previous one, and so does each merged order.
func (p *planner) checkChain(sources []*Source) error {
	var ordered *Source
	for index, source := range sources {
		if index > 0 && !p.hasOwnLogOf(source, sources[index-1]) {
			return newConflictError(sources[index-1], source, sources)
		}
		if source.Merged == nil {
			continue
		}
		if ordered != nil && !p.hasLog(source, *source.Merged, *ordered.Merged) {
			return newConflictError(ordered, source, sources)
		}
		ordered = source
	}
	return nil
}

func newConflictError(shorter, longer *Source, sources []*Source) error {
	var descriptions []string
	for _, source := range sources {
		descriptions = append(descriptions, fmt.Sprintf("%s ends at position %d", source.Name, source.Own.End.Position))
	}
	return api.Errorf(api.CodeFailedPrecondition, "%s does not continue %s, so a restore of either loses events of the other (%s); "+
		"choose a history of the archive with --history, or pass --ignore-archive to restore only the backup", longer.Name, shorter.Name, strings.Join(descriptions, ", "))
}

// hasOwnLogOf reports whether the own log of prefix is a prefix of that of source.
func (p *planner) hasOwnLogOf(source, prefix *Source) bool {
	if len(source.Lineage) > 0 && prefix.History != 0 && prefix != p.Named {
		if source.Lineage.FindEnd(prefix.History) < prefix.Own.End.Position || source.Own.End.Position < prefix.Own.End.Position {
			return false
		}
		// An archive has one log for each history, so the lineage decides even where segments are lost.
		if source != p.Named {
			return true
		}
	}
	return p.hasLog(source, source.Own, prefix.Own)
}

// hasLog reports whether prefix is a prefix of log, which belongs to source.
func (p *planner) hasLog(source *Source, log, prefix Log) bool {
	switch {
	case prefix.End.Position == 0:
		return true
	case prefix.End.Position >= log.End.Position:
		return prefix.End == log.End
	case source.HasMark == nil:
		if prefix.End.Position >= log.Start {
			p.plan.Checks[log.Name] = append(p.plan.Checks[log.Name], prefix.End)
		}
		return true
	}
	hasMark, err := source.HasMark(log.Name, prefix.End)
	p.err = cmp.Or(p.err, err)
	return hasMark
}

func describeLog(source *Source, log Log) api.RestoredLog {
	return api.RestoredLog{Name: log.Name, Position: log.End.Position, Source: source.Name}
}

// findLog returns the index in Logs, or -1.
func (p *Plan) findLog(name string) int {
	return slices.IndexFunc(p.Logs, func(log api.RestoredLog) bool { return log.Name == name })
}

func (p *Plan) setLog(source *Source, log Log) {
	if index := p.findLog(log.Name); index >= 0 {
		p.Logs[index], p.ranges[index] = describeLog(source, log), log
	} else {
		p.Logs, p.ranges = append(p.Logs, describeLog(source, log)), append(p.ranges, log)
	}
}

// addExtension adds what source, which has no merged order, has beyond the plan.
func (p *planner) addExtension(source *Source) error {
	var end api.Position
	if len(p.plan.Logs) > 0 {
		end = p.plan.Logs[0].Position
	}
	extendsOwn := source.Own.End.Position > end
	if extendsOwn && source.Own.Start > end && (end > 0 || source.IsIncremental) {
		return api.Errorf(api.CodeFailedPrecondition, "%s starts after position %d, but the other sources end at position %d; "+
			"restore a later backup, or leave one of them out with --ignore-archive or --from-archive", source.Name, source.Own.Start, end)
	}
	if extendsOwn {
		p.plan.setLog(source, source.Own)
	}
	mirrors, err := p.selectMirrors(source)
	if extendsOwn || len(mirrors) > 0 {
		p.plan.Extensions = append(p.plan.Extensions, Extension{Source: source, Mirrors: mirrors})
	}
	return err
}

// listOmissions lists the logs of an excluded source that the plan, whose own log is that of longest, does not have.
func (p *planner) listOmissions(source, longest *Source) {
	isKept := longest.Lineage.FindEnd(source.History) >= source.Own.End.Position && longest.Own.End.Position >= source.Own.End.Position
	if !isKept {
		p.plan.Omitted = append(p.plan.Omitted, describeLog(source, source.Own))
	}
	for _, mirror := range source.Mirrors {
		if index := p.plan.findLog(mirror.Name); mirror.End.Position > 0 && (index < 0 || p.plan.Logs[index].Position < mirror.End.Position) {
			p.plan.Omitted = append(p.plan.Omitted, describeLog(source, mirror))
		}
	}
}
