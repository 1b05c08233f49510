package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

// auditEntry is a record with the fields of its event.
type auditEntry struct {
	Time   time.Time `json:"time"`
	Action string    `json:"action"`
	api.AuditRecord
}

// auditFlags are the flags of `realmlog audit`.
type auditFlags struct {
	realm, user, action string
	limit               int
}

func newAuditCommand() *cobra.Command {
	var a auditFlags
	command := &cobra.Command{
		Use:     "audit",
		Short:   "List who has requested each administrative action, newest first",
		Example: "  realmlog audit\n  realmlog audit --realm site-07 --action taint --by alice",
		Args:    rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			if a.limit <= 0 {
				return newUsageError(command, "--limit %d must be positive", a.limit)
			}
			return withClient(command, a.realm, func(ctx context.Context, connection *client.Client) error {
				entries, err := a.readEntries(ctx, connection)
				if err != nil && len(entries) == 0 {
					return err
				}
				return errors.Join(printAuditEntries(command, entries), err)
			})
		},
	}
	command.Flags().StringVar(&a.realm, "realm", "", "`realm` that received the requests (default: the connected one)")
	command.Flags().StringVar(&a.user, "by", "", "only the actions of this `user`")
	command.Flags().StringVar(&a.action, "action", "", "only the actions that start with this `prefix`, such as user or job.apply")
	command.Flags().IntVar(&a.limit, "limit", 100, "the most records to list")
	return command
}

// readEntries also returns the entries that precede an error, such as that of deleted events.
func (a *auditFlags) readEntries(ctx context.Context, connection *client.Client) ([]auditEntry, error) {
	status, err := api.ReadStatus(ctx, connection, api.StatusRequest{Brief: true})
	if err != nil {
		return nil, err
	}
	entries := []auditEntry{}
	for request := (api.ReadStreamRequest{Stream: api.AuditStream(cmp.Or(a.realm, status.Realm)), Backward: true}); ; {
		page, err := connection.ReadStream(ctx, request)
		switch isEmpty := api.CodeOf(err) == api.CodeNotFound; {
		case isEmpty && status.User == "":
			return nil, fmt.Errorf("realm %s has no TLS, so it has no users and keeps no audit trail", status.Realm)
		case isEmpty:
			return entries, nil
		case err != nil || len(page.Events) == 0:
			return entries, err
		}
		for _, event := range page.Events {
			entry := auditEntry{Time: event.Time, Action: event.Type}
			if err := json.Unmarshal(event.Data, &entry.AuditRecord); err != nil {
				return entries, fmt.Errorf("version %d of %s: %w", event.Version, event.Stream, err)
			}
			if strings.HasPrefix(entry.Action, a.action) && cmp.Or(a.user, entry.User) == entry.User {
				entries = append(entries, entry)
			}
			if len(entries) == a.limit || event.Version == 0 {
				return entries, nil
			}
			request.From, request.History = new(event.Version-1), page.History
		}
	}
}

func printAuditEntries(command *cobra.Command, entries []auditEntry) error {
	return printResult(command, map[string]any{"records": entries}, func(output io.Writer) {
		writeRow(output, "TIME", "USER", "ACTION", "TARGET", "NODE", "ERROR")
		for _, entry := range entries {
			writeRow(output, formatTime(entry.Time), entry.User, entry.Action, entry.Target, entry.Node, entry.Error)
		}
	})
}
