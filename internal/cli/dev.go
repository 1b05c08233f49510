package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

const (
	devShutdownGracePeriod = 3 * time.Second
	// devSlowStartDelay is how long dev waits for readiness before it says what may be wrong.
	devSlowStartDelay = time.Minute
)

// devFlags are the flags of `realmlog dev`.
type devFlags struct {
	options              fleet.Options
	controlAddress       string
	mirrors, directLinks []string
	runsDemo             bool
}

func newDevCommand() *cobra.Command {
	var dev devFlags
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local fleet of headquarters and sites, with links that can be cut",
		Args:  rejectArguments,
		RunE:  func(command *cobra.Command, _ []string) error { return dev.run(command) },
	}
	command.PersistentFlags().StringVar(&dev.controlAddress, "control", cmp.Or(os.Getenv("REALMLOG_CONTROL"), fleet.DefaultControlAddress), "loopback address of the control API ($REALMLOG_CONTROL)")
	flags, options := command.Flags(), &dev.options
	flags.IntVar(&options.Sites, "sites", 2, "count of sites")
	flags.IntVar(&options.Nodes, "nodes", 5, "nodes per site")
	flags.IntVar(&options.HQNodes, "hq-nodes", 5, "nodes of headquarters")
	flags.IntVar(&options.HQStorageNodes, "hq-storage-nodes", 0, "further nodes of headquarters that hold mirrors and do not vote")
	flags.BoolVar(&options.HasStandby, "standby", false, "add the realm standby, sized as headquarters, which mirrors every realm and can be promoted")
	flags.IntVar(&options.SpareNodes, "spare-nodes", 0, "further nodes per realm that are configured but not started, for membership changes")
	flags.IntVar(&options.Workers, "workers", 2, "workers per realm")
	flags.IntVar(&options.WorkerSlots, "worker-slots", fleet.DefaultWorkerSlots, "concurrent runs per worker")
	flags.BoolVar(&dev.runsDemo, "demo", false, "add sensor traffic and the greenhouse jobs")
	flags.StringVar(&options.Directory, "data-dir", "", "directory of the fleet; an existing one resumes (default: a temporary directory, deleted on exit)")
	flags.BoolVar(&options.TLS, "tls", false, "use TLS and authentication on every connection (default: as in the resumed fleet)")
	flags.BoolVar(&options.MQTT, "mqtt", false, "give each node an MQTT listener")
	flags.BoolVar(&options.Kafka, "kafka", false, "give each node a Kafka listener")
	flags.BoolVar(&options.ProxyPeers, "proxy-peers", false, "give each node and worker its own proxies, so that it can be isolated")
	flags.DurationVar(&options.HeartbeatInterval, "heartbeat-interval", 5*time.Second, "interval of run heartbeats")
	flags.DurationVar(&options.LeaseTimeout, "lease-timeout", 30*time.Second, "silence after which a run fails")
	flags.StringSliceVar(&options.PriorityPrefixes, "priority-prefixes", nil, "stream `PREFIXES` of the sites that headquarters receives ahead of a backlog, as in {realm}/alarm/ (default: none, or as in the resumed fleet)")
	flags.StringSliceVar(&options.HQExports, "hq-exports", nil, "stream `PREFIXES` of headquarters that sites receive; {realm} is the site (default: hq/, or as in the resumed fleet)")
	flags.StringVar(&options.ArchiveURL, "archive", "", "`URL` of the archive of headquarters: s3://BUCKET/PREFIX or file:///DIRECTORY (default: as in the resumed fleet)")
	flags.Int64Var(&options.RetentionBytes, "retention-bytes", 0, "each node's budget for events and their indexes, from 33554432 on (default: nothing is deleted)")
	flags.StringSliceVar(&dev.mirrors, "mirror", nil, "`SITE:ORIGIN` pairs: SITE mirrors the site ORIGIN through headquarters")
	flags.StringSliceVar(&dev.directLinks, "direct-link", nil, "`FROM:TO[:ORIGIN...]` entries: site FROM dials site TO, and mirrors each ORIGIN through it")
	command.AddCommand(
		dev.newLinkStateCommand("cut", "Cut all links of a realm, or one direct link FROM:TO", linkproxy.StateCut),
		dev.newLinkStateCommand("heal", "Restore all links of a realm, or one direct link FROM:TO", linkproxy.StateUp),
	)
	return command
}

func (d *devFlags) newLinkStateCommand(name, summary string, state linkproxy.State) *cobra.Command {
	return &cobra.Command{
		Use:   name + " REALM",
		Short: summary,
		Args:  requireArgument("REALM"),
		RunE: func(command *cobra.Command, arguments []string) error {
			linkNames, err := fleet.NewControlClient(d.controlAddress).SetLinkStates(command.Context(), arguments[0], state)
			if err != nil {
				return err
			}
			return printResult(command, map[string]any{"links": linkNames, "state": state}, func(output io.Writer) {
				for _, linkName := range linkNames {
					fmt.Fprintf(output, "link %s is %s\n", linkName, state)
				}
			})
		},
	}
}

// resolveOptions completes d.options. A size flag that was not given takes its value from a resumed fleet.
func (d *devFlags) resolveOptions(command *cobra.Command) (err error) {
	options := &d.options
	if options.WorkerSlots < 1 || options.HeartbeatInterval <= 0 || options.LeaseTimeout <= 0 {
		return fmt.Errorf("--worker-slots %d, --heartbeat-interval %v and --lease-timeout %v must be positive", options.WorkerSlots, options.HeartbeatInterval, options.LeaseTimeout)
	}
	if options.Executable, err = os.Executable(); err != nil {
		return err
	}
	saved, isResuming, err := fleet.ReadShape(options.Directory)
	if err != nil {
		return err
	}
	adoptSaved := func(flagName string, value *int, savedValue int) {
		if isResuming && !command.Flags().Changed(flagName) {
			*value = savedValue
		}
	}
	if !command.Flags().Changed("tls") {
		options.TLS = fleet.HasCertificates(options.Directory)
	}
	if !command.Flags().Changed("standby") {
		options.HasStandby = saved.HasStandby
	}
	adoptSaved("sites", &options.Sites, saved.Sites)
	adoptSaved("nodes", &options.Nodes, saved.Nodes)
	adoptSaved("hq-nodes", &options.HQNodes, saved.HQNodes)
	adoptSaved("hq-storage-nodes", &options.HQStorageNodes, saved.HQStorageNodes)
	adoptSaved("workers", &options.Workers, saved.Workers)
	if d.runsDemo && options.Sites == 0 {
		return errors.New("--demo needs at least one site, but --sites is 0")
	}
	return d.parseTopology()
}

func (d *devFlags) parseTopology() error {
	d.options.Mirrors = map[string][]string{}
	for _, entry := range d.mirrors {
		site, origin, found := strings.Cut(entry, ":")
		if !found {
			return fmt.Errorf("--mirror %q must have the form SITE:ORIGIN, such as site-01:site-02", entry)
		}
		d.options.Mirrors[site] = append(d.options.Mirrors[site], origin)
	}
	for _, entry := range d.directLinks {
		realms := strings.Split(entry, ":")
		if len(realms) < 2 {
			return fmt.Errorf("--direct-link %q must have the form FROM:TO, such as site-01:site-02", entry)
		}
		d.options.DirectLinks = append(d.options.DirectLinks, fleet.DirectLink{From: realms[0], To: realms[1], Mirrors: realms[2:]})
	}
	return nil
}

func (d *devFlags) run(command *cobra.Command) error {
	listener, err := fleet.ListenControl(d.controlAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	isTemporary := d.options.Directory == ""
	if isTemporary {
		if d.options.Directory, err = os.MkdirTemp("", "realmlog-dev-"); err != nil {
			return err
		}
		defer os.RemoveAll(d.options.Directory)
	}
	if err := d.resolveOptions(command); err != nil {
		return err
	}
	d.options.SharesMemory = true
	d.options.Enrollment = newDevEnrollment()
	local, err := fleet.New(d.options)
	if err != nil {
		return err
	}
	defer local.Close(devShutdownGracePeriod)
	err = d.serveFleet(command, local, listener, isTemporary)
	if command.Context().Err() != nil {
		return nil
	}
	return err
}

// serveFleet starts local and serves its control API until the command's context ends.
func (d *devFlags) serveFleet(command *cobra.Command, local *fleet.Fleet, listener net.Listener, isTemporary bool) error {
	ctx, cancel := context.WithCancelCause(command.Context())
	defer cancel(nil)
	server := &http.Server{Handler: fleet.NewControlHandler(local), ReadHeaderTimeout: 10 * time.Second}
	defer server.Close()
	go func() { cancel(server.Serve(listener)) }()

	fmt.Fprintf(command.ErrOrStderr(), "Starting %d realms in %s\n", len(local.Realms()), local.Directory())
	slowStartNotice := time.AfterFunc(devSlowStartDelay, func() {
		fmt.Fprintf(command.ErrOrStderr(), "The fleet is not ready yet; see %s/logs. A realm whose data was deleted needs `realmlog restore` or `realmlog init`.\n", local.Directory())
	})
	start := time.Now()
	err := local.Start(ctx)
	slowStartNotice.Stop()
	if err != nil {
		return err
	}
	if err := delegateToLocalFleet(ctx, local); err != nil {
		return err
	}
	err = printResult(command, local.Describe(), func(output io.Writer) {
		fmt.Fprintf(output, "Ready in %.1f s. Ctrl-C stops the fleet.\n", time.Since(start).Seconds())
		if isTemporary {
			fmt.Fprintln(output, "Its data is then deleted; pass --data-dir to keep it.")
		}
		writeFleetSummary(output, local, listener.Addr().String())
		if d.runsDemo {
			writeDemoSummary(output, local)
		}
	})
	if err == nil && d.runsDemo {
		err = runDemo(ctx, local)
	}
	if err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, context.Cause(ctx))
}

func writeFleetSummary(output io.Writer, local *fleet.Fleet, controlAddress string) {
	const maxListedRealms = 6
	realms := local.Realms()
	fmt.Fprintln(output)
	for index, realm := range realms[:min(len(realms), maxListedRealms)] {
		first := realm.Nodes[0]
		header := []any{"REALM", "NODES", "WORKERS", "CONSOLE AND HTTP API", "GRPC"}
		row := []any{realm.Name, len(realm.Nodes), len(realm.Workers), first.URL(""), first.GRPCAddress}
		if first.MQTTAddress != "" {
			header = append(header, "MQTT")
			row = append(row, first.MQTTAddress)
		}
		if first.KafkaAddress != "" {
			header = append(header, "KAFKA")
			row = append(row, first.KafkaAddress)
		}
		if index == 0 {
			writeRow(output, header...)
		}
		writeRow(output, row...)
	}
	if len(realms) > maxListedRealms {
		fmt.Fprintf(output, "and %d more realms\n", len(realms)-maxListedRealms)
	}
	if directory := local.Certificates(); directory != "" {
		admin := directory.AdminLogin()
		fmt.Fprintf(output, "\nCA: %s\nToken: %s\nConsole login: %s, with the password in %s\n", admin.CA, admin.TokenFile, fleet.AdminUser, directory.PasswordPath())
	}
	fmt.Fprintf(output, "\nControl API: http://%s/v1/fleet\nLogs: %s/logs\n\nIn another terminal:\n", controlAddress, local.Directory())
	if controlAddress != fleet.DefaultControlAddress {
		fmt.Fprintf(output, "  export REALMLOG_CONTROL=%s\n", controlAddress)
	}
	fmt.Fprintln(output, "  realmlog status\n  realmlog replay --follow")
	if local.Certificates() != "" {
		fmt.Fprintln(output, `  realmlog join --token "$(realmlog site invite site-new)" --dir node-1 --host 127.0.1.1`)
	}
	if links := local.Describe().Links; len(links) > 0 {
		fmt.Fprintf(output, "  realmlog dev cut %[1]s\n  realmlog dev heal %[1]s\n", links[0].From)
	}
}
