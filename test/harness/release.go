package harness

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
)

// ReleaseFormat is the highest format version that the previous release supports.
const ReleaseFormat = format.V3

// ReleaseBinary returns the binary of the previous release. Without `make build-release` it skips the test.
func ReleaseBinary(t testing.TB) string {
	t.Helper()
	return FindReleaseBinary(t, ReleaseFormat)
}

// FindReleaseBinary is ReleaseBinary for the release whose highest format version is version.
func FindReleaseBinary(t testing.TB, version format.Version) string {
	t.Helper()
	moduleDirectory, err := findModuleDirectory()
	require.NoError(t, err)
	binary := filepath.Join(moduleDirectory, ".tools", "release", fmt.Sprintf("realmlog-format%d", version))
	if _, err := os.Stat(binary); err != nil {
		t.Skipf("requires `make build-release`: %v", err)
	}
	return binary
}

// ReplaceBinary stops the named nodes and workers and starts them with executable. It does not wait for readiness.
func (f *Fleet) ReplaceBinary(executable string, names ...string) {
	f.Stop(names...)
	for _, name := range names {
		f.Process(name).SetExecutable(executable)
	}
	f.Restart(names...)
}

// WaitForFormat waits until every running, unpaused node of realm reports the format version expected.
func (f *Fleet) WaitForFormat(realm string, expected format.Version) {
	f.t.Helper()
	for _, name := range f.listActiveNodeNames(realm) {
		f.WaitForStatus(name, func(status api.Status) bool { return status.FormatVersion == int(expected) })
	}
}
