package cli

import (
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/internal/auth/certs"
)

// certFlags are the flags that all `realmlog cert` commands share.
type certFlags struct{ directory string }

func newCertCommand() *cobra.Command {
	var c certFlags
	command := newGroupCommand("cert", "Create, list and revoke certificates",
		rejectClientFlags(c.newCACommand()),
		rejectClientFlags(c.newIssueCommand(certs.KindNode, "Issue or renew the certificate of a node")),
		rejectClientFlags(c.newIssueCommand(certs.KindClient, "Issue or renew a certificate for the user NAME of one realm")),
		c.newDelegateCommand(), c.newRotateCommand(),
		rejectClientFlags(c.newListCommand()), c.newRevokeCommand(), newRevocationsCommand())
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
	var usersPath string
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
			var files certs.Files
			if kind == certs.KindNode {
				files, err = issuer.Issue(subject, hosts, validity)
			} else {
				files, err = issueClientCertificate(command, issuer, subject, usersPath, validity)
			}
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
	} else {
		command.Flags().StringVar(&usersPath, "users-file", "", "`file` with the user to bind the certificate to (default: REALM-users.yaml or users.yaml)")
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
