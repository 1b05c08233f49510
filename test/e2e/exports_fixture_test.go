package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

// secret is part of every name and payload that a site must not receive.
const secret = "confidential"

// exportFleet is a fleet whose headquarters exports a part of its log.
type exportFleet struct{ restoreFleet }

func startExportFleet(t *testing.T, options harness.Options) exportFleet {
	t.Parallel()
	return exportFleet{restoreFleet{Fleet: harness.Start(t, options), t: t}}
}

func newSiteExports(prefixes ...string) api.PrefixRules {
	return api.PrefixRules{{Realms: []string{"site-*"}, Prefixes: prefixes}}
}

// newExportsEditor returns the function that gives a node of headquarters the rules.
func newExportsEditor(rules api.PrefixRules) func(*node.Config) {
	return func(config *node.Config) {
		if config.Realm == "hq" {
			config.Exports = rules
		}
	}
}

// restartWithExports restarts the named nodes of headquarters one after another.
func (f exportFleet) restartWithExports(rules api.PrefixRules, nodeNames ...string) {
	f.EditConfig(newExportsEditor(rules), nodeNames...)
	for _, name := range nodeNames {
		f.Stop(name)
		f.Restart(name)
		f.WaitForReady(name)
	}
}

// appendIDs appends through a node of realm, and returns the position of the last event.
func (f exportFleet) appendIDs(realm, stream string, ids ...string) api.Position {
	f.t.Helper()
	results, err := forwardUntilAnswered(f.t.Context(), f.NewClient(realm), newAppendOfIDs(stream, api.AnyVersion, ids...))
	require.NoError(f.t, err)
	return results[0].Position
}

// waitForReadCode waits until a read of stream gives the expected code on every node of realm.
func (f exportFleet) waitForReadCode(realm, stream string, expected api.Code) {
	f.t.Helper()
	for _, name := range f.ListNodeNames(realm) {
		store := f.NewNodeClient(name)
		harness.WaitUntil(f.t, func(ctx context.Context) error {
			if _, err := store.ReadStream(ctx, api.ReadStreamRequest{Stream: stream}); api.CodeOf(err) != expected {
				return api.Errorf(api.CodeInternal, "node %s answers %v for stream %s, expected code %q", name, err, stream, expected)
			}
			return nil
		})
	}
}

// requireExported checks that every node of realm returns stream exactly as headquarters does.
func (f exportFleet) requireExported(realm, stream string) {
	f.t.Helper()
	request := api.ReadStreamRequest{Stream: stream, Limit: api.MaxPageEvents}
	expected := requireAnswer(f.t, f.NewClient("hq").ReadStream, request).Events
	f.WaitForMirror(realm, "hq")
	f.waitForReadCode(realm, stream, "")
	for _, name := range f.ListNodeNames(realm) {
		require.Equal(f.t, expected, requireAnswer(f.t, f.NewNodeClient(name).ReadStream, request).Events, name)
		require.False(f.t, reportsFork(f.FetchStatus(name)), name)
	}
}

// requireNotStored stops realm and searches its disks. The text control must be found, which proves the search.
func (f exportFleet) requireNotStored(realm, control string, texts ...string) {
	f.t.Helper()
	f.Stop(f.ListNodeNames(realm)...)
	for _, name := range f.ListNodeNames(realm) {
		require.True(f.t, f.StoresText(name, "hq", control), "node %s lacks %q", name, control)
		for _, text := range texts {
			require.False(f.t, f.StoresText(name, "hq", text), "node %s stores %q", name, text)
		}
	}
}

func (f exportFleet) waitForLogText(nodeName, text string) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(context.Context) error {
		if !strings.Contains(f.Node(nodeName).ReadLogExcerpt(100), text) {
			return fmt.Errorf("node %s has not logged %q", nodeName, text)
		}
		return nil
	})
}
