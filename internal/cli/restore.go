package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/consensus/realmclock"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/store"
)

const (
	restoreWarning     = "later events are lost, even acknowledged ones, and their versions will be used again"
	bareVersionsAdvice = "restart the clients that use versions without a history, then run `realmlog restore accept-bare-versions`"
	// maxRestoreStall is how long a copy from a mirror is retried without progress.
	maxRestoreStall       = 15 * time.Minute
	restoreRetryDelay     = 2 * time.Second
	readinessPollInterval = 100 * time.Millisecond
)

func newRestoreCommand() *cobra.Command {
	var restore restoration
	command := &cobra.Command{
		Use:   "restore {FILE | --from-mirror ENDPOINTS | --from-archive URL}",
		Short: "Found a realm again, from a backup, from another realm's mirror of it or from the archive",
		Long: "Restore replaces `realmlog init` for a realm whose nodes are all running and empty. It takes the longest copy\n" +
			"of every log from the source, the archive and the linked realms, and starts a new incarnation after them;\n" + restoreWarning + ".",
		Example: "  realmlog restore --endpoint 10.0.1.11:7401 --from-mirror hq-1:7401\n" +
			"  realmlog restore --endpoint 10.0.1.11:7401 site-01.backup --dry-run",
		Args: allowArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments)+min(len(restore.mirrorEndpoints), 1)+min(len(restore.archiveURL), 1) != 1 {
				return errors.New("pass either a backup FILE or --from-mirror or --from-archive")
			}
			if !isRealmSelected(command) {
				return errors.New("pass --endpoint with a node of the realm to restore")
			}
			return withClient(command, "", func(ctx context.Context, target *client.Client) error {
				restore.command, restore.target = command, target
				return restore.restoreRealm(ctx, getOptionalArgument(arguments))
			})
		},
	}
	command.Flags().StringSliceVar(&restore.mirrorEndpoints, "from-mirror", nil, "comma-separated `addresses` of nodes of the realm that has the mirror")
	command.Flags().StringVar(&restore.archiveURL, "from-archive", "", "`URL` of the archive of headquarters")
	command.Flags().StringVar(&restore.archiveHistory, "history", api.CurrentHistory.String(), "`ID` of the history of headquarters, if the archive has several")
	command.Flags().String("mirror-cert", "", "an admin's client certificate `file` for the realm of --from-mirror (default: the same login)")
	command.Flags().StringSliceVar(&restore.ignoredCopies, "ignore-copies", nil, "comma-separated `patterns` of realms whose mirrors are neither awaited nor used; '*' restores only the source")
	command.Flags().BoolVar(&restore.ignoresArchive, "ignore-archive", false, "do not complete the source from the archive of the nodes, for example because that is lost")
	command.Flags().BoolVar(&restore.acceptsClock, "accept-clock", false, "trust the clocks of the nodes although other realms contradict them")
	command.Flags().BoolVar(&restore.isDryRun, "dry-run", false, "check the source and the nodes, show what would be restored, and change nothing")
	addConfirmationFlag(command)
	return command
}

// restoration is one run of the restore command.
type restoration struct {
	mirrorEndpoints, ignoredCopies         []string
	archiveURL, archiveHistory             string
	isDryRun, ignoresArchive, acceptsClock bool

	command *cobra.Command
	target  *client.Client
}

func (r *restoration) restoreRealm(ctx context.Context, backupPath string) error {
	state, err := r.target.CheckRestoreTarget(ctx)
	if err != nil {
		return err
	}
	var incarnation api.Incarnation
	switch {
	case len(r.mirrorEndpoints) > 0:
		incarnation, err = r.restoreFromMirror(ctx, state)
	case r.archiveURL != "":
		incarnation, err = r.restoreFromArchive(ctx, state)
	default:
		incarnation, err = r.restoreFromFile(ctx, state.Realm, backupPath)
	}
	if err != nil {
		return err
	}
	verb := "would restore"
	if !r.isDryRun {
		verb = "restored"
		if err := visitNodes(r.command, r.target, r.waitForReadiness); err != nil {
			return fmt.Errorf("realm %s is restored, but not all of its nodes have a copy yet; watch `realmlog status`: %w", state.Realm, err)
		}
	}
	result := struct {
		api.Incarnation
		DryRun bool `json:"dry_run"`
	}{incarnation, r.isDryRun}
	return printResult(r.command, result, func(output io.Writer) {
		fmt.Fprintln(output, verb, describeRestore(incarnation))
		if !r.isDryRun {
			fmt.Fprintln(output, bareVersionsAdvice)
		}
	})
}

func (r *restoration) restoreFromFile(ctx context.Context, realm, path string) (api.Incarnation, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return api.Incarnation{}, fmt.Errorf("%s is not a regular file; a backup is read twice, to check it and to send it", path)
	}
	summary, err := checkBackupFile(r.command, path)
	if err == nil && summary.Realm != realm {
		err = fmt.Errorf("%s is a backup of realm %q, but --endpoint is a node of realm %q", path, summary.Realm, realm)
	}
	if err != nil {
		return api.Incarnation{}, err
	}
	uploadFile := func(request api.RestoreRequest) (api.Incarnation, error) {
		file, err := os.Open(path)
		if err != nil {
			return api.Incarnation{}, err
		}
		defer file.Close()
		return r.uploadBackup(ctx, request, file)
	}
	return r.confirmAndRestore(uploadFile)
}

func (r *restoration) confirmAndRestore(upload func(api.RestoreRequest) (api.Incarnation, error)) (api.Incarnation, error) {
	// A plan waits for the realms that do not answer, and so does the restore.
	if isConfirmed, _ := r.command.Flags().GetBool("yes"); r.isDryRun || !isConfirmed {
		planned, err := upload(api.RestoreRequest{DryRun: true})
		if err != nil || r.isDryRun {
			return planned, err
		}
		if err := requireConfirmation(r.command, "restore "+describeRestore(planned)); err != nil {
			return planned, err
		}
	}
	return upload(api.RestoreRequest{})
}

func (r *restoration) uploadBackup(ctx context.Context, request api.RestoreRequest, input io.Reader) (api.Incarnation, error) {
	reader := newProgressReader(r.command, "sent", input)
	defer reader.progress.clear()
	request.IgnoreCopies, request.IgnoreArchive, request.AcceptClock = r.ignoredCopies, r.ignoresArchive, r.acceptsClock
	if err := request.ArchiveHistory.UnmarshalText([]byte(r.archiveHistory)); err != nil {
		return api.Incarnation{}, fmt.Errorf("--history %q must be 16 hexadecimal digits or %s", r.archiveHistory, api.CurrentHistory)
	}
	return r.target.Restore(ctx, request, reader)
}

func (r *restoration) restoreFromMirror(ctx context.Context, state api.RestoreTarget) (api.Incarnation, error) {
	settings := readLogin(r.command)
	// That is the realm of --endpoint.
	settings.NodeRealm = ""
	if certificate, _ := r.command.Flags().GetString("mirror-cert"); certificate != "" {
		settings.Identity = login.Identity{Certificate: certificate}
	}
	source, err := newClientWithLogin(r.command, client.Config{Endpoints: r.mirrorEndpoints}, settings)
	if err != nil {
		return api.Incarnation{}, err
	}
	defer source.Close()
	fence, err := source.FenceMirror(ctx, api.FenceRequest{Realm: state.Realm, DryRun: true})
	if api.CodeOf(err) == api.CodeUnauthenticated {
		return fence, fmt.Errorf("%w; pass an admin's certificate for the realm of --from-mirror as --mirror-cert", err)
	}
	if err != nil {
		return fence, err
	}
	planned, err := r.planMirrorRestore(ctx, source, fence, state)
	if err != nil || r.isDryRun {
		return planned, err
	}
	return r.runMirrorRestore(ctx, source, planned, state.StagedPosition)
}

// planMirrorRestore compares the mirror of source, which ends where fence says, with those of the other realms.
func (r *restoration) planMirrorRestore(ctx context.Context, source *client.Client, fence api.Incarnation, state api.RestoreTarget) (api.Incarnation, error) {
	status, err := source.Status(ctx)
	if err == nil {
		err = cmp.Or(r.checkSourceMirrors(status, state), r.checkSourceClock(ctx, status))
	}
	if err != nil {
		return fence, err
	}
	r.ignoredCopies = append(r.ignoredCopies, status.Realm)
	selection := api.BackupRequest{Realm: fence.Realm, After: fence.ParentPosition, WithMirrors: true}
	return r.uploadMirror(ctx, source, selection, api.RestoreRequest{DryRun: true})
}

// checkSourceMirrors refuses a standby that has mirrors of other realms, and a release that cannot send them.
func (r *restoration) checkSourceMirrors(source api.Status, state api.RestoreTarget) error {
	if !state.IsRoot || source.MaxFormatVersion >= int(format.V3) {
		return nil
	}
	for _, mirror := range source.Mirrors {
		if mirror.Realm != state.Realm && mirror.Position > 0 && !api.MatchRealm(r.ignoredCopies, mirror.Realm) {
			return fmt.Errorf("realm %s has %s up to position %d, but its release cannot send that; upgrade it, or pass --ignore-copies %[2]s to restore without it",
				source.Realm, mirror.Realm, mirror.Position)
		}
	}
	return nil
}

// checkSourceClock lets the realm of --from-mirror confirm the clocks of the nodes, because a link to it would prevent the fence.
func (r *restoration) checkSourceClock(ctx context.Context, source api.Status) error {
	target, err := r.target.Status(ctx)
	if err != nil || r.acceptsClock || source.Clock.Time.IsZero() || target.Clock.Time.IsZero() {
		return err
	}
	if offset := source.Clock.Time.Sub(target.Clock.Time); realmclock.IsContradiction(offset) {
		return store.NewClockError(source.Realm, offset)
	}
	r.acceptsClock = true
	return nil
}

func (r *restoration) runMirrorRestore(ctx context.Context, source api.Maintenance, planned api.Incarnation, staged api.Position) (api.Incarnation, error) {
	selection := api.BackupRequest{Realm: planned.Realm, After: staged, WithMirrors: true}
	// A fence would conflict with a longer copy.
	if planned.UsesArchive || slices.ContainsFunc(planned.Copies, func(found api.LogCopy) bool { return found.State == api.CopyUsed || found.State == api.CopyUnavailable }) {
		if err := requireConfirmation(r.command, "restore "+describeRestore(planned)); err != nil {
			return planned, err
		}
		return r.copyMirror(ctx, source, selection, api.RestoreRequest{})
	}
	if err := requireConfirmation(r.command, "fence the mirror and restore "+describeRestore(planned)); err != nil {
		return planned, err
	}
	// Another restore may have started during the confirmation, and this fence would end its history.
	if _, err := r.target.CheckRestoreTarget(ctx); err != nil {
		return planned, err
	}
	fence, err := source.FenceMirror(ctx, api.FenceRequest{Realm: planned.Realm})
	if err == nil {
		fence, err = r.copyMirror(ctx, source, selection, api.RestoreRequest{IncarnationID: fence.ID})
	}
	fence.Copies = planned.Copies
	return fence, err
}

func (r *restoration) uploadMirror(ctx context.Context, source api.Maintenance, selection api.BackupRequest, request api.RestoreRequest) (incarnation api.Incarnation, err error) {
	err = streamBackup(ctx, source, selection, func(input io.Reader) (err error) {
		incarnation, err = r.uploadBackup(ctx, request, input)
		return err
	})
	return incarnation, err
}

// copyMirror restores from the mirror of source. After a broken
// connection it continues from what the target has staged.
func (r *restoration) copyMirror(ctx context.Context, source api.Maintenance, selection api.BackupRequest, request api.RestoreRequest) (api.Incarnation, error) {
	for progressTime := time.Now(); ; {
		incarnation, err := r.uploadMirror(ctx, source, selection, request)
		if !api.IsTransient(err) && api.CodeOf(err) != api.CodeOutcomeUnknown || time.Since(progressTime) > maxRestoreStall {
			return incarnation, err
		}
		if notify.Sleep(ctx, restoreRetryDelay) != nil {
			return incarnation, err
		}
		state, stateErr := r.target.CheckRestoreTarget(ctx)
		if stateErr != nil && !api.IsTransient(stateErr) {
			return incarnation, errors.Join(err, stateErr)
		}
		if stateErr == nil && state.StagedPosition != selection.After {
			selection.After, progressTime = state.StagedPosition, time.Now()
		}
		fmt.Fprintf(r.command.ErrOrStderr(), "%v; resuming after position %d\n", err, selection.After)
	}
}

func (r *restoration) waitForReadiness(realm, name string, node *client.Client) error {
	progress := newProgressLine(r.command)
	defer progress.clear()
	for {
		if status, _ := fetchMemberStatus(r.command.Context(), node, realm, name); status.Ready {
			return nil
		}
		progress.update("waiting until %s has a copy; interrupting is safe", name)
		if err := notify.Sleep(r.command.Context(), readinessPollInterval); err != nil {
			return err
		}
	}
}
