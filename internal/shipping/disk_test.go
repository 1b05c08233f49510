package shipping

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

func TestNodeCountsAsFullWhileItsMirrorGetsNoSpace(t *testing.T) {
	t.Parallel()
	for name, failedOperation := range map[string]vfs.Operation{"no inodes": vfs.OperationCreate, "quota": vfs.OperationWrite} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hq := startRealm(t, Config{Realm: "hq"}, nil)
			disk := hq.config.FS.(*vfs.Memory)
			// The files of the WAL are preallocated.
			disk.SetHook(func(operation vfs.Operation, path string) error {
				if operation == failedOperation && !strings.Contains(path, "/raft/") {
					return syscall.ENOSPC
				}
				return nil
			})
			site := startRealm(t, Config{Realm: "site", Uplinks: []Uplink{hq.makeUplink()}}, nil)
			site.appendRandom(100, 4000)
			waitUntil(t, func() bool {
				local := hq.view.Load().Local
				return local.IsFull && !local.Eligible
			})
			var refusal error
			hq.store.Append(makeAppend("hq/random", 1, 1), func(_ []api.AppendResult, err error) { refusal = err })
			require.Equal(t, api.CodeDiskFull, api.CodeOf(refusal))
			require.ErrorContains(t, refusal, "quota")

			disk.SetHook(nil)
			hq.waitForMirror(site)
			waitUntil(t, func() bool { return !hq.store.DiskFull() })
		})
	}
}

func TestNodeIsNotEligibleWhileWritesToItsMirrorFail(t *testing.T) {
	t.Parallel()
	for _, failedOperation := range []vfs.Operation{vfs.OperationCreate, vfs.OperationWrite} {
		t.Run(string(failedOperation), func(t *testing.T) {
			t.Parallel()
			hq := startRealm(t, Config{Realm: "hq"}, nil)
			waitUntil(t, func() bool { return hq.view.Load().Local.Eligible })
			disk := hq.config.FS.(*vfs.Memory)
			disk.SetHook(func(operation vfs.Operation, path string) error {
				if operation == failedOperation && strings.Contains(path, "/mirrors/") && strings.HasSuffix(path, ".seg") {
					return syscall.EIO
				}
				return nil
			})
			site := startRealm(t, Config{Realm: "site", Uplinks: []Uplink{hq.makeUplink()}}, nil)
			site.appendRandom(100, 4000)
			waitUntil(t, func() bool { return !hq.view.Load().Local.Eligible })

			disk.SetHook(nil)
			hq.waitForMirror(site)
			waitUntil(t, func() bool { return hq.view.Load().Local.Eligible })
		})
	}
}
