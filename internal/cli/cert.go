package cli

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/internal/auth/certs"
)

// certFlags are the flags that all `realmlog cert` commands share.
type certFlags struct{ directory string }

func newCertCommand() *cobra.Command {
	var c certFlags
	command := newGroupCommand("cert", "Create, list and revoke certificates",
		c.newCACommand(),
		c.newIssueCommand(certs.KindNode, "Issue or renew the certificate of a node"),
		c.newIssueCommand(certs.KindClient, "Issue or renew a certificate for the user NAME of one realm"),
		c.newListCommand(), c.newRevokeCommand())
	command.PersistentFlags().StringVar(&c.directory, "dir", "certs", "`directory` of the certificate authority")
	return command
}

func (c *certFlags) newCACommand() *cobra.Command {
	return &cobra.Command{
		Use:   "ca",
		Short: "Create the certificate authority of a fleet, once",
		Args:  rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			if _, err := certs.CreateIssuer(c.directory); err != nil {
				return err
			}
			result := map[string]string{"ca": filepath.Join(c.directory, certs.CAFileName), "revocations": c.locateRevocations()}
			return printResult(command, result, func(output io.Writer) { writeFields(output, result) })
		},
	}
}

func (c *certFlags) locateRevocations() string {
	return filepath.Join(c.directory, certs.RevocationsFileName)
}

func (c *certFlags) newIssueCommand(kind certs.Kind, summary string) *cobra.Command {
	subject := certs.Subject{Kind: kind}
	var hosts []string
	var validity time.Duration
	command := &cobra.Command{
		Use:   string(kind) + " NAME --realm REALM",
		Short: summary,
		Args:  requireArgument("NAME"),
		RunE: func(command *cobra.Command, arguments []string) error {
			if validity <= 0 {
				return fmt.Errorf("--validity %v must be positive", validity)
			}
			issuer, err := certs.OpenIssuer(c.directory)
			if err != nil {
				return err
			}
			subject.Name = arguments[0]
			files, err := issuer.Issue(subject, hosts, validity)
			if err != nil {
				return err
			}
			return printResult(command, files, func(output io.Writer) { writeFields(output, files) })
		},
	}
	command.Flags().StringVar(&subject.Realm, "realm", "", "realm in the certificate (required)")
	command.Flags().DurationVar(&validity, "validity", certs.DefaultValidity, "time until the certificate expires")
	cobra.CheckErr(command.MarkFlagRequired("realm"))
	if kind == certs.KindNode {
		command.Flags().StringSliceVar(&hosts, "host", nil, "DNS `name` or IP address at which clients reach the node; repeatable (required)")
		cobra.CheckErr(command.MarkFlagRequired("host"))
	}
	return command
}

func (c *certFlags) listRecords() (*certs.Issuer, []certs.Record, error) {
	issuer, err := certs.OpenIssuer(c.directory)
	if err != nil {
		return nil, nil, err
	}
	records, err := issuer.List()
	return issuer, records, err
}

func printCertificates(command *cobra.Command, records []certs.Record) error {
	return printResult(command, map[string]any{"certificates": records}, func(output io.Writer) {
		writeRow(output, "REALM", "KIND", "NAME", "SERIAL", "EXPIRES", "REVOKED")
		for _, record := range records {
			writeRow(output, record.Realm, record.Kind, record.Name, record.Serial, formatTime(record.Expires), record.Revoked)
		}
	})
}

func (c *certFlags) newListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List every issued certificate",
		Args:  rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			_, records, err := c.listRecords()
			if err != nil {
				return err
			}
			return printCertificates(command, records)
		},
	}
}

func (c *certFlags) newRevokeCommand() *cobra.Command {
	var serial string
	var isDryRun bool
	command := &cobra.Command{
		Use:     "revoke REALM[/NAME]",
		Short:   "Revoke all certificates of a realm, or of one of its nodes or users",
		Example: "  realmlog cert revoke site-07\n  realmlog cert revoke hq/dashboard",
		Args:    requireArgument("REALM or REALM/NAME"),
		RunE: func(command *cobra.Command, arguments []string) error {
			issuer, records, err := c.listRecords()
			records = slices.DeleteFunc(records, func(record certs.Record) bool {
				isNamed := arguments[0] == record.Realm || arguments[0] == record.Realm+"/"+record.Name
				return !isNamed || command.Flags().Changed("serial") && serial != record.Serial
			})
			switch {
			case err != nil:
				return err
			case len(records) == 0:
				return fmt.Errorf("no certificate of %q matches; see `realmlog cert list`; to revoke one that a restored directory lacks, issue another for its name and revoke that name", arguments[0])
			case isDryRun:
				return printCertificates(command, records)
			}
			if command.Flags().Changed("serial") {
				return c.revokeRecords(command, issuer, records)
			}
			return c.revokeRecords(command, issuer, records, arguments[0])
		},
	}
	command.Flags().StringVar(&serial, "serial", "", "revoke only the certificate with this serial `number`")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "list the selected certificates and change nothing")
	addConfirmationFlag(command)
	return command
}

func (c *certFlags) revokeRecords(command *cobra.Command, issuer *certs.Issuer, records []certs.Record, names ...string) error {
	if err := requireConfirmation(command, fmt.Sprintf("revoke %d certificates of realm %s permanently", len(records), records[0].Realm)); err != nil {
		return err
	}
	if err := issuer.Revoke(records, names...); err != nil {
		return err
	}
	for index := range records {
		records[index].Revoked = true
	}
	fmt.Fprintf(command.ErrOrStderr(), "Copy %s to every node; each reloads it by itself.\n", c.locateRevocations())
	return printCertificates(command, records)
}
