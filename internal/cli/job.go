package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/orchestrator/jobcode"
	"github.com/kolvana/realmlog/internal/orchestrator/jobfile"
)

const maxJobFileBytes = 8 << 20

var jobListing = listing[api.JobInfo]{
	plural:  "jobs",
	columns: []any{"NAME", "PUBLISHED BY", "VERSION", "PARTITION", "SCHEDULE", "UPDATED", "CODE VERSION", "CANARY"},
	formatRow: func(job api.JobInfo) []any {
		cron := ""
		if job.Schedule != nil {
			cron = job.Schedule.Cron
		}
		return []any{job.Name, job.Realm, job.Version, job.Partition, cron, formatTime(job.UpdatedAt), job.CodeVersion, formatCanary(job)}
	},
	fetchPage: func(ctx context.Context, builds api.Builds, request api.BuildListRequest) ([]api.JobInfo, string, error) {
		list, err := builds.ListJobs(ctx, request)
		return list.Jobs, list.Next, err
	},
}

func newJobCommand() *cobra.Command {
	show := &cobra.Command{
		Use:   "show [REALM/]NAME",
		Short: "Show a job's definition",
		Args:  requireArgument("NAME"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return callAndPrint(command, extractRealm(arguments[0]), (*client.Client).GetJob, api.JobRequest{Name: arguments[0]}, writeFields)
		},
	}
	rebuild := &cobra.Command{
		Use:     "rebuild [REALM/]NAME",
		Short:   "Rebuild a job's partitions that have another code version, and their consumers, in all realms",
		Example: "  realmlog partition list --realm '*' --job forecast --state stale\n  realmlog job rebuild forecast",
		Args:    requireArgument("NAME"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return callAndPrint(command, extractRealm(arguments[0]), (*client.Client).RebuildJob, api.JobRequest{Name: arguments[0]}, writeFields)
		},
	}
	return newGroupCommand("job", "Define the jobs that build partitions", newJobApplyCommand(), jobListing.newCommand(), show, rebuild, newJobRollbackCommand(), newJobDeleteCommand())
}

func newJobApplyCommand() *cobra.Command {
	var request api.ApplyJobsRequest
	var paths []string
	command := &cobra.Command{
		Use:     "apply FILE... | DIRECTORY",
		Short:   "Create or replace the jobs in YAML files, or in a directory with their code, atomically; - is standard input",
		Example: "  realmlog job apply jobs.yaml\n  realmlog job apply forecast/    # has jobs.yaml and the code\n  realmlog job apply forecast/ --canary site-01,site-02",
		RunE: func(command *cobra.Command, arguments []string) error {
			if paths = append(paths, arguments...); len(paths) == 0 {
				return newUsageError(command, "expected a job FILE")
			}
			if command.Flags().Changed("canary") && len(request.CanaryRealms) == 0 {
				return newUsageError(command, "--canary is empty")
			}
			for _, path := range paths {
				path, code, err := readJobDirectory(path)
				if err != nil {
					return err
				}
				if code != nil && len(paths) > 1 {
					return newUsageError(command, "a DIRECTORY must be the only argument")
				}
				request.Code = code
				content, err := readInput(command, path, maxJobFileBytes)
				if err != nil {
					return err
				}
				jobs, err := jobfile.Parse(path, content)
				if err != nil {
					return err
				}
				request.Jobs = append(request.Jobs, jobs...)
			}
			return callAndPrint(command, "", (*client.Client).ApplyJobs, request, func(output io.Writer, list api.JobList) {
				jobListing.writeTable(output, list.Jobs)
			})
		},
	}
	command.Flags().StringArrayVarP(&paths, "file", "f", nil, "job `file`, the same as an argument")
	command.Flags().StringSliceVar(&request.CanaryRealms, "canary", nil, "give the jobs only to the realms that match these `patterns`; the others keep their definitions")
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "check the jobs and store nothing")
	return command
}

// readJobDirectory returns the job file in the directory path, and the archive of its other files if it has any. For a file it returns path.
func readJobDirectory(path string) (jobFilePath string, code []byte, _ error) {
	if !isDirectory(path) {
		return path, nil, nil
	}
	names, _ := fs.Glob(os.DirFS(path), "jobs.y*ml") // Only a malformed pattern is an error.
	if len(names) != 1 {
		return "", nil, fmt.Errorf("directory %q must have one file jobs.yaml or jobs.yml", path)
	}
	tree, err := jobcode.ReadDirectory(path, names[0])
	if err == nil && !tree.IsEmpty() {
		code, err = tree.Encode()
	}
	if err != nil {
		return "", nil, fmt.Errorf("directory %q: %w", path, err)
	}
	return filepath.Join(path, names[0]), code, nil
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

func newJobDeleteCommand() *cobra.Command {
	var dryRun bool
	command := &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a job's definition; its partitions and runs stay",
		Args:  requireArgument("NAME"),
		RunE: func(command *cobra.Command, arguments []string) error {
			method := (*client.Client).GetJob
			if !dryRun {
				if err := requireConfirmation(command, "delete job "+arguments[0]); err != nil {
					return err
				}
				method = (*client.Client).DeleteJob
			}
			return callAndPrint(command, extractRealm(arguments[0]), method, api.JobRequest{Name: arguments[0]}, writeFields)
		},
	}
	command.Flags().BoolVar(&dryRun, "dry-run", false, "show the job and delete nothing")
	addConfirmationFlag(command)
	return command
}

// formatCanary describes job if it is a canary, and otherwise its canary.
func formatCanary(job api.JobInfo) string {
	if job.Canary != nil {
		job.CodeVersion, job.CanaryRealms = job.Canary.CodeVersion, job.Canary.Realms
	}
	if len(job.CanaryRealms) == 0 {
		return ""
	}
	return job.CodeVersion + " at " + strings.Join(job.CanaryRealms, ",")
}

func newJobRollbackCommand() *cobra.Command {
	var request api.RollBackJobRequest
	command := &cobra.Command{
		Use:   "rollback NAME",
		Short: "End a job's canary, or else restore its previous definition in all realms",
		Args:  requireArgument("NAME"),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Name, request.ID = arguments[0], cmp.Or(request.ID, api.NewID())
			return suggestRetryWithID(callAndPrint(command, extractRealm(request.Name), (*client.Client).RollBackJob, request, writeFields), request.ID)
		},
	}
	command.Flags().StringVar(&request.ID, "id", "", "ID that makes the command repeatable (default: a new UUIDv7)")
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "show the definition that would be restored, and change nothing")
	return command
}
