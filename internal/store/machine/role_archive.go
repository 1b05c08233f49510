package machine

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/log/archive"
)

// inheritArchive lets the first upload after a promotion continue the segments of the earlier histories, so that it uploads only later events.
// It sets Inherited of each source whose chain hash matches, and returns the age of those segments.
func (v *View) inheritArchive(ctx context.Context, sources []archive.Source) (age time.Duration, _ error) {
	ancestors, err := v.ListAncestors()
	if err != nil || len(v.state.archive.logs) > 0 {
		return 0, err
	}
	for _, ancestor := range ancestors {
		point, err := v.machine.config.Archive.LoadPoint(ctx, v.machine.realm, ancestor.History)
		if errors.Is(err, bincodec.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || err == nil && len(point.State) == 0 {
			continue
		}
		manifest, decodeErr := DecodeManifest(point.State)
		if err := cmp.Or(err, decodeErr); err != nil {
			return 0, err
		}
		for index := range sources {
			if err := inheritCatalog(&sources[index], manifest.state.archive.findLog(sources[index].Name)); err != nil {
				return 0, err
			}
		}
		return manifest.state.archive.age, nil
	}
	return 0, nil
}

// inheritCatalog leaves source to be uploaded whole if archived has a gap, is longer or has other events.
func inheritCatalog(source *archive.Source, archived ArchivedLog) error {
	end := archived.Catalog.End
	if source.Name == MergeLogName || len(archived.Gaps) > 0 || end.Position == 0 || end.Position > source.End.Position {
		return nil
	}
	local, err := source.Events.MarkAt(end.Position)
	if err == nil && local == end {
		source.Inherited = archived.Catalog
	}
	return err
}
