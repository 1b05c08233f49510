package e2e

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

// linkedHolder mirrors linkedOrigin through headquarters.
const linkedOrigin, linkedHolder = "site-01", "site-02"

// startLinkedHolderFleet returns a fleet, and a backup of headquarters with 100 appended events of linkedOrigin.
func startLinkedHolderFleet(t *testing.T, options harness.Options) (local restoreFleet, backupPath string) {
	options.Shape = harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1}
	options.Mirrors = map[string][]string{linkedHolder: {linkedOrigin}}
	local = restoreFleet{t: t, Fleet: harness.Start(t, options)}
	local.appendEvents(linkedOrigin, 100)
	local.WaitForMirror(linkedHolder, linkedOrigin)
	return local, local.createBackup("hq")
}

func (f restoreFleet) loseOriginAndHeadquarters() {
	f.WaitForMirror(linkedHolder, linkedOrigin)
	f.WaitForMirror(linkedHolder, "hq")
	f.Wipe(linkedOrigin + "-1")
	f.replaceAllDisks("hq")
	waitForLinkState(f.Fleet, linkedHolder+"-1", "hq", false)
}

// initOriginAgain gives linkedOrigin a new history with eventCount events, and resolves the fork at each mirror.
func (f restoreFleet) initOriginAgain(eventCount int) {
	f.replaceAllDisks(linkedOrigin)
	f.requireSuccess(linkedOrigin, "init")
	f.appendEvents(linkedOrigin, eventCount)
	for _, realm := range []string{"hq", linkedHolder} {
		mirror := f.NewClient(realm)
		harness.WaitUntil(f.t, func(ctx context.Context) error {
			_, err := mirror.ResolveFork(ctx, api.ResolveForkRequest{Realm: linkedOrigin})
			return err
		})
	}
}

func TestRestoreNamesEachLogOfALinkedStandbyThatItCannotTake(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		runsRelease bool
		prepare     func(restoreFleet)
		logName     string
		// needsBlocks is true for a conflict that a dry run cannot see in the header of the backup.
		needsBlocks bool
	}{
		"fork archive": {logName: linkedOrigin + "-fork-1", prepare: func(local restoreFleet) {
			local.appendEvents(linkedOrigin, 50)
			local.WaitForMirror(linkedHolder, linkedOrigin)
			local.initOriginAgain(10)
		}},
		"longer history":  {logName: linkedOrigin, prepare: func(local restoreFleet) { local.initOriginAgain(200) }},
		"shorter history": {logName: linkedOrigin, needsBlocks: true, prepare: func(local restoreFleet) { local.initOriginAgain(10) }},
		"release": {logName: linkedOrigin, runsRelease: true, prepare: func(local restoreFleet) {
			local.appendEvents(linkedOrigin, 50)
			local.ReplaceBinary(harness.BuildBinary(local.t), "hq-1")
		}},
		"no relay rule": {logName: linkedOrigin, prepare: func(local restoreFleet) {
			local.appendEvents(linkedOrigin, 50)
			local.WaitForMirror(linkedHolder, linkedOrigin)
			local.EditConfig(func(config *node.Config) { config.Relays = nil }, "hq-1")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := harness.Options{HQExports: []string{"hq/"}}
			if testCase.runsRelease {
				options.Executable = harness.FindReleaseBinary(t, format.V2)
			}
			local, path := startLinkedHolderFleet(t, options)
			testCase.prepare(local)
			local.loseOriginAndHeadquarters()

			refusal := fmt.Sprintf("realm %s has %s up to", linkedHolder, testCase.logName)
			if !testCase.needsBlocks {
				local.requireFailure(refusal, "hq", "restore", path, "--dry-run")
			}
			local.requireFailure(refusal, "hq", "restore", path, "--yes")
			output := local.requireSuccess("hq", "restore", path, "--yes", "--ignore-copies", linkedOrigin)
			require.Contains(t, output, fmt.Sprintf("NOT restored: the copy of %s up to", testCase.logName))
		})
	}
}

func TestRestoreAcceptsTheForkArchiveOfAStandbyThatTheBackupHas(t *testing.T) {
	t.Parallel()
	local, _ := startLinkedHolderFleet(t, harness.Options{HQExports: []string{"hq/"}})
	local.initOriginAgain(10)
	local.WaitForMirror(linkedHolder, linkedOrigin)
	path := local.createBackup("hq")
	local.appendEvents(linkedOrigin, 50)
	local.appendEvents("hq", 5)
	expected := listEventIDs(local.requireMirrored(linkedHolder, linkedOrigin))
	local.loseOriginAndHeadquarters()

	restored := local.runRestore("hq", path, "--yes")
	require.Empty(t, restored.Omitted)
	require.Equal(t, api.RestoredLog{Name: "hq", Position: restored.ParentPosition, Source: "realm " + linkedHolder}, restored.Logs[0])
	require.Equal(t, expected, listEventIDs(local.replay("hq-1", linkedOrigin)))
}

func TestRestoreListsALongerMirrorAtASiteThatIsNoStandby(t *testing.T) {
	t.Parallel()
	local, path := startLinkedHolderFleet(t, harness.Options{HQExports: []string{"hq/prices/"}})
	local.appendEvents("hq", 5)
	local.appendEvents(linkedOrigin, 50)
	end := local.WaitForMirror(linkedHolder, linkedOrigin)
	local.loseOriginAndHeadquarters()

	expected := []api.RestoredLog{{Name: linkedOrigin, Position: end, Source: "realm " + linkedHolder}}
	require.Equal(t, expected, local.runRestore("hq", path, "--yes").Omitted)
}
