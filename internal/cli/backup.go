package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/store/backup"
)

func newBackupCommand() *cobra.Command {
	var request api.BackupRequest
	var overwrites bool
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Write a backup of a running realm to FILE, or to standard output with -",
		Example: "  realmlog backup --endpoint 10.0.1.11:7401 site-01.backup\n" +
			"  realmlog backup --endpoint hq-1:7401 --realm site-01 site-01.backup",
		Args: requireArgument("FILE"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return withClient(command, request.Realm, func(_ context.Context, source *client.Client) error {
				if arguments[0] != "-" {
					return saveBackup(command, source, request, arguments[0], overwrites)
				}
				if isTerminal(command.OutOrStdout()) {
					return errors.New("a backup is binary; redirect standard output or name a file")
				}
				_, err := downloadBackup(command, source, request, command.OutOrStdout())
				return err
			})
		},
	}
	command.Flags().StringVar(&request.Realm, "realm", "", "back up only the log of this `realm`: the own log, a mirror or an archive")
	command.Flags().BoolVar(&request.Stale, "stale", false, "back up what one node has, without a majority")
	command.Flags().BoolVar(&overwrites, "overwrite", false, "replace FILE, once the new backup is complete")
	return command
}

// backupSummary describes a backup that has been checked.
type backupSummary struct {
	Realm       string       `json:"realm"`
	Position    api.Position `json:"position"`
	Time        time.Time    `json:"time"`
	MirrorCount int          `json:"mirror_count"`
	ByteCount   int64        `json:"bytes"`
	// DeletedPosition is the last position that the backup omits because retention has deleted it.
	DeletedPosition api.Position `json:"deleted_position,omitempty"`
	// Term and UncommittedCount are those of backup.Header.
	Term             uint64 `json:"term,omitempty"`
	UncommittedCount int    `json:"uncommitted_count,omitempty"`
}

func (s backupSummary) String() string {
	text := fmt.Sprintf("realm %s up to position %d (%s), %d mirrors, %d bytes", s.Realm, s.Position, s.Time.Format(time.RFC3339), s.MirrorCount, s.ByteCount)
	if s.Term > 0 {
		text += fmt.Sprintf("; term %d, %d events not known to be committed; of several salvages, restore the highest term, and within it the highest position", s.Term, s.UncommittedCount)
	}
	if s.DeletedPosition > 0 {
		text += fmt.Sprintf("; the events up to position %d are only in the archive", s.DeletedPosition)
	}
	return text
}

// saveBackup gives the file its name only once it is complete, checked and durable.
func saveBackup(command *cobra.Command, source api.Maintenance, request api.BackupRequest, path string, overwrites bool) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file; to write to a pipe or a device, pass - and redirect standard output", path)
	} else if err == nil && !overwrites {
		return fmt.Errorf("%s exists; pass --overwrite to replace it", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	summary, err := downloadBackup(command, source, request, file)
	if request.Stale && api.CodeOf(err) == api.CodeFailedPrecondition {
		return errors.Join(keepPartialSalvage(command, file, err), file.Close())
	}
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if !overwrites {
		// Unlike a hard link, this works on every file system.
		reservation, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return fmt.Errorf("%w; pass --overwrite to replace a file", err)
		}
		_ = reservation.Close() // It is empty.
	}
	if err := cmp.Or(os.Rename(file.Name(), path), new(vfs.OS).SyncDir(filepath.Dir(path))); err != nil {
		return err
	}
	return printResult(command, summary, func(output io.Writer) { fmt.Fprintf(output, "wrote %s: %s\n", path, summary) })
}

// keepPartialSalvage returns refusal. If that has followed a valid backup, it keeps file under a name of its own, and adds that.
func keepPartialSalvage(command *cobra.Command, file *os.File, refusal error) error {
	summary, err := checkBackupFile(command, file.Name())
	if err != nil {
		return refusal
	}
	path := file.Name() + ".backup"
	if err := cmp.Or(file.Sync(), os.Rename(file.Name(), path), new(vfs.OS).SyncDir(filepath.Dir(path))); err != nil {
		return errors.Join(refusal, err)
	}
	return fmt.Errorf("%w. If none has more, restore %s, which has the rest: %s", refusal, path, summary)
}

// downloadBackup writes a backup to output and checks it on the way.
func downloadBackup(command *cobra.Command, source api.Maintenance, request api.BackupRequest, output io.Writer) (summary backupSummary, err error) {
	err = streamBackup(command.Context(), source, request, func(input io.Reader) (err error) {
		summary, err = checkBackup(command, "received", io.TeeReader(input, output))
		return err
	})
	return summary, err
}

// streamBackup calls consume with a reader of a backup, which returns the error of source if it fails.
func streamBackup(ctx context.Context, source api.Maintenance, request api.BackupRequest, consume func(io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(source.Backup(ctx, request, writer)) }()
	return consume(reader)
}

func checkBackupFile(command *cobra.Command, path string) (backupSummary, error) {
	file, err := os.Open(path)
	if err != nil {
		return backupSummary{}, err
	}
	defer file.Close()
	summary, err := checkBackup(command, "checked", file)
	if err != nil {
		return summary, fmt.Errorf("%s: %w", path, err)
	}
	return summary, nil
}

func checkBackup(command *cobra.Command, progressVerb string, input io.Reader) (backupSummary, error) {
	reader := newProgressReader(command, progressVerb, input)
	defer reader.progress.clear()
	header, err := backup.Check(reader)
	if err == nil && header.After > 0 {
		err = fmt.Errorf("%w: it omits the events up to position %d", backup.ErrInvalid, header.After)
	}
	if err != nil {
		return backupSummary{}, err
	}
	manifest := header.Manifest
	position, commitTime := header.End()
	return backupSummary{
		DeletedPosition: manifest.Floors()[0].Position,
		Realm:           manifest.Realm, Position: position, Time: commitTime,
		MirrorCount: manifest.MirrorCount(), ByteCount: reader.byteCount, Term: header.Term, UncommittedCount: len(header.Uncommitted),
	}, nil
}

// progressReader shows how many bytes have been read.
type progressReader struct {
	input     io.Reader
	progress  *progressLine
	verb      string
	byteCount int64
}

func newProgressReader(command *cobra.Command, verb string, input io.Reader) *progressReader {
	return &progressReader{input: input, progress: newProgressLine(command), verb: verb}
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.input.Read(buffer)
	r.byteCount += int64(byteCount)
	r.progress.update("%s %d MiB", r.verb, r.byteCount>>20)
	return byteCount, err
}
