package harness

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
)

// ReleaseFormat is the highest format version that the previous release supports.
const ReleaseFormat = format.V1

// ReleaseBinary returns a program that runs the previous release: $REALMLOG_RELEASE_BINARY,
// or else the result of `make build-release`. Without either it skips the test.
func ReleaseBinary(t testing.TB) string {
	t.Helper()
	binary := os.Getenv("REALMLOG_RELEASE_BINARY")
	if binary == "" {
		binary = findEarlierBinary(t, "realmlog")
	}
	return WrapReleaseBinary(t, binary)
}

// FindFormat2Binary returns the binary of the commit that froze format version 2. Without `make build-release` it skips the test.
func FindFormat2Binary(t testing.TB) string {
	t.Helper()
	return findEarlierBinary(t, "realmlog-format2")
}

func findEarlierBinary(t testing.TB, name string) string {
	t.Helper()
	moduleDirectory, err := findModuleDirectory()
	require.NoError(t, err)
	binary := filepath.Join(moduleDirectory, ".tools", "release", name)
	if _, err := os.Stat(binary); err != nil {
		t.Skipf("requires `make build-release`: %v", err)
	}
	return binary
}

// WrapReleaseBinary returns a program that runs binary without the configuration keys that the previous release refuses.
func WrapReleaseBinary(t testing.TB, binary string) string {
	t.Helper()
	moduleDirectory, err := findModuleDirectory()
	require.NoError(t, err)
	require.FileExists(t, binary)
	launcher, script := filepath.Join(t.TempDir(), "realmlog"), filepath.Join(moduleDirectory, "test", "harness", "testdata", "run-release.sh")
	require.NoError(t, errors.Join(os.Symlink(script, launcher), os.Symlink(binary, launcher+".target")))
	return launcher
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
