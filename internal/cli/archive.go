package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/objectstore"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const archiveCacheBytes = 128 << 20

func openArchive(ctx context.Context, url string, history api.HistoryID) (*archive.Reader, []machine.RestorePoint, error) {
	objects, err := objectstore.Open(url)
	if err != nil {
		return nil, nil, err
	}
	reader := archive.NewReader(ctx, archive.ReaderConfig{Store: objects, Resources: indexedlog.NewResources(indexedlog.ResourceOptions{}), CacheBytes: archiveCacheBytes, ReadsAhead: true})
	points, err := machine.ListRestoreCandidates(reader, "", history)
	if err == nil && len(points) == 0 {
		err = fmt.Errorf("%s has no restore point", url)
	}
	return reader, points, err
}

// restoreFromArchive has the realm that wrote the archive read it. A site needs no access, because this process sends its log.
func (r *restoration) restoreFromArchive(ctx context.Context, state api.RestoreTarget) (api.Incarnation, error) {
	var history api.HistoryID
	if err := history.UnmarshalText([]byte(r.archiveHistory)); err != nil || history == 0 {
		return api.Incarnation{}, fmt.Errorf("--history %q must be 16 hexadecimal digits or %s", r.archiveHistory, api.CurrentHistory)
	}
	if strings.TrimSuffix(state.ArchiveURL, "/") == strings.TrimSuffix(r.archiveURL, "/") {
		return r.confirmAndRestore(func(request api.RestoreRequest) (api.Incarnation, error) {
			request.FromArchive = history
			return r.uploadBackup(ctx, request, strings.NewReader(""))
		})
	}
	manifest, log, err := r.openArchivedMirror(ctx, state, history)
	if err != nil {
		return api.Incarnation{}, err
	}
	export := func(_ int, buffer []byte, positions eventlog.Range) ([]byte, api.Position, error) {
		return log.Export(buffer, positions, eventlog.MaxFetchBytes)
	}
	return r.confirmAndRestore(func(request api.RestoreRequest) (api.Incarnation, error) {
		reader, writer := io.Pipe()
		defer reader.Close()
		go func() { writer.CloseWithError(backup.Write(writer, backup.Header{Manifest: manifest}, export)) }()
		return r.uploadBackup(ctx, request, reader)
	})
}

func (r *restoration) openArchivedMirror(ctx context.Context, state api.RestoreTarget, history api.HistoryID) (machine.Manifest, *indexedlog.Log, error) {
	_, points, err := openArchive(ctx, r.archiveURL, history)
	if err != nil {
		return machine.Manifest{}, nil, err
	}
	if slices.ContainsFunc(points, func(point machine.RestorePoint) bool { return point.Realm == state.Realm }) {
		return machine.Manifest{}, nil, fmt.Errorf("realm %s will keep reading from its archive, but node %s has archive.url %q; set it to %s on every node",
			state.Realm, state.Node, state.ArchiveURL, r.archiveURL)
	}
	point, err := machine.ChooseRestorePoint(slices.DeleteFunc(points, func(point machine.RestorePoint) bool { return !point.HasMirror(state.Realm) }), history)
	if err != nil {
		return machine.Manifest{}, nil, err
	}
	return point.PlanMirrorBackup(state.Realm)
}

func verifyArchive(command *cobra.Command, url string) error {
	reader, points, err := openArchive(command.Context(), url, api.CurrentHistory)
	progress := newProgressLine(command)
	var verifiedBytes int64
	countBytes := func(ctx context.Context, byteCount int) error {
		progress.update("verified %d MiB", verifiedBytes>>20)
		verifiedBytes += int64(byteCount)
		return ctx.Err()
	}
	if len(points) > 0 {
		err = errors.Join(err, reader.VerifyTails(command.Context(), countBytes))
	}
	for _, point := range points {
		err = errors.Join(err, point.VerifyHistory(command.Context(), countBytes))
	}
	progress.clear()
	if err != nil {
		return err
	}
	return printResult(command, map[string]any{"ok": true, "histories": len(points), "bytes": verifiedBytes}, func(output io.Writer) {
		fmt.Fprintf(output, "%s is intact: %d bytes; histories: %d\n", url, verifiedBytes, len(points))
	})
}
