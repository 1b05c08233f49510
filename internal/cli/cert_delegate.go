package cli

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/fleet"
)

// defaultExcludedRealms are the usual names of headquarters and its standby.
var defaultExcludedRealms = []string{fleet.HQ, fleet.Standby}

func (c *certFlags) newDelegateCommand() *cobra.Command {
	var excludedRealms []string
	command := &cobra.Command{
		Use:   "delegate",
		Short: "Give each node of headquarters a new intermediate CA, with which it enrolls sites",
		Args:  rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			issuer, err := certs.OpenIssuer(c.directory)
			if err != nil {
				return err
			}
			if hasChanged, err := issuer.AllowIntermediates(); err != nil {
				return err
			} else if hasChanged {
				return fmt.Errorf("%s allowed no intermediate, so it was signed again with the same key; give it to the nodes of headquarters "+
					"and to the clients of enrolled sites, and then repeat this command", filepath.Join(c.directory, certs.CAFileName))
			}
			var members []api.Member
			err = withClient(command, "", func(ctx context.Context, headquarters *client.Client) error {
				status, err := fetchCurrentStatus(ctx, headquarters)
				members = status.Members
				return err
			})
			if err != nil {
				return err
			}
			newNodeClient := func(config client.Config) (*client.Client, error) { return newClient(command, config) }
			installed, err := delegateToMembers(command.Context(), issuer, members, excludedRealms, newNodeClient)
			return errors.Join(err, printResult(command, map[string]any{"issuers": installed}, func(output io.Writer) {
				writeRow(output, "NODE", "ROOT", "EXPIRES")
				for _, item := range installed {
					writeRow(output, item.Node, fmt.Sprintf("%.8s", item.Root), formatTime(item.Expires))
				}
			}))
		},
	}
	command.Flags().StringSliceVar(&excludedRealms, "exclude-realm", defaultExcludedRealms, "`realm` for which the intermediates are invalid, besides the connected one and its standby; repeatable")
	return command
}

// delegateToMembers continues after a member has failed.
func delegateToMembers(
	ctx context.Context, issuer *certs.Issuer, members []api.Member, excludedRealms []string, newClient func(client.Config) (*client.Client, error),
) (installed []api.InstalledIssuer, failures error) {
	delegation := certs.Delegation{ExcludedRealms: excludedRealms, Time: time.Now()}
	for _, member := range members {
		connection, err := newClient(client.Config{Endpoints: []string{member.GRPCAddress}, DisableDiscovery: true})
		if err != nil {
			return installed, err
		}
		result, err := delegateToNode(ctx, issuer, delegation, connection)
		_ = connection.Close()
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("node %s: %w", member.Name, err))
			continue
		}
		installed = append(installed, result)
	}
	return installed, failures
}

func delegateToNode(ctx context.Context, issuer *certs.Issuer, delegation certs.Delegation, node api.Enrollment) (api.InstalledIssuer, error) {
	key, err := node.CreateIssuerKey(ctx, api.IssuerKeyRequest{})
	if err != nil {
		return api.InstalledIssuer{}, err
	}
	publicKey, err := x509.ParsePKIXPublicKey(key.PublicKey)
	if err != nil {
		return api.InstalledIssuer{}, err
	}
	delegation.Realm, delegation.ExcludedRealms = key.Realm, slices.Concat(delegation.ExcludedRealms, key.ExcludedRealms)
	chain, err := issuer.Delegate(delegation, key.Node, publicKey)
	if err != nil {
		return api.InstalledIssuer{}, err
	}
	return node.InstallIssuer(ctx, api.InstallIssuerRequest{Chain: string(certs.EncodeCertificates(chain...))})
}
