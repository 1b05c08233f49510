package cli

import (
	"context"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/certs"
)

// revokeFlags are the flags and the argument of `realmlog cert revoke`.
type revokeFlags struct {
	*certFlags
	request  api.RevokeRequest
	isDryRun bool
}

func (c *certFlags) newRevokeCommand() *cobra.Command {
	r := revokeFlags{certFlags: c}
	command := &cobra.Command{
		Use:   "revoke REALM[/NAME]",
		Short: "Revoke all certificates of a realm, or of one of its nodes or users",
		Long: "Sent to headquarters, the revocation reaches every site, and needs no key of the CA.\n" +
			"If --dir has the CA, its revocation list is updated too; without an endpoint, only that.",
		Example: "  realmlog cert revoke site-07 --endpoint hq-1:7401\n  realmlog cert revoke hq/dashboard --endpoint hq-1:7401",
		Args:    requireArgument("REALM or REALM/NAME"),
		RunE: func(command *cobra.Command, arguments []string) error {
			r.request.Realm, r.request.Name, _ = strings.Cut(arguments[0], "/")
			// An unset shell variable must not widen the selection.
			if strings.HasSuffix(arguments[0], "/") || command.Flags().Changed("serial") && r.request.Serial == "" {
				return fmt.Errorf("no certificate of %q matches an empty name or --serial", arguments[0])
			}
			return r.revokeCertificates(command)
		},
	}
	command.Flags().StringVar(&r.request.Serial, "serial", "", "revoke only the certificate with this serial `number`")
	command.Flags().BoolVar(&r.request.AllowUnknownRealm, "allow-unknown-realm", false, "accept a realm that has never connected to headquarters")
	command.Flags().BoolVar(&r.isDryRun, "dry-run", false, "list the selected certificates in --dir and change nothing")
	addConfirmationFlag(command)
	return command
}

func (r *revokeFlags) formatTarget() string {
	return strings.TrimSuffix(r.request.Realm+"/"+r.request.Name, "/")
}

func (r *revokeFlags) revokeCertificates(command *cobra.Command) error {
	hasIssuer := !isMissingFile(filepath.Join(r.directory, "ca.key"))
	isSent := isRealmSelected(command) || !hasIssuer && !command.Flags().Changed("dir")
	var edit *revocationListEdit
	if hasIssuer || !isSent || r.isDryRun {
		issuer, records, err := r.listRecords()
		if err != nil {
			return err
		}
		if edit, err = newRevocationListEdit(issuer, records, r.request); err != nil {
			return err
		}
	}
	if !isSent {
		if err := rejectCredentialFlags(command); err != nil {
			return err
		}
	}
	records := edit.selectRecords()
	action := fmt.Sprintf("revoke %d certificates of realm %s permanently", len(records), r.request.Realm)
	switch {
	case len(records) == 0 && (r.isDryRun || !isSent && !edit.mayBeEnrolled()):
		return fmt.Errorf("no certificate of %q matches; see `realmlog cert list`; to revoke one that %s lacks, pass the --endpoint of headquarters", r.formatTarget(), r.directory)
	case r.isDryRun:
		return printCertificates(command, records)
	case len(records) == 0:
		action = fmt.Sprintf("revoke the certificates of %s permanently", r.formatTarget())
	default:
		r.request.AllowUnknownRealm = true
	}
	if err := requireConfirmation(command, action); err != nil {
		return err
	}
	// The revocation is sent before the list is edited, which a local fleet reads, and which may revoke the sender.
	var revocation api.Revocation
	var sendErr error
	if isSent {
		revocation, sendErr = r.sendRevocation(command, edit)
	}
	switch {
	case sendErr != nil && len(records) == 0:
		return sendErr
	case sendErr != nil && hasRealmFlag(command):
		return fmt.Errorf("%w; %s is unchanged", sendErr, r.locateRevocations())
	case sendErr != nil:
		fmt.Fprintf(command.ErrOrStderr(), "Warning: the revocation was not sent to REALMLOG_ENDPOINT: %v\n", sendErr)
	}
	if edit != nil {
		var err error
		if records, revocation, err = edit.apply(revocation); err != nil {
			return err
		}
	}
	if !isSent || sendErr != nil || edit != nil && edit.lastIssueTime.After(revocation.Time) {
		fmt.Fprintf(command.ErrOrStderr(), "Copy %s to a node of headquarters, which passes it on; or repeat this command with its --endpoint.\n", r.locateRevocations())
	}
	if node, isIssuer := certs.FindIssuerNode(r.request.Name); isIssuer && r.request.Serial == "" {
		fmt.Fprintf(command.ErrOrStderr(), "Note: the intermediates that node %s has got after %s stay valid; to cover them, revoke that node and repeat this command.\n", node, formatTime(revocation.Time))
	}
	if len(records) == 0 {
		return printRevocations(command, revocation, revocation)
	}
	return printCertificates(command, records)
}

func (r *revokeFlags) sendRevocation(command *cobra.Command, edit *revocationListEdit) (revocation api.Revocation, err error) {
	err = withClient(command, "", func(ctx context.Context, connection *client.Client) (err error) {
		// The revocation may cover the credentials of this connection.
		var fetchErr error
		if edit != nil {
			fetchErr = edit.fetchContext(ctx, connection)
		}
		if revocation, err = connection.RevokeCertificates(ctx, r.request); err == nil {
			if fetchErr != nil {
				fmt.Fprintf(command.ErrOrStderr(), "Warning: %s lacks the revocations that this node has signed; repeat this command: %v\n", r.locateRevocations(), fetchErr)
			}
			r.coverLaterCertificates(ctx, command, connection, edit.selectRecords(), revocation)
			r.reportUnknownNode(command, connection)
			reportDelayedSites(command, connection)
		}
		return err
	})
	return revocation, err
}

// maxRevocationLag is how far the time of a revocation may precede the local clock without a warning.
const maxRevocationLag = time.Minute

// coverLaterCertificates revokes by serial number those of records that published misses, because headquarters has dated it by a clock that is behind the CA's.
func (r *revokeFlags) coverLaterCertificates(ctx context.Context, command *cobra.Command, connection *client.Client, records []certs.Record, published api.Revocation) {
	// The revocation of an intermediate has the time of that of its node.
	if _, isIssuer := certs.FindIssuerNode(r.request.Name); isIssuer || r.request.Serial != "" {
		return
	}
	if time.Since(published.Time) > maxRevocationLag {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: by the clock of headquarters it is %s. Of the certificates that were issued later, only those in --dir are revoked; correct that clock and repeat this command.\n", formatTime(published.Time))
	}
	for _, record := range records {
		if !record.IssueTime.After(published.Time) {
			continue
		}
		if _, err := connection.RevokeCertificates(ctx, api.RevokeRequest{Realm: record.Realm, Name: record.Name, Serial: record.Serial, AllowUnknownRealm: true}); err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: certificate %s stays valid until you copy %s to a node of headquarters: %v\n", record.Serial, r.locateRevocations(), err)
		}
	}
}

// reportUnknownNode reveals a misspelled name, which headquarters cannot refuse because it does not know the users in a site's file.
func (r *revokeFlags) reportUnknownNode(command *cobra.Command, connection *client.Client) {
	ctx, cancel := context.WithTimeout(command.Context(), fleetRequestTimeout)
	defer cancel()
	status, _ := connection.ReadStatus(ctx, api.StatusRequest{Realms: []string{r.request.Realm}})
	var names []string
	for _, member := range status.Members {
		if status.Realm == r.request.Realm {
			names = append(names, member.Name)
		}
	}
	for _, mirror := range status.Mirrors {
		for index := 0; mirror.Realm == r.request.Realm && mirror.Health != nil && index < len(mirror.Health.Nodes); index++ {
			names = append(names, mirror.Health.Nodes[index].Name)
		}
	}
	if _, isIssuer := certs.FindIssuerNode(r.request.Name); !isIssuer && r.request.Name != "" && len(names) > 0 && !slices.Contains(names, r.request.Name) {
		fmt.Fprintf(command.ErrOrStderr(), "Note: %q is revoked, but is not among the current nodes of %s: %q\n", r.request.Name, r.request.Realm, names)
	}
}

func newRevocationsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "revocations",
		Short: "List the revocations from headquarters that a realm enforces",
		Args:  rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			revocations, err := fetchAllPages(command, func(ctx context.Context, connection *client.Client, request api.PageRequest) ([]api.Revocation, string, error) {
				page, err := connection.ListRevocations(ctx, request)
				return page.Revocations, page.Next, err
			})
			if err != nil {
				return err
			}
			return printRevocations(command, api.RevocationList{Revocations: revocations}, revocations...)
		},
	}
}

func printRevocations(command *cobra.Command, result any, revocations ...api.Revocation) error {
	return printResult(command, result, func(output io.Writer) {
		writeRow(output, "CERTIFICATES", "SERIAL", "REVOKED")
		for _, revocation := range revocations {
			writeRow(output, path.Join(revocation.Realm, revocation.Name), revocation.Serial, formatTime(revocation.Time))
		}
	})
}
