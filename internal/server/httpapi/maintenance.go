package httpapi

import (
	"cmp"
	"context"
	"net/http"

	"github.com/kolvana/realmlog/api"
)

const backupContentType = "application/octet-stream"

func (h *handler) listMaintenanceRoutes(maintenance api.Maintenance) map[string]http.Handler {
	const get, post = http.MethodGet, http.MethodPost
	verify := func(ctx context.Context, _ struct{}) (api.VerifyReport, error) { return maintenance.Verify(ctx) }
	checkTarget := func(writer http.ResponseWriter, request *http.Request) error {
		target, err := maintenance.CheckRestoreTarget(request.Context())
		return writeResult(writer, target, err)
	}
	return map[string]http.Handler{
		"/v1/verify":  methods{post: serveCommand(h, verify, nil)},
		"/v1/backup":  methods{get: serveBackup(maintenance)},
		"/v1/restore": methods{get: checkTarget, post: serveRestore(maintenance)},
		"/v1/restore/accept-bare-versions": methods{
			post: serveCommand(h, maintenance.AcceptBareVersions, nil),
		},
		"/v1/promote":        methods{post: serveCommand(h, maintenance.Promote, nil)},
		"/v1/recover":        methods{post: serveCommand(h, maintenance.Recover, nil)},
		"/v1/archive/repair": methods{post: serveCommand(h, maintenance.RepairArchive, nil)},
		"/v1/mirrors/{name}/fence": methods{
			post: serveCommand(h, maintenance.FenceMirror, func(request *api.FenceRequest) *string { return &request.Realm }),
		},
		"/v1/mirrors/{name}/retire": methods{
			post: serveCommand(h, maintenance.RetireRealm, func(request *api.RetireRequest) *string { return &request.Realm }),
		},
		"/v1/mirrors/{name}/resolve-fork": methods{
			post: serveCommand(h, maintenance.ResolveFork, func(request *api.ResolveForkRequest) *string { return &request.Realm }),
		},
	}
}

func serveBackup(maintenance api.Maintenance) handlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		parameters := parseQuery(request)
		selection := api.BackupRequest{Realm: parameters.takeText("realm"), Stale: parameters.takeStale(), After: api.Position(parameters.takeNumber("after", 0))}
		selection.WithMirrors = parameters.takeBool("with_mirrors")
		if err := cmp.Or(parameters.finish(), requireChunkedEncoding(request)); err != nil {
			return err
		}
		output := &backupWriter{writer: writer}
		err := maintenance.Backup(request.Context(), selection, output)
		if err != nil && output.hasStarted {
			// The status is sent, so only a broken connection tells the client that the body is incomplete.
			panic(http.ErrAbortHandler)
		}
		return err
	}
}

// requireChunkedEncoding refuses a download without a length over HTTP/1.0, where a broken connection looks like the end of the body.
func requireChunkedEncoding(request *http.Request) error {
	if request.ProtoAtLeast(1, 1) {
		return nil
	}
	return api.Errorf(api.CodeInvalidArgument, "this download needs HTTP/1.1, because %s cannot report a truncated body; in nginx, set `proxy_http_version 1.1`", request.Proto)
}

type backupWriter struct {
	writer     http.ResponseWriter
	hasStarted bool
}

func (w *backupWriter) Write(data []byte) (int, error) {
	if !w.hasStarted {
		w.hasStarted = true
		w.writer.Header().Set("Content-Type", backupContentType)
	}
	return deadlineWriter{w.writer}.Write(data)
}

func serveRestore(maintenance api.Maintenance) handlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		parameters := parseQuery(request)
		options := api.RestoreRequest{
			IncarnationID: parameters.takeText("incarnation_id"), IgnoreCopies: parameters.takeList("ignore_copies"), DryRun: parameters.takeBool("dry_run"),
			FromArchive: parameters.takeHistoryID("from_archive"), ArchiveHistory: parameters.takeHistoryID("archive_history"),
			IgnoreArchive: parameters.takeBool("ignore_archive"), AcceptClock: parameters.takeBool("accept_clock"),
		}
		if err := parameters.finish(); err != nil {
			return err
		}
		if contentType := request.Header.Get("Content-Type"); contentType != backupContentType {
			return api.Errorf(api.CodeInvalidArgument, "Content-Type %.100q must be %s", contentType, backupContentType)
		}
		incarnation, err := maintenance.Restore(request.Context(), options, deadlineReader{request.Body, http.NewResponseController(writer), bodyTimeout})
		return writeResult(writer, incarnation, err)
	}
}
