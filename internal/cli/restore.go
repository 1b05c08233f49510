package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/notify"
)

const (
	restoreWarning = "later events are lost, even acknowledged ones, and their versions will be used again"
	// maxRestoreStall is how long a copy from a mirror is retried without progress.
	maxRestoreStall       = 15 * time.Minute
	restoreRetryDelay     = 2 * time.Second
	readinessPollInterval = 100 * time.Millisecond
)

func newRestoreCommand() *cobra.Command {
	var restore restoration
	command := &cobra.Command{
		Use:   "restore {FILE | --from-mirror ENDPOINTS}",
		Short: "Found a realm again, from a backup or from another realm's mirror of it",
		Long: "Restore replaces `realmlog init` for a realm whose nodes are all running and empty. It starts a new\n" +
			"incarnation at the end of the backup or mirror; " + restoreWarning + ".",
		Example: "  realmlog restore --endpoint 10.0.1.11:7401 --from-mirror hq-1:7401\n" +
			"  realmlog restore --endpoint 10.0.1.11:7401 site-01.backup --dry-run",
		Args: allowArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			if (len(arguments) == 1) == (len(restore.mirrorEndpoints) > 0) {
				return errors.New("pass either a backup FILE or --from-mirror")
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
	command.Flags().String("mirror-cert", "", "an admin's client certificate `file` for the realm of --from-mirror (default: the same login)")
	command.Flags().BoolVar(&restore.isDryRun, "dry-run", false, "check the source and the nodes, show what would be restored, and change nothing")
	addConfirmationFlag(command)
	return command
}

// restoration is one run of the restore command.
type restoration struct {
	mirrorEndpoints []string
	isDryRun        bool

	command *cobra.Command
	target  *client.Client
}

func (r *restoration) restoreRealm(ctx context.Context, backupPath string) error {
	state, err := r.target.CheckRestoreTarget(ctx)
	if err != nil {
		return err
	}
	var incarnation api.Incarnation
	if len(r.mirrorEndpoints) > 0 {
		incarnation, err = r.restoreFromMirror(ctx, state)
	} else {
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
	return printResult(r.command, result, func(output io.Writer) { fmt.Fprintln(output, verb, describeRestore(incarnation)) })
}

func describeRestore(incarnation api.Incarnation) string {
	return fmt.Sprintf("realm %s to position %d (%s); %s", incarnation.Realm, incarnation.ParentPosition, incarnation.ParentTime.Format(time.RFC3339), restoreWarning)
}

func (r *restoration) restoreFromFile(ctx context.Context, realm, path string) (api.Incarnation, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return api.Incarnation{}, fmt.Errorf("%s is not a regular file; a backup is read twice, to check it and to send it", path)
	}
	summary, err := checkBackupFile(r.command, path)
	if err == nil && summary.Realm != realm {
		err = fmt.Errorf("%s is a backup of realm %q, but --endpoint is a node of realm %q", path, summary.Realm, realm)
	}
	planned := api.Incarnation{Realm: realm, ParentPosition: summary.Position, ParentTime: summary.Time}
	if err != nil || r.isDryRun {
		return planned, err
	}
	if err := requireConfirmation(r.command, "restore "+describeRestore(planned)+"; a realm that has mirrored later events will report a fork"); err != nil {
		return planned, err
	}
	file, err := os.Open(path)
	if err != nil {
		return planned, err
	}
	defer file.Close()
	return r.uploadBackup(ctx, api.RestoreRequest{}, file)
}

func (r *restoration) uploadBackup(ctx context.Context, request api.RestoreRequest, input io.Reader) (api.Incarnation, error) {
	reader := newProgressReader(r.command, "sent", input)
	defer reader.progress.clear()
	return r.target.Restore(ctx, request, reader)
}

func (r *restoration) restoreFromMirror(ctx context.Context, state api.RestoreTarget) (api.Incarnation, error) {
	settings := readLogin(r.command)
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
	if err != nil || r.isDryRun {
		return fence, err
	}
	if err := requireConfirmation(r.command, "fence the mirror and restore "+describeRestore(fence)); err != nil {
		return fence, err
	}
	if fence, err = source.FenceMirror(ctx, api.FenceRequest{Realm: state.Realm}); err != nil {
		return fence, err
	}
	return fence, r.copyMirror(ctx, source, fence, state.StagedPosition)
}

// copyMirror restores from the fenced mirror of source. After a broken
// connection it continues from what the target has staged.
func (r *restoration) copyMirror(ctx context.Context, source api.Maintenance, fence api.Incarnation, staged api.Position) error {
	for progressTime := time.Now(); ; {
		err := streamBackup(ctx, source, api.BackupRequest{Realm: fence.Realm, After: staged}, func(input io.Reader) error {
			_, err := r.uploadBackup(ctx, api.RestoreRequest{IncarnationID: fence.ID}, input)
			return err
		})
		if !api.IsTransient(err) && api.CodeOf(err) != api.CodeOutcomeUnknown || time.Since(progressTime) > maxRestoreStall {
			return err
		}
		if notify.Sleep(ctx, restoreRetryDelay) != nil {
			return err
		}
		state, stateErr := r.target.CheckRestoreTarget(ctx)
		if stateErr != nil && !api.IsTransient(stateErr) {
			return errors.Join(err, stateErr)
		}
		if stateErr == nil && state.StagedPosition != staged {
			staged, progressTime = state.StagedPosition, time.Now()
		}
		fmt.Fprintf(r.command.ErrOrStderr(), "%v; resuming after position %d\n", err, staged)
	}
}

func (r *restoration) waitForReadiness(name string, node *client.Client) error {
	progress := newProgressLine(r.command)
	defer progress.clear()
	for {
		if status, _ := node.Status(r.command.Context()); status.Ready {
			return nil
		}
		progress.update("waiting until %s has a copy; interrupting is safe", name)
		if err := notify.Sleep(r.command.Context(), readinessPollInterval); err != nil {
			return err
		}
	}
}
