package store

import (
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/restoreplan"
)

// plannedRestore is a plan with the content of its sources.
type plannedRestore struct {
	restoreplan.Plan
	*restoreSources
	options api.RestoreRequest
	// recovery is nil unless the named source is this node's salvage.
	recovery *plannedRecovery
}

// isInPlace reports whether this node's logs have the base of the plan already.
func (p *plannedRestore) isInPlace() bool { return p.recovery != nil && p.Base == p.request.Named }

// listStaged returns the sources that the plan reads, in order.
func (p *plannedRestore) listStaged() (staged []sourceContent) {
	if p.Base != nil {
		staged = append(staged, p.contents[p.Base])
	}
	for _, extension := range p.Extensions {
		staged = append(staged, p.contents[extension.Source])
	}
	return staged
}

// findLongestManifest returns the manifest of the source at whose end the own log ends.
func (p *plannedRestore) findLongestManifest() machine.Manifest {
	staged := p.listStaged()
	index := slices.IndexFunc(staged, func(content sourceContent) bool { return content.manifest.OwnMark.Position == p.Logs[0].Position })
	return staged[index].manifest
}

// usesArchive reports whether the plan reads another source than the named one.
func (p *plannedRestore) usesArchive() bool {
	return p.Base != nil && p.Base != p.request.Named ||
		slices.ContainsFunc(p.Extensions, func(extension restoreplan.Extension) bool { return extension.Source != p.request.Named })
}

// checkFormat refuses a source of a higher format version than the members have in common.
func (p *plannedRestore) checkFormat(common format.Version) error {
	for _, content := range p.listStaged() {
		if required := content.manifest.FormatVersion(); required > common {
			return api.Errorf(api.CodeFailedPrecondition, "the backup has format version %d, but a member supports at most version %d; "+
				"upgrade every node, then repeat the restore", required, common)
		}
	}
	return nil
}

// stagePlan writes the sources of planned into this node's logs.
func (s *Store) stagePlan(ctx context.Context, planned *plannedRestore) (*machine.Staging, error) {
	staging, err := s.stageBase(ctx, planned)
	for index := 0; err == nil && index < len(planned.Extensions); index++ {
		err = planned.stageExtension(staging, planned.Extensions[index])
	}
	if err != nil {
		return nil, err
	}
	for logName, marks := range planned.Checks {
		if err := staging.CheckMarks(logName, marks); err != nil {
			return nil, err
		}
	}
	return staging, nil
}

func (s *Store) stageBase(ctx context.Context, planned *plannedRestore) (*machine.Staging, error) {
	first := planned.listStaged()[0]
	switch {
	case planned.isInPlace():
		staging, err := s.machine.StartStagingInPlace(first.manifest)
		if err != nil {
			return nil, err
		}
		return staging, s.fillMirrorsFromArchive(ctx, planned, staging)
	case first.point != nil:
		return s.stagePoint(ctx, planned)
	case planned.Base != nil:
		return s.stageBackup(first)
	}
	return s.startStaging(first.manifest.WithoutMirrors())
}

func (s *Store) stageBackup(content sourceContent) (*machine.Staging, error) {
	staging, err := s.startStaging(content.manifest)
	if err != nil {
		return nil, err
	}
	staging.IsFullBackup = content.isFull
	return staging, staging.AddBackup(content.readBlocks)
}

func (s *Store) startStaging(manifest machine.Manifest) (*machine.Staging, error) {
	staging, err := s.machine.StartStaging(manifest)
	if err != nil {
		return nil, err
	}
	return staging, s.markStaged(staging)
}

func (s *Store) markStaged(staging *machine.Staging) error {
	return staging.RunStep(func() error { return vfs.WriteFileAtomic(s.config.FS, s.buildPath(stagedMarker), nil) })
}

// stageExtension corrects the plan for each mirror whose conflict only its blocks reveal.
func (p *plannedRestore) stageExtension(staging *machine.Staging, extension restoreplan.Extension) error {
	content := p.contents[extension.Source]
	conflicting, err := staging.AddExtension(content.manifest, extension.Mirrors, content.readBlocks)
	for index := 0; err == nil && index < len(conflicting); index++ {
		err = p.OmitMirror(p.request, extension.Source.Mirrors[conflicting[index]])
	}
	return err
}
