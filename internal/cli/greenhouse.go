package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/examples/greenhouse"
)

const maxSimulatedDays = 366

func newGreenhouseCommand() *cobra.Command {
	return newGroupCommand("greenhouse", "The example pipeline of the demo and the tutorial",
		&cobra.Command{
			Use:   "jobs",
			Short: "Print the job file",
			Args:  rejectArguments,
			RunE: func(command *cobra.Command, _ []string) error {
				_, err := io.WriteString(command.OutOrStdout(), greenhouse.JobFile)
				return err
			},
		},
		newSimulateCommand(),
		newGreenhouseJobCommand("rollup", "summarize an hour of readings", greenhouse.BuildRollup),
		newGreenhouseJobCommand("conditions", "summarize 10 seconds of readings", greenhouse.BuildConditions),
		newGreenhouseJobCommand("forecast", "forecast a day's yield from its 24 rollups", greenhouse.BuildForecast),
		newGreenhouseJobCommand("report", "compare the forecasts of all sites", greenhouse.BuildReport),
	)
}

func newGreenhouseJobCommand[Output any](name, summary string, job greenhouse.Job[Output]) *cobra.Command {
	return &cobra.Command{
		Use:   name,
		Short: "Job: " + summary,
		Args:  rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			if os.Getenv("REALMLOG_PARTITION") == "" {
				return fmt.Errorf("REALMLOG_PARTITION is not set: a worker runs the job %s; request it with `realmlog want create`", name)
			}
			return withClient(command, "", func(ctx context.Context, store *client.Client) error { return job.Execute(ctx, store) })
		},
	}
}

func newSimulateCommand() *cobra.Command {
	var firstDay string
	var dayCount int
	command := &cobra.Command{
		Use:     "simulate SITE",
		Short:   "Append simulated sensor readings for past days",
		Example: "  realmlog greenhouse simulate site-01 --from 2025-06-02 --days 7",
		Args:    requireArgument("SITE"),
		RunE: func(command *cobra.Command, arguments []string) error {
			site := arguments[0]
			period, err := parsePastDays(firstDay, dayCount)
			if err != nil {
				return err
			}
			return withClient(command, site, func(ctx context.Context, store *client.Client) error {
				readingCount, err := greenhouse.SimulateSensors(ctx, store, site, period, greenhouse.HistoryInterval)
				if err != nil {
					return err
				}
				return printResult(command, map[string]any{"reading_count": readingCount}, func(output io.Writer) {
					fmt.Fprintf(output, "appended %d readings to %s/sensor/\n", readingCount, site)
				})
			})
		},
	}
	command.Flags().StringVar(&firstDay, "from", formatPreviousDay(), "first `day`, in UTC")
	command.Flags().IntVar(&dayCount, "days", 1, "count of days")
	return command
}

func formatPreviousDay() string { return time.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly) }

func parsePastDays(firstDay string, dayCount int) (greenhouse.Period, error) {
	from, err := time.Parse(time.DateOnly, firstDay)
	period := greenhouse.Period{From: from, Until: from.AddDate(0, 0, dayCount)}
	switch {
	case err != nil:
		return period, fmt.Errorf("--from %q must be a day such as 2025-06-02", firstDay)
	case dayCount < 1 || dayCount > maxSimulatedDays:
		return period, fmt.Errorf("--days %d must be between 1 and %d", dayCount, maxSimulatedDays)
	case period.Until.After(time.Now()):
		return period, fmt.Errorf("--from %s with --days %d includes a day that has not ended", firstDay, dayCount)
	}
	return period, nil
}
