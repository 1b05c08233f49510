package cli

import (
	"fmt"
	"io"
)

func (s realmStatus) writeStorage(output io.Writer) {
	if s.Storage.BudgetBytes > 0 || s.Storage.DaysUntilFull != nil || len(s.Storage.Logs) > 0 {
		fmt.Fprintln(output)
		writeRow(output, "DISK OF", "USED", "BUDGET", "DAYS UNTIL FULL")
		for _, node := range s.Nodes {
			days := "-"
			if node.Storage.DaysUntilFull != nil {
				days = fmt.Sprintf("%.0f", *node.Storage.DaysUntilFull)
			}
			writeRow(output, node.Name, formatMebibytes(node.Storage.UsedBytes), formatMebibytes(node.Storage.BudgetBytes), days)
		}
	}
	if len(s.Storage.Logs) > 0 {
		fmt.Fprintln(output)
		writeRow(output, "LOG", "FIRST LOCAL", "ARCHIVED")
	}
	for _, log := range s.Storage.Logs {
		writeRow(output, log.Name, log.FirstLocalPosition, log.ArchivedPosition)
	}
	writeGaps(output, s.Storage.Gaps)
	for _, node := range s.Nodes {
		if node.Storage.ArchiveError != "" {
			fmt.Fprintf(output, "ALARM: %s cannot write to the archive: %s\n", node.Name, node.Storage.ArchiveError)
		}
		if node.Storage.Blocker != "" {
			fmt.Fprintf(output, "ALARM: %s cannot keep to its budget: %s\n", node.Name, node.Storage.Blocker)
		}
	}
}

func formatMebibytes(byteCount int64) string {
	if byteCount == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f MiB", float64(byteCount)/(1<<20))
}
