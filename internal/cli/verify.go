package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

func newVerifyCommand() *cobra.Command {
	var backupPath, archiveURL string
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check and repair every block and index of a realm's nodes, or check a backup file or an archive",
		Long: "Verify makes each node, one after another, recompute the chain hashes of all its logs, repair damaged\n" +
			"blocks from its peers, rebuild damaged indexes, and compare its hashes with those of the other nodes.\n" +
			"Each also checks that the archive has every object, and the leader reads up to 256 archived segments of each log.",
		Args: rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("archive") {
				return verifyArchive(command, archiveURL)
			}
			if !command.Flags().Changed("backup") {
				return withClient(command, "", func(_ context.Context, store *client.Client) error { return verifyRealm(command, store) })
			}
			summary, err := checkBackupFile(command, backupPath)
			if err != nil {
				return err
			}
			return printResult(command, summary, func(output io.Writer) { fmt.Fprintf(output, "%s is intact: %s\n", backupPath, summary) })
		},
	}
	command.Flags().StringVar(&backupPath, "backup", "", "check this backup `file` instead of a realm")
	command.Flags().StringVar(&archiveURL, "archive", "", "read all of the archive at this `URL` instead of a realm")
	command.MarkFlagsMutuallyExclusive("backup", "archive")
	return command
}

// visitNodes calls visit with a client for each member of the realm of store in
// turn. With --no-discovery it visits only the node that store uses.
func visitNodes(command *cobra.Command, store *client.Client, visit func(realm, name string, node *client.Client) error) error {
	status, err := store.Status(command.Context())
	if err != nil {
		return err
	}
	if noDiscovery, _ := command.Flags().GetBool("no-discovery"); noDiscovery || len(status.Members) == 0 {
		return visit(status.Realm, status.Node, store)
	}
	for _, member := range status.Members {
		node, err := newNodeClient(command, member)
		if err != nil {
			return err
		}
		err = visit(status.Realm, member.Name, node)
		if _ = node.Close(); err != nil {
			return err
		}
	}
	return nil
}

func verifyRealm(command *cobra.Command, store *client.Client) error {
	var reports []api.VerifyReport
	problemCount := 0
	err := visitNodes(command, store, func(realm, name string, node *client.Client) error {
		progress := newProgressLine(command)
		defer progress.clear()
		progress.update("verifying %s", name)
		var report api.VerifyReport
		_, err := fetchMemberStatus(command.Context(), node, realm, name)
		if err == nil {
			report, err = node.Verify(command.Context())
		}
		if err != nil {
			report = api.VerifyReport{Node: name, Logs: []api.LogReport{}, Problems: []string{err.Error()}}
		}
		reports, problemCount = append(reports, report), problemCount+len(report.Problems)
		return command.Context().Err()
	})
	if err == nil {
		err = printResult(command, map[string]any{"ok": problemCount == 0, "nodes": reports}, func(output io.Writer) { writeVerifyReports(output, reports) })
	}
	if err == nil && problemCount > 0 {
		err = fmt.Errorf("verification failed; problems found: %d", problemCount)
	}
	return err
}

func writeVerifyReports(output io.Writer, reports []api.VerifyReport) {
	writeRow(output, "NODE", "LOGS", "POSITION", "CHAIN HASH", "REPAIRED", "RESULT")
	for _, report := range reports {
		var own api.LogReport
		if len(report.Logs) > 0 {
			own = report.Logs[0]
		}
		result := "ok"
		if len(report.Problems) > 0 {
			result = strings.Join(report.Problems, "; ")
		}
		writeRow(output, report.Node, len(report.Logs), own.Position, fmt.Sprintf("%.16s", own.Hash), report.RepairedRanges, result)
	}
}
