package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/kurrent-io/KurrentDB-Client-Go/kurrentdb"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func (f restoreFleet) connectKurrentDB(nodeName string) *kurrentdb.Client {
	config, err := kurrentdb.ParseConnectionString("kurrentdb://" + f.Node(nodeName).GRPCAddress + "?tls=false")
	require.NoError(f.t, err)
	config.Logger = kurrentdb.NoopLogging()
	connection, err := kurrentdb.NewClient(config)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// listBareVersionUses returns one function for each way to use version of forkedStream without a history. None of them stores an event.
func (f restoreFleet) listBareVersionUses(version api.Version) map[string]func(isRefused bool) {
	t, ctx, uses := f.t, f.t.Context(), map[string]func(bool){}
	requireOutcome := func(isRefused bool, err error) {
		if isRefused {
			require.ErrorContains(t, err, "accept-bare-versions")
		} else if api.CodeOf(err) != api.CodeWrongExpectedVersion {
			require.NoError(t, err)
		}
	}
	for _, realm := range []string{"site-01", "hq"} {
		uses["Go at "+realm] = func(isRefused bool) {
			for _, use := range []func(api.Store) error{
				func(store api.Store) error {
					_, err := forwardUntilAnswered(ctx, store, api.StreamAppend{Stream: forkedStream, ExpectedVersion: version})
					return err
				},
				func(store api.Store) error {
					_, err := store.ReadStream(ctx, api.ReadStreamRequest{Stream: forkedStream, From: new(version + 1)})
					return err
				},
				func(store api.Store) error {
					_, err := store.ReadStream(ctx, api.ReadStreamRequest{Stream: forkedStream, From: &version, Backward: true})
					return err
				},
			} {
				// An answer about another stream says nothing about this version.
				store := f.NewClient(realm)
				_, err := store.ReadStream(ctx, api.ReadStreamRequest{Stream: "site-01/$realm"})
				require.NoError(t, err)
				requireOutcome(isRefused, use(store))
			}
		}
		uses["HTTP at "+realm] = func(isRefused bool) {
			expectedStatus := map[bool]int{false: http.StatusOK, true: http.StatusConflict}[isRefused]
			f.callHTTP(expectedStatus, http.MethodGet, realm+"-1", fmt.Sprint("/v1/streams/", forkedStream, "?from=", version+1), "", nil)
		}
		uses["KurrentDB at "+realm] = func(isRefused bool) {
			options := kurrentdb.ReadStreamOptions{From: kurrentdb.Revision(uint64(version)), Direction: kurrentdb.Backwards}
			harness.WaitUntil(t, func(ctx context.Context) error {
				events, err := f.connectKurrentDB(realm+"-1").ReadStream(ctx, "@"+forkedStream, options, 1)
				if err == nil {
					defer events.Close()
					_, err = events.Recv()
				}
				if err != nil && unavailablePattern.MatchString(err.Error()) {
					return err
				}
				requireOutcome(isRefused, err)
				return nil
			})
		}
	}
	return uses
}

func TestBareVersionThatARestoreMayHaveReusedIsRefusedUntilItIsAccepted(t *testing.T) {
	local := startRestoreFleet(t, 1)
	kept := local.appendBatch(100, 2)
	local.restoreBackup("site-01", local.createBackup("site-01"))
	reused := local.appendBatch(200, 2)
	requireUses := func(version api.Version, isRefused bool) {
		local.WaitForMirror("hq", "site-01")
		for name, use := range local.listBareVersionUses(version) {
			t.Logf("%s with version %d", name, version)
			use(isRefused)
		}
	}
	appendWithKurrentDB := func() error {
		options := kurrentdb.AppendToStreamOptions{StreamState: kurrentdb.Revision(uint64(reused.LastVersion))}
		_, err := local.connectKurrentDB("site-01-1").AppendToStream(t.Context(), "@"+forkedStream, options, kurrentdb.EventData{EventID: uuid.New(), EventType: "Noted"})
		return err
	}
	requireUses(kept.LastVersion, false)
	requireUses(reused.LastVersion, true)
	require.ErrorContains(t, appendWithKurrentDB(), "accept-bare-versions")

	// An import first sends probes, whose answers must not give the version a history.
	path := filepath.Join(t.TempDir(), "events.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(strings.Repeat(`{"type": "Noted", "data": {}}`+"\n", 3000)), 0o600))
	local.requireFailure("accept-bare-versions", "site-01", "append", forkedStream, "--file", path, "--expected-version", fmt.Sprint(reused.LastVersion))
	prober := local.NewClient("site-01")
	_, err := prober.Append(t.Context(), api.StreamAppend{Stream: forkedStream, ExpectedVersion: api.MinUnreachableVersion})
	require.Equal(t, api.CodeWrongExpectedVersion, api.CodeOf(err))
	_, err = prober.Append(t.Context(), api.StreamAppend{Stream: forkedStream, ExpectedVersion: reused.LastVersion})
	require.ErrorContains(t, err, "accept-bare-versions")

	// A client that has read the stream knows the history.
	store := local.NewClient("site-01")
	for _, request := range []api.ReadStreamRequest{{}, {From: &reused.LastVersion}, {From: &reused.LastVersion, Backward: true}} {
		request.Stream = forkedStream
		_, err := store.ReadStream(t.Context(), request)
		require.NoError(t, err)
	}

	require.Contains(t, local.requireSuccess("site-01", "restore", "accept-bare-versions", "--yes"), "now accepts")
	require.Contains(t, local.requireSuccess("site-01", "restore", "accept-bare-versions", "--yes"), "already accepts")
	requireUses(reused.LastVersion, false)
	require.NoError(t, appendWithKurrentDB())

	local.restoreBackup("site-01", local.createBackup("site-01"))
	requireUses(reused.LastVersion, false)
	requireUses(local.appendBatch(300, 1).LastVersion, true)
}

func TestReplayPrintsATokenThatDetectsAnotherInit(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.Cut("site-01")
	local.appendBatch(0, 1000)
	local.appendBatch(1000, 500)
	arguments := []string{"replay", "--json", "--stream-prefix", forkedStream}
	// The limit ends within the second page.
	first := local.RunCommand("site-01", append(arguments, "--limit", "1200")...)
	match := regexp.MustCompile(`resume with --token (\S+)`).FindStringSubmatch(first.Stderr)
	require.NotNil(t, match, first.Stderr)
	arguments = append(arguments, "--token", match[1])
	rest := extractPrintedIDs(local.requireSuccess("site-01", arguments...))
	require.Len(t, rest, 300)
	require.Equal(t, "1200", rest[0])

	local.replaceAllDisks("site-01")
	local.requireSuccess("site-01", "init")
	local.appendBatch(2000, 1000)
	local.appendBatch(3000, 1000)
	local.requireFailure("another history", "site-01", arguments...)
}

func TestFilteredMirrorFollowsTheAcceptanceOfBareVersions(t *testing.T) {
	const stream = "hq/app/prices"
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, HQExports: []string{stream}})
	local.appendIDs("hq", stream, "kept")
	local.requireExported("site-01", stream)
	local.restoreBackup("hq", local.createBackup("hq"))
	local.appendIDs("hq", stream, "reused", "next")
	local.WaitForMirror("site-01", "hq")
	local.requireFailure("accept-bare-versions", "site-01", "read", stream, "--from", "2")
	local.requireSuccess("hq", "restore", "accept-bare-versions", "--yes")
	local.WaitForMirror("site-01", "hq")
	require.Contains(t, local.requireSuccess("site-01", "read", stream, "--from", "2"), "next")
}
