package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/orchestrator/jobfile"
)

const maxJobFileBytes = 8 << 20

var jobListing = listing[api.JobInfo]{
	plural:  "jobs",
	columns: []any{"NAME", "PUBLISHED BY", "VERSION", "PARTITION", "SCHEDULE", "UPDATED"},
	formatRow: func(job api.JobInfo) []any {
		cron := ""
		if job.Schedule != nil {
			cron = job.Schedule.Cron
		}
		return []any{job.Name, job.Realm, job.Version, job.Partition, cron, formatTime(job.UpdatedAt)}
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
	return newGroupCommand("job", "Define the jobs that build partitions", newJobApplyCommand(), jobListing.newCommand(), show, newJobDeleteCommand())
}

func newJobApplyCommand() *cobra.Command {
	var request api.ApplyJobsRequest
	var paths []string
	command := &cobra.Command{
		Use:     "apply FILE...",
		Short:   "Create or replace the jobs in YAML files, atomically; - is standard input",
		Example: "  realmlog job apply jobs.yaml",
		RunE: func(command *cobra.Command, arguments []string) error {
			if paths = append(paths, arguments...); len(paths) == 0 {
				return newUsageError(command, "expected a job FILE")
			}
			for _, path := range paths {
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
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "check the jobs and store nothing")
	return command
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
