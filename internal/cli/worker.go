package cli

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/orchestrator/worker"
)

// maxWorkerCores bounds the threads of a worker process, which only waits for its jobs and the store.
const maxWorkerCores = 2

var workerListing = listing[api.Worker]{
	plural:  "workers",
	filters: []string{"state"},
	columns: []any{"NAME", "REALM", "STATE", "RUNS", "SLOTS", "LABELS", "REGISTERED", "QUARANTINE"},
	formatRow: func(item api.Worker) []any {
		var runCount any = ""
		if item.LiveRunCount != nil {
			runCount = *item.LiveRunCount
		}
		return []any{item.Name, item.Realm, formatState(item.State, item.PendingDelivery), runCount, item.Slots, strings.Join(item.Labels, ","), formatTime(item.RegisteredAt), item.QuarantineReason}
	},
	fetchPage: func(ctx context.Context, builds api.Builds, request api.BuildListRequest) ([]api.Worker, string, error) {
		list, err := builds.ListWorkers(ctx, request)
		return list.Workers, list.Next, err
	},
}

func newWorkerCommand() *cobra.Command {
	var config worker.Config
	command := &cobra.Command{
		Use:     "worker",
		Short:   "Run a realm's jobs on this machine",
		Example: "  realmlog worker --endpoint 10.0.1.11:7401,10.0.1.12:7401 --name board-07 --slots 4 --label gpu",
		Args:    rejectArguments,
		RunE:    func(command *cobra.Command, _ []string) error { return runWorker(command, config) },
	}
	flags := command.Flags()
	flags.StringVar(&config.Name, "name", "", "name that is unique in the realm (default: the host name, with a suffix if another worker has it too)")
	flags.IntVar(&config.Slots, "slots", runtime.NumCPU(), "count of jobs to run at once")
	flags.StringSliceVar(&config.Labels, "label", nil, "label that a job can require; repeatable")
	flags.StringSlice("pass-env", nil, "`name` of a secret environment variable, for the jobs that list it in their secrets; repeatable")
	flags.StringSliceVar(&config.InheritedVariables, "inherit-env", nil, "`name` of an environment variable without a secret, for every job; repeatable")
	flags.StringVar(&config.WorkDirectory, "work-dir", "", "`directory` for the files of live runs (default: the temporary directory)")
	flags.StringVar(&config.OutputDirectory, "output-dir", "", "`directory` with the outputs above 16 MiB from before format version 3 (default: outputs in --work-dir, else in ~/.local/state/realmlog)")
	flags.StringVar(&config.HTTPEndpoint, "http-endpoint", "", "`URL` at which jobs reach the HTTP API (default: that of a serving node)")
	flags.String("job-cert", os.Getenv("REALMLOG_JOB_CERT"), "client certificate `file` with which jobs reach the store; its key has the extension .key ($REALMLOG_JOB_CERT)")
	command.AddCommand(workerListing.newCommand(),
		newWorkerDrainCommand("drain", "Give a worker no new runs; its live runs continue", false),
		newWorkerDrainCommand("resume", "Give a drained or quarantined worker runs again", true))
	return command
}

// roleChangeTimeout bounds the wait for nodes that may be restarting in another role.
const roleChangeTimeout = 30 * time.Second

func runWorker(command *cobra.Command, config worker.Config) error {
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxWorkerCores))
	endpoints, err := resolveEndpoints(command, "")
	if err != nil {
		return err
	}
	for {
		var first api.Status
		config.OnStart = func(status api.Status) { first = status }
		err := runWorkerOnce(command, config, endpoints)
		if isMixedRealmsError(err) {
			slog.Warn("waiting for the nodes to agree on their realm", "timeout", roleChangeTimeout, "cause", err)
		} else if first.Realm == "" {
			return err
		}
		if err == nil || !hasChangedRole(command, endpoints, &first, err) {
			return err
		}
		slog.Warn("restarting the worker after a promotion", "cause", err)
	}
}

// hasChangedRole reports whether a promotion since the status first, or a node that had yet to learn of one, has caused failure.
func hasChangedRole(command *cobra.Command, endpoints []string, first *api.Status, failure error) bool {
	if code := api.CodeOf(failure); code != api.CodeInvalidArgument && code != api.CodeFailedPrecondition && code != api.CodeUnknownRealm {
		return false
	}
	ctx, cancel := context.WithTimeout(command.Context(), roleChangeTimeout)
	defer cancel()
	for {
		status, err := callWithNewClient(ctx, command, endpoints, func(store *client.Client) (api.Status, error) {
			return api.ReadStatus(ctx, store, api.StatusRequest{Brief: true})
		})
		if err == nil && status.Leader != "" && status.Position > 0 {
			return isMixedRealmsError(failure) || status.Realm != first.Realm || len(status.Ancestors) > len(first.Ancestors)
		}
		if err != nil && !isRestartError(err) || notify.Sleep(ctx, restartPollInterval) != nil {
			return false
		}
	}
}

func runWorkerOnce(command *cobra.Command, config worker.Config, endpoints []string) error {
	// The worker may start before the nodes, so it does not require a connection yet.
	store, err := newClient(command, client.Config{Endpoints: endpoints})
	if err != nil {
		return err
	}
	defer store.Close()
	store.TrustBareVersions() // A worker stops once its realm has another history.
	config.Store, config.Endpoint = store, strings.Join(endpoints, ",")
	config.ListEndpoints, _ = command.Context().Value(jobEndpointsKey{}).(func() []string)
	config.Builds, config.Chunks = store, store
	if readLogin(command).CA != "" {
		config.HTTPScheme = "https"
	}
	config.StateDirectory = selectStateDirectory(config.WorkDirectory)
	if config.OutputDirectory == "" && config.StateDirectory != "" {
		config.OutputDirectory = filepath.Join(config.StateDirectory, "outputs")
	}
	if err := configureJobEnvironment(command, &config); err != nil {
		return err
	}
	return worker.Run(command.Context(), config)
}

// selectStateDirectory never selects the temporary directory, because outputs are permanent.
func selectStateDirectory(workDirectory string) string {
	home, err := os.UserHomeDir()
	if workDirectory == "" && err != nil {
		return ""
	}
	return cmp.Or(workDirectory, filepath.Join(home, ".local", "state", "realmlog"))
}

func newWorkerDrainCommand(verb, summary string, resumes bool) *cobra.Command {
	return &cobra.Command{
		Use:   verb + " [REALM/]NAME",
		Short: summary,
		Args:  requireArgument("NAME"),
		RunE: func(command *cobra.Command, arguments []string) error {
			request := api.DrainWorkerRequest{Name: arguments[0], Resume: resumes}
			realm := cmp.Or(extractRealm(request.Name), fleet.ExtractRealmName(request.Name))
			return callAndPrint(command, realm, (*client.Client).DrainWorker, request, writeFields)
		},
	}
}
