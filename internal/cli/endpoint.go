package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/fleet"
)

const fleetRequestTimeout = 5 * time.Second

// addClientFlags defines the flags that every client command inherits from the root command.
func addClientFlags(flags *pflag.FlagSet) {
	flags.String("endpoint", "", "comma-separated gRPC or HTTP addresses of one realm's nodes (default: $REALMLOG_ENDPOINT, else the local fleet)")
	flags.String("via", "", "`realm` to connect to, in the local fleet or among the endpoints of two data centres (default: the realm that the command names, else hq)")
	flags.Bool("no-discovery", os.Getenv("REALMLOG_NO_DISCOVERY") == "1", "use only the given endpoints, not the realm's other nodes (or REALMLOG_NO_DISCOVERY=1)")
	addCredentialFlags(flags)
}

// rejectClientFlags hides and refuses the flags of addClientFlags in command and its
// subcommands, which would otherwise ignore them: `serve --cert` must not seem to enable TLS.
func rejectClientFlags(command *cobra.Command) *cobra.Command {
	var clientFlags pflag.FlagSet
	addClientFlags(&clientFlags)
	clientFlags.VisitAll(func(flag *pflag.Flag) { flag.Hidden = true })
	command.PersistentFlags().AddFlagSet(&clientFlags)
	command.PersistentPreRunE = func(command *cobra.Command, _ []string) (err error) {
		clientFlags.VisitAll(func(flag *pflag.Flag) {
			if flag.Changed {
				err = newUsageError(command, "--%s applies only to commands that connect to a realm as a client", flag.Name)
			}
		})
		return err
	}
	return command
}

// readEndpoints returns the addresses in --endpoint or REALMLOG_ENDPOINT, if any.
func readEndpoints(command *cobra.Command) []string {
	list, _ := command.Flags().GetString("endpoint")
	return strings.FieldsFunc(cmp.Or(list, os.Getenv("REALMLOG_ENDPOINT")), func(c rune) bool { return c == ',' || c == ' ' })
}

// isRealmSelected reports whether the user has said which realm to connect to.
func isRealmSelected(command *cobra.Command) bool {
	return len(readEndpoints(command)) > 0 || command.Flags().Changed("endpoint") || command.Flags().Changed("via")
}

// resolveEndpoints returns readEndpoints or else nodes of the local fleet: those
// of --via, of realm if the fleet has it, or of headquarters, which mirrors every other realm.
func resolveEndpoints(command *cobra.Command, realm string) ([]string, error) {
	via, _ := command.Flags().GetString("via")
	switch endpoints := readEndpoints(command); {
	case len(endpoints) > 0 && via != "":
		return nil, errors.New("this command cannot combine --via with --endpoint or REALMLOG_ENDPOINT")
	case len(endpoints) > 0:
		return endpoints, nil
	case command.Flags().Changed("endpoint"):
		return nil, errors.New("--endpoint is empty")
	}
	endpointsByRealm, err := fetchFleetEndpoints(command)
	if err != nil {
		return nil, err
	}
	if endpointsByRealm[realm] == nil {
		realm = fleet.HQ
	}
	if realm = cmp.Or(via, realm); endpointsByRealm[realm] == nil {
		return nil, fmt.Errorf("the local fleet has no realm %q, only %s", realm, strings.Join(slices.Sorted(maps.Keys(endpointsByRealm)), ", "))
	}
	return endpointsByRealm[realm], nil
}

// fetchFleetEndpoints also makes the fleet's admin the default login of command.
func fetchFleetEndpoints(command *cobra.Command) (map[string][]string, error) {
	ctx, cancel := context.WithTimeout(command.Context(), fleetRequestTimeout)
	defer cancel()
	controlAddress := cmp.Or(os.Getenv("REALMLOG_CONTROL"), fleet.DefaultControlAddress)
	description, err := fleet.NewControlClient(controlAddress).DescribeFleet(ctx)
	if err != nil {
		return nil, fmt.Errorf("no --endpoint was given: %w", err)
	}
	if err := description.Certificates.CheckOwner(); err != nil {
		return nil, err
	}
	setDefaultLogin(command, description.Certificates.AdminLogin())
	endpointsByRealm := map[string][]string{}
	for _, realm := range description.Realms {
		for _, node := range realm.Nodes {
			endpointsByRealm[realm.Name] = append(endpointsByRealm[realm.Name], node.GRPCAddress)
		}
	}
	// The name of the standby keeps its nodes, so that a repeated promotion does not switch back.
	if slices.ContainsFunc(description.Realms, func(realm fleet.RealmDescription) bool { return realm.ServedRealm == fleet.HQ }) {
		endpointsByRealm[fleet.HQ] = endpointsByRealm[fleet.Standby]
	}
	return endpointsByRealm, nil
}

// newClient completes config from the flags of command. Every command creates its clients here.
func newClient(command *cobra.Command, config client.Config) (*client.Client, error) {
	return newClientWithLogin(command, config, readLogin(command))
}

func newClientWithLogin(command *cobra.Command, config client.Config, settings login.Settings) (*client.Client, error) {
	credentials, err := login.Load(settings)
	if err != nil {
		return nil, err
	}
	noDiscovery, _ := command.Flags().GetBool("no-discovery")
	config.DisableDiscovery = config.DisableDiscovery || noDiscovery
	return credentials.NewClient(config)
}

// resolveClientConfig is resolveEndpoints, except that --via selects among the given endpoints, so that the client follows a promotion.
func resolveClientConfig(command *cobra.Command, realm string) (config client.Config, err error) {
	via, _ := command.Flags().GetString("via")
	if endpoints := readEndpoints(command); len(endpoints) > 0 {
		return client.Config{Endpoints: endpoints, Realm: via}, nil
	}
	config.Endpoints, err = resolveEndpoints(command, realm)
	return config, err
}

// connectClient returns a client that has reached a node of resolveClientConfig.
func connectClient(command *cobra.Command, realm string) (*client.Client, error) {
	config, err := resolveClientConfig(command, realm)
	if err != nil {
		return nil, err
	}
	connection, err := newClient(command, config)
	if err != nil {
		return nil, err
	}
	if err := connection.Connect(command.Context()); err != nil {
		return nil, errors.Join(explainConnectionError(command, err), connection.Close())
	}
	return connection, nil
}

// explainConnectionError adds the usual causes to the error of a first request that no node answered.
func explainConnectionError(command *cobra.Command, err error) error {
	if api.CodeOf(err) != api.CodeUnavailable || len(readEndpoints(command)) == 0 {
		return err
	}
	advice := "nodes with TLS need --ca"
	if ca := readLogin(command).CA; ca != "" {
		advice = "they must use TLS with the CA in " + ca
	}
	return fmt.Errorf("%w; check that the endpoints are gRPC or HTTP addresses of running nodes; %s", err, advice)
}

// withClient calls use with the result of connectClient.
func withClient(command *cobra.Command, realm string, use func(context.Context, *client.Client) error) error {
	connection, err := connectClient(command, realm)
	if err != nil {
		return err
	}
	defer connection.Close()
	return use(command.Context(), connection)
}

// extractRealm returns the part of name before its first slash, or "" if it has none.
func extractRealm(name string) string {
	if realm, _ := api.SplitStream(name); realm != name {
		return realm
	}
	return ""
}
