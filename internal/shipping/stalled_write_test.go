package shipping

import (
	"strings"
	"sync"
	"testing"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

// frozenFS blocks the writes to mirrors while gate is locked.
type frozenFS struct {
	vfs.FS
	gate sync.RWMutex
}

type frozenFile struct {
	vfs.File
	gate *sync.RWMutex
}

func (f *frozenFS) Create(path string) (vfs.File, error) {
	return f.openFile(f.FS.Create, path)
}

func (f *frozenFS) Open(path string) (vfs.File, error) { return f.openFile(f.FS.Open, path) }

func (f *frozenFS) openFile(open func(string) (vfs.File, error), path string) (vfs.File, error) {
	file, err := open(path)
	if err == nil && strings.Contains(path, "/mirrors/") {
		file = frozenFile{file, &f.gate}
	}
	return file, err
}

func (f frozenFile) WriteAt(data []byte, offset int64) (int, error) {
	f.gate.RLock()
	defer f.gate.RUnlock()
	return f.File.WriteAt(data, offset)
}

func TestNodeWhoseMirrorWriteHangsIsNotEligible(t *testing.T) {
	t.Parallel()
	disk := &frozenFS{FS: vfs.NewMemory()}
	hq := startRealm(t, Config{Realm: "hq", FS: disk}, nil)
	site := startRealm(t, Config{Realm: "site", Uplinks: []Uplink{hq.makeUplink()}}, nil)
	hq.waitForMirror(site)
	disk.gate.Lock()
	unfreeze := sync.OnceFunc(disk.gate.Unlock)
	defer unfreeze()
	site.appendRandom(1, 100)
	waitUntil(t, func() bool { return !hq.view.Load().Local.Eligible })
	unfreeze()
	hq.waitForMirror(site)
}
