package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/test/harness"
)

// drainGroup runs a member of the group name at hq, which states processed, and returns its next token.
func (f restoreFleet) drainGroup(name string, processed api.Token) (api.Token, error) {
	member, err := client.JoinGroup(f.t.Context(), f.NewClient("hq"), name, client.GroupOptions{Progress: api.Progress{Processed: processed}})
	if err != nil {
		return "", err
	}
	defer func() { require.NoError(f.t, member.Close()) }()
	for page, err := range member.ReadPages(f.t.Context()) {
		if err != nil {
			return "", err
		}
		member.Acknowledge(page.Events[len(page.Events)-1])
	}
	return member.Processed(), nil
}

// requireGroupLoss returns the refusal of a member that states processed.
func (f restoreFleet) requireGroupLoss(name string, processed api.Token, expectedRealm string) *api.Error {
	f.t.Helper()
	_, err := f.drainGroup(name, processed)
	require.Equal(f.t, api.CodeFailedPrecondition, api.CodeOf(err), "group %s: %v", name, err)
	refusal := api.AsError(err, api.CodeInternal)
	require.Equal(f.t, expectedRealm, refusal.Lost.Realm, name)
	return refusal
}

func TestMemberLearnsTheLossOfASiteAcrossAResetAndADeletion(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.forkSite()
	// Each key is the command that follows the loss, or with "before" the one that precedes it.
	tokens := map[string]api.Token{"saved": "", "start": "", "end": "", "delete": "", "start-before": "", "delete-before": ""}
	for name := range tokens {
		var err error
		tokens[name], err = local.drainGroup(name, "")
		require.NoError(t, err)
	}
	local.requireSuccess("hq", "group", "reset", "start-before", "--to", "start", "--yes")
	local.requireSuccess("hq", "group", "delete", "delete-before", "--yes")
	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	local.requireMirrored("hq", "site-01")
	lost := local.requireGroupLoss("saved", "", "site-01").Lost
	require.Greater(t, lost.First, api.Position(1))
	local.requireSuccess("hq", "group", "delete", "delete", "--yes")
	for _, target := range []string{"saved", "start", "end"} {
		local.requireSuccess("hq", "group", "reset", target, "--to", target, "--yes")
		local.requireFailure("--no-results", "hq", "replay", "--group", target)
		local.requireSuccess("hq", "replay", "--group", target, "--no-results")
	}
	require.EqualValues(t, 1, local.requireGroupLoss("delete", "", "site-01").Lost.First, "without a token the range is unknown")

	for name, token := range tokens {
		refusal := local.requireGroupLoss(name, token, "site-01")
		require.Equal(t, lost, refusal.Lost, name)
		local.requireSuccess("hq", "replay", "--group", name, "--processed", string(refusal.RewoundToken))
	}
}

func TestStoppedMemberLearnsALossWhoseResetARestoreHasLost(t *testing.T) {
	const name = "warehouse"
	local := startRestoreFleet(t, 1)
	unaffected, err := local.drainGroup(name, "")
	require.NoError(t, err)
	backup := local.createBackup("hq")
	local.forkSite()
	processed, err := local.drainGroup(name, "")
	require.NoError(t, err)
	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	local.requireMirrored("hq", "site-01")
	local.requireSuccess("hq", "group", "reset", name, "--to", "saved", "--yes")
	lost := local.requireGroupLoss(name, processed, "site-01").Lost

	local.restoreBackup("hq", backup)
	local.requireMirrored("hq", "site-01")
	local.requireSuccess("hq", "group", "reset", name, "--to", "saved", "--yes")
	require.EqualValues(t, 1, local.requireGroupLoss(name, "", "hq").Lost.First)
	refusal := local.requireGroupLoss(name, processed, "site-01")
	require.LessOrEqual(t, refusal.Lost.First, lost.First)
	for _, token := range []api.Token{refusal.RewoundToken, unaffected} {
		_, err = local.drainGroup(name, token)
		require.NoError(t, err)
	}
}

func TestPollsCarryTheProcessedToken(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.forkSite()
	var answer struct {
		ID        string
		Processed api.Token
		Error     api.Error
	}
	callGroup := func(expectedStatus int, path string, processed api.Token) {
		t.Helper()
		body := fmt.Appendf(nil, `{"processed": %q}`, processed)
		require.NoError(t, json.Unmarshal(local.callHTTP(expectedStatus, http.MethodPost, "hq-1", "/v1/groups/polled/"+path, "application/json", body), &answer))
	}
	callGroup(http.StatusOK, "members", "")
	callGroup(http.StatusOK, "members/"+answer.ID+"/poll", answer.Processed)
	// The member has saved no receipt, so only its token shows the loss.
	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	local.requireMirrored("hq", "site-01")
	callGroup(http.StatusConflict, "members/"+answer.ID+"/poll", answer.Processed)
	callGroup(http.StatusConflict, "members", answer.Processed)
	require.Equal(t, "site-01", answer.Error.Lost.Realm)
	callGroup(http.StatusOK, "members", answer.Error.RewoundToken)
}

func TestConsumersAndGroupsAlternateWithThoseOfTheRelease(t *testing.T) {
	release, local := harness.FindReleaseBinary(t, format.V2), startRestoreFleet(t, 1)
	for index, binary := range []string{release, harness.BuildBinary(t), release, harness.BuildBinary(t)} {
		local.appendBatch(index, 1)
		for _, kind := range []string{"--consumer", "--group"} {
			output, err := exec.CommandContext(t.Context(), binary, "replay", "--json", "--endpoint", local.Node("site-01-1").GRPCAddress, "--stream-prefix", forkedStream, kind, "stock").Output()
			require.NoError(t, err)
			require.Equal(t, []string{fmt.Sprint(index)}, extractPrintedIDs(string(output)), kind)
		}
	}
}
