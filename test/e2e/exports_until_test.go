package e2e

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestReplaysWithRisingUntilPrintEachEventOfALateExportOnce(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, HQExports: []string{"hq/data/prices"}})
	local.appendIDs("hq", "hq/data/plans", "plan-1", "plan-2", "plan-3")
	local.appendIDs("hq", "hq/data/prices", "price-1", "price-2", "price-3")
	local.appendIDs("hq", "hq/data/prices", "price-4")
	local.requireExported("site-01", "hq/data/prices")
	local.restartWithExports(newSiteExports("hq/data/"), "hq-1")
	local.requireExported("site-01", "hq/data/plans")
	prices := requireAnswer(t, local.NewClient("hq").ReadStream, api.ReadStreamRequest{Stream: "hq/data/prices"}).Events

	for _, flags := range [][]string{{"--realm=hq"}, {"--origin=hq"}, {"--origin=hq", "--limit=2"}} {
		token := ""
		replayUntil := func(until time.Time) (ids []string) {
			for previousCount := -1; previousCount < len(ids) && len(ids) < 10; {
				previousCount = len(ids)
				arguments := []string{"replay", "--json", "--stream-prefix=hq/data/", "--until", until.Format(time.RFC3339Nano), "--token=" + token}
				result := local.RunCommand("site-01", slices.Concat(arguments, flags)...)
				match := regexp.MustCompile(`resume with --token (\S+)`).FindStringSubmatch(result.Stderr)
				require.NotNil(t, match, result.Stderr)
				token = match[1]
				for line := range strings.Lines(result.Stdout) {
					var event struct{ ID string }
					require.NoError(t, json.Unmarshal([]byte(line), &event))
					ids = append(ids, event.ID)
				}
			}
			return ids
		}
		require.Equal(t, []string{"plan-1", "plan-2", "plan-3"}, replayUntil(prices[0].Time), flags)
		require.Equal(t, []string{"price-1", "price-2", "price-3"}, replayUntil(prices[3].Time), flags)
		require.Equal(t, []string{"price-4"}, replayUntil(prices[3].Time.Add(time.Hour)), flags)
		require.NotContains(t, token, "~", "the token is an ordinary one again")
	}
}

func TestTokenWithPrintedRangesReportsTheirLoss(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, HQExports: []string{"hq/data/prices"}})
	path := local.createBackup("hq")
	local.appendIDs("hq", "hq/data/plans", "plan-1")
	local.appendIDs("hq", "hq/data/prices", "price-1")
	local.requireExported("site-01", "hq/data/prices")
	local.restartWithExports(newSiteExports("hq/data/"), "hq-1")
	local.requireExported("site-01", "hq/data/plans")
	until := requireAnswer(t, local.NewClient("hq").ReadStream, api.ReadStreamRequest{Stream: "hq/data/prices"}).Events[0].Time
	first := local.RunCommand("site-01", "replay", "--stream-prefix=hq/data/", "--until", until.Format(time.RFC3339Nano))
	match := regexp.MustCompile(`resume with --token (\S+~\S+)`).FindStringSubmatch(first.Stderr)
	require.NotNil(t, match, first.Stderr)

	local.replaceAllDisks("hq")
	local.runRestore("hq", path, "--ignore-copies", "*", "--yes")
	local.WaitForStatus("site-01-1", reportsFork)
	local.requireSuccess("site-01", "fork", "resolve", "hq", "--yes")
	local.requireFailure("discard what was derived", "site-01", "replay", "--stream-prefix=hq/data/", "--token", match[1])
}
