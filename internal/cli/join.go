package cli

import (
	"bufio"
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/join"
	"github.com/kolvana/realmlog/internal/node"
)

// The paths and names in deploy/systemd.
const (
	nodeDirectory   = "/var/lib/realmlog"
	workerDirectory = "/var/lib/realmlog-worker"
	workerKeyPath   = "/etc/realmlog/worker.key"
	unitPrefix      = "realmlog-site-"
)

// joinFlags are the flags of `realmlog join`.
type joinFlags struct {
	options                   join.Options
	token, directory, keyPath string
	isWorker, usesSystemd     bool
}

func newJoinCommand() *cobra.Command {
	var j joinFlags
	command := &cobra.Command{
		Use:   "join --token - [--worker [-- WORKER_FLAGS]]",
		Short: "Enroll this machine in a site, and run its node or worker",
		Long: "Enroll this machine in a site with a token of `realmlog site invite`, and run its node or worker.\n" +
			"A machine that has enrolled needs only --dir, also while its site is cut off.",
		Example: "  realmlog join --token - --systemd < token.txt\n  realmlog join --token - --systemd --worker -- --slots 4 --label gpu < token.txt",
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 && (command.ArgsLenAtDash() != 0 || !j.isWorker) {
				return newUsageError(command, "unexpected argument %q; only a --worker takes flags after --", arguments[0])
			}
			j.options.WorkerFlags = arguments
			return j.run(command)
		},
	}
	flags := command.Flags()
	flags.StringVar(&j.token, "token", "", "`token` of `realmlog site invite`, or - to read it from standard input, where other users cannot see it")
	flags.BoolVar(&j.isWorker, "worker", false, "join as a worker instead of a node")
	flags.BoolVar(&j.usesSystemd, "systemd", false, "enable and start the unit "+unitPrefix+"node or "+unitPrefix+"worker instead of running in the foreground")
	flags.StringVar(&j.directory, "dir", "", "`directory` for the machine's certificates and data (default: "+nodeDirectory+", or "+workerDirectory+")")
	flags.StringVar(&j.keyPath, "key-file", "", "`file` with a worker's private key, or - for standard input (default: in --dir, or "+workerKeyPath+" with --systemd)")
	flags.StringSliceVar(&j.options.Hosts, "host", nil, "`address` of a node for its ports, and further names for its certificate (default: the address that reaches headquarters)")
	flags.Uint16Var(&j.options.GRPCPort, "grpc-port", 7401, "`port` of a node's gRPC API")
	flags.Uint16Var(&j.options.PeerPort, "peer-port", 7402, "`port` for the realm's other nodes")
	flags.Uint16Var(&j.options.HTTPPort, "http-port", 7480, "`port` of a node's HTTP API")
	return command
}

// resolveDefaults also checks the flags, before they can use up an invitation.
func (j *joinFlags) resolveDefaults(command *cobra.Command) error {
	j.options.Role = api.MachineNode
	if j.isWorker {
		j.options.Role, j.directory = api.MachineWorker, cmp.Or(j.directory, workerDirectory)
		if j.usesSystemd {
			j.keyPath = cmp.Or(j.keyPath, workerKeyPath)
		}
	}
	j.directory = cmp.Or(j.directory, nodeDirectory)
	switch {
	case j.token == "" && !join.IsEnrolled(j.directory):
		return newUsageError(command, "--token is required, because --dir %s has no enrolled machine", j.directory)
	case j.keyPath != "" && !j.isWorker, j.keyPath == "-" && j.token != "":
		return newUsageError(command, "--key-file needs --worker, and cannot be - with --token")
	case j.isWorker && len(j.options.Hosts) > 0:
		return newUsageError(command, "--host applies only to a node")
	case j.options.GRPCPort == 0 || j.options.PeerPort == 0 || j.options.HTTPPort == 0:
		return newUsageError(command, "--grpc-port, --peer-port and --http-port must not be 0")
	}
	j.keyPath = cmp.Or(j.keyPath, filepath.Join(j.directory, join.KeyFileName))
	worker := newWorkerCommand()
	if err := worker.ParseFlags(j.options.WorkerFlags); err != nil {
		return newUsageError(command, "the worker's flags: %w", err)
	}
	if worker.Flags().Changed("name") || worker.Flags().Changed("job-cert") || worker.Flags().NArg() > 0 {
		return newUsageError(command, "an enrolled worker takes neither --name, --job-cert nor arguments")
	}
	return nil
}

func (j *joinFlags) run(command *cobra.Command) error {
	if err := j.resolveDefaults(command); err != nil {
		return err
	}
	if j.token == "-" {
		// One line ends the input, so the token can be pasted into a terminal.
		line, err := bufio.NewReader(command.InOrStdin()).ReadString('\n')
		if j.token = strings.TrimSpace(line); j.token == "" {
			return errors.Join(errors.New("--token - found no token in the first line of standard input"), err)
		}
	}
	if err := prepareMachineDirectory(j.directory); err != nil {
		return err
	}
	key, err := j.loadKey(command)
	if err != nil {
		return err
	}
	machine, err := join.Open(j.directory, key)
	if err != nil {
		return err
	}
	if err := j.checkEnrolledState(command, machine.State()); err != nil {
		return err
	}
	if j.token != "" {
		if err := machine.Enroll(command.Context(), j.token, j.options); err != nil {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "Enrolled as %s of realm %s in %s\n", machine.State().Name, machine.State().Realm, j.directory)
	}
	if len(j.options.WorkerFlags) > 0 {
		if err := machine.SetWorkerFlags(j.options.WorkerFlags); err != nil {
			return err
		}
	}
	switch {
	case j.usesSystemd:
		systemctl := exec.CommandContext(command.Context(), "systemctl", "enable", "--now", unitPrefix+string(machine.State().Role))
		systemctl.Stdout, systemctl.Stderr = command.OutOrStdout(), command.ErrOrStderr()
		return systemctl.Run()
	case j.token != "":
		return j.restartWithoutToken(machine.State().Role)
	}
	slog.SetDefault(slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil)))
	err = machine.Run(command.Context(), func(ctx context.Context) error { return serveMachine(ctx, machine) })
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// checkEnrolledState refuses flags that an enrolled machine would ignore.
func (j *joinFlags) checkEnrolledState(command *cobra.Command, state join.State) error {
	switch {
	case state.Name == "":
		return nil
	case j.isWorker && state.Role != api.MachineWorker:
		return newUsageError(command, "--worker was given, but --dir %s belongs to node %s", j.directory, state.Name)
	case len(j.options.Hosts) > 0 && (j.token == "" || state.Role != api.MachineNode) && !slices.Equal(j.options.Hosts, state.Hosts):
		return newUsageError(command, "--host differs from %q, with which %s has enrolled; to move it with its data, invite with --replace %[2]s, and repeat this command with that --token", state.Hosts, state.Name)
	}
	return nil
}

// prepareMachineDirectory refuses a directory of another user, whose symbolic links could make root overwrite any file.
func prepareMachineDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("--dir: %w", err)
	}
	info, err := os.Stat(directory)
	if err == nil && int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return fmt.Errorf("--dir %s belongs to another user; run this command as that user, or remove the directory to enroll anew", directory)
	}
	return err
}

func (j *joinFlags) loadKey(command *cobra.Command) (crypto.Signer, error) {
	if j.keyPath != "-" {
		return join.LoadKey(j.keyPath, !join.IsEnrolled(j.directory))
	}
	content, err := io.ReadAll(command.InOrStdin())
	if err != nil {
		return nil, err
	}
	keys, err := certs.ParseKeys(content)
	if err != nil {
		return nil, fmt.Errorf("--key-file -: %w", err)
	}
	return keys[0], nil
}

// restartWithoutToken replaces this process, because every user and job can read its arguments.
func (j *joinFlags) restartWithoutToken(role api.MachineRole) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	arguments := []string{os.Args[0], "join", "--dir", j.directory}
	if role == api.MachineWorker {
		arguments = append(arguments, "--worker", "--key-file", j.keyPath)
	}
	return syscall.Exec(executable, arguments, os.Environ())
}

// serveMachine runs `realmlog serve` or `realmlog worker` in this process.
func serveMachine(ctx context.Context, machine *join.Machine) error {
	root, state := newRootCommand(), machine.State()
	if state.Role == api.MachineNode {
		config, err := machine.LoadConfig()
		if err != nil {
			return err
		}
		return serveNode(ctx, config, node.Options{Release: readRelease()})
	}
	settings, err := machine.Login()
	// A job has the same user ID, and could otherwise read the key from /proc.
	err = errors.Join(err, unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0))
	for name := range new(login.Settings).MapVariables() {
		err = errors.Join(err, os.Unsetenv(name))
	}
	if err != nil {
		return err
	}
	if _, err := os.Stat(machine.LocateFile(join.KeyFileName)); err == nil {
		slog.Warn("jobs run with the worker's user ID, so they can read its key and act as the worker; --systemd keeps the key from them")
	}
	arguments := []string{"worker", "--name", state.Name, "--endpoint", strings.Join(state.ListEndpoints(), ","), "--job-cert", machine.LocateFile(join.JobCertificateFileName)}
	if !slices.ContainsFunc(state.WorkerFlags, func(flag string) bool { return strings.HasPrefix(flag, "--work-dir") }) {
		arguments = append(arguments, "--work-dir", machine.LocateFile("work"))
	}
	root.SetArgs(append(arguments, state.WorkerFlags...))
	ctx = context.WithValue(ctx, jobEndpointsKey{}, func() []string { return machine.State().ListEndpoints() })
	return root.ExecuteContext(context.WithValue(ctx, defaultLoginKey{}, settings))
}

// jobEndpointsKey is the context key of worker.Config.ListEndpoints.
type jobEndpointsKey struct{}
