package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/certs"
)

func (c *certFlags) newRotateCommand() *cobra.Command {
	return newGroupCommand("rotate", "Replace the root CA, with an overlap", rejectClientFlags(c.newRotateStartCommand()), c.newRotateFinishCommand())
}

func (c *certFlags) printRoots(command *cobra.Command, issuer *certs.Issuer, nextStep string) error {
	fmt.Fprintf(command.ErrOrStderr(), "Give %s and then %s to the nodes of headquarters and to all that were not enrolled.%s\n",
		c.locateRevocations(), filepath.Join(c.directory, certs.CAFileName), nextStep)
	roots := issuer.Roots()
	return printResult(command, map[string]any{"roots": roots.ListFingerprints()}, func(output io.Writer) {
		writeRow(output, "ROOT", "NAME", "EXPIRES")
		for _, root := range roots {
			writeRow(output, certs.ComputeFingerprint(root)[:8], root.Subject.CommonName, formatTime(root.NotAfter))
		}
	})
}

func (c *certFlags) newRotateStartCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "start",
		Short: "Add a new root, which signs all further certificates",
		Args:  rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			issuer, err := certs.OpenIssuer(c.directory)
			if err != nil {
				return err
			}
			hadPathLimit := issuer.Roots()[0].MaxPathLenZero
			if err := issuer.StartRotation(); err != nil {
				return err
			}
			if hadPathLimit {
				fmt.Fprintln(command.ErrOrStderr(), "Note: the previous ca.crt allows no cross certificate. Nodes, workers and commands of this release ignore that; "+
					"give the new file to all other programs before a node gets a certificate of the new root.")
			}
			return c.printRoots(command, issuer, "\nThen issue their certificates again, and run `realmlog cert delegate`.")
		},
	}
}

func (c *certFlags) newRotateFinishCommand() *cobra.Command {
	var isForced bool
	command := &cobra.Command{
		Use:   "finish",
		Short: "Remove the previous root, once every enrolled machine uses the new one",
		Args:  rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			issuer, err := certs.OpenIssuer(c.directory)
			if err != nil {
				return err
			}
			if !isForced && issuer.IsRotating() {
				if err := checkRotation(command, issuer); err != nil {
					return fmt.Errorf("%w; --force finishes anyway", err)
				}
			}
			if err := requireConfirmation(command, "delete the previous root key and invalidate every certificate that it has signed"); err != nil {
				return err
			}
			if err := issuer.FinishRotation(); err != nil {
				return err
			}
			return c.printRoots(command, issuer, "")
		},
	}
	command.Flags().BoolVar(&isForced, "force", false, "check no node or enrolled machine; those that are behind then need a new certificate or invitation")
	addConfirmationFlag(command)
	return command
}

// checkRotation fails while a node has no certificate of the new root, or an enrolled machine has not reported both one and its trust in that root.
func checkRotation(command *cobra.Command, issuer *certs.Issuer) error {
	outdated, err := issuer.ListOutdated()
	if err != nil {
		return err
	}
	for _, subject := range outdated {
		if subject.Kind == certs.KindNode {
			return fmt.Errorf("node %s/%s has no certificate of the new root; issue and install one, or revoke it", subject.Realm, subject.Name)
		}
	}
	for _, subject := range outdated {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: client %s/%s has no certificate of the new root\n", subject.Realm, subject.Name)
	}
	root := certs.ComputeFingerprint(issuer.Roots()[0])
	return withClient(command, "", func(ctx context.Context, headquarters *client.Client) error {
		machines, err := listMachines(ctx, headquarters, "")
		machines = slices.DeleteFunc(machines, func(machine api.Machine) bool {
			return machine.Revoked || machine.Root == root && slices.Contains(machine.TrustedRoots, root)
		})
		if err == nil && len(machines) > 0 {
			return fmt.Errorf("%d enrolled machines, such as %s, do not use the root %.8s yet; see `realmlog site list`", len(machines), machines[0].Name, root)
		}
		return err
	})
}
