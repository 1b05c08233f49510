package e2e

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/knownissue"
)

// drainGroup runs a member of the group name at hq, which passes lastRead, and returns its history.
func (f restoreFleet) drainGroup(name string, lastRead api.HistoryID) (api.HistoryID, error) {
	member, err := client.JoinGroup(f.t.Context(), f.NewClient("hq"), name, client.GroupOptions{History: lastRead})
	if err != nil {
		return 0, err
	}
	defer func() { require.NoError(f.t, member.Close()) }()
	for page, err := range member.ReadPages(f.t.Context()) {
		if err != nil {
			return 0, err
		}
		member.Acknowledge(page.Events[len(page.Events)-1])
	}
	return member.History(), nil
}

func (f restoreFleet) requireGroupLoss(name string, lastRead api.HistoryID, expectedRealm string) {
	f.t.Helper()
	_, err := f.drainGroup(name, lastRead)
	require.Equal(f.t, api.CodeFailedPrecondition, api.CodeOf(err), "group %s: %v", name, err)
	require.Equal(f.t, expectedRealm, api.AsError(err, api.CodeInternal).Lost.Realm, name)
}

func TestMemberLearnsTheLossOfASiteAcrossAResetADeletionAndARestore(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.forkSite()
	var lastRead api.HistoryID
	names := []string{"reset-before", "deleted-before", "deleted-after", "new-application"}
	for _, name := range names {
		var err error
		lastRead, err = local.drainGroup(name, 0)
		require.NoError(t, err)
	}
	local.requireSuccess("hq", "group", "reset", "reset-before", "--to", "start", "--yes")
	local.requireSuccess("hq", "group", "delete", "deleted-before", "--yes")
	local.requireSuccess("hq", "group", "delete", "new-application", "--yes")
	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	local.requireMirrored("hq", "site-01")
	local.requireSuccess("hq", "group", "delete", "deleted-after", "--yes")
	for _, name := range names[:3] {
		local.requireGroupLoss(name, lastRead, "site-01")
	}
	_, err := local.drainGroup("new-application", 0)
	require.NoError(t, err)
	local.requireSuccess("hq", "group", "reset", "reset-before", "--to", "saved", "--yes")
	informed, err := local.drainGroup("reset-before", 0)
	require.NoError(t, err)

	local.restoreBackup("hq", local.createBackup("hq"))
	local.requireMirrored("hq", "site-01")
	// The second iteration follows the reset that the restore requires.
	for range 2 {
		local.requireGroupLoss("reset-before", lastRead, "site-01")
		local.requireGroupLoss("reset-before", informed, "hq")
		local.requireSuccess("hq", "group", "reset", "reset-before", "--to", "start", "--yes")
	}
	latest, err := local.drainGroup("reset-before", 0)
	require.NoError(t, err)
	_, err = local.drainGroup("reset-before", latest)
	require.NoError(t, err)
}

func TestKnownIssueStoppedMemberLearnsALossWhoseResetARestoreHasLost(t *testing.T) {
	const name = "warehouse"
	local := startRestoreFleet(t, 1)
	_, err := local.drainGroup(name, 0)
	require.NoError(t, err)
	backup := local.createBackup("hq")
	local.forkSite()
	lastRead, err := local.drainGroup(name, 0)
	require.NoError(t, err)
	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	local.requireMirrored("hq", "site-01")
	local.requireSuccess("hq", "group", "reset", name, "--to", "saved", "--yes")
	local.requireGroupLoss(name, lastRead, "site-01")

	local.restoreBackup("hq", backup)
	local.requireMirrored("hq", "site-01")
	local.requireSuccess("hq", "group", "reset", name, "--to", "saved", "--yes")
	// The member passes the history of each refusal, until it is admitted.
	var lostRealms []string
	for range 3 {
		if _, err = local.drainGroup(name, lastRead); err == nil {
			break
		}
		match := regexp.MustCompile(`with history (\S+) `).FindStringSubmatch(err.Error())
		require.NotNil(t, match, err)
		require.NoError(t, lastRead.UnmarshalText([]byte(match[1])))
		lostRealms = append(lostRealms, api.AsError(err, api.CodeInternal).Lost.Realm)
	}
	require.NoError(t, err)
	require.Contains(t, lostRealms, "hq")
	knownissue.ExpectFailure(t, slices.Contains(lostRealms, "site-01"), "the restored group has neither the reset nor a token with a lost event of the site")
}
