package machine

import (
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// WithRemoteMirrors returns a copy of v that reads a mirror through the peers if the local copy is behind the watermark.
func (v *View) WithRemoteMirrors() *View {
	remote := *v
	remote.usesRemoteMirrors = true
	return &remote
}

// openRemoteLog returns a log of history that stores no event, and reads all up to the watermark through its Locator.
// The local copy cannot do that, because its unverified end must stay: a watermark in flight may count on it.
func (m *Machine) openRemoteLog(history *History) (log *indexedlog.Log, err error) {
	err = m.withMirror(history, func(local *mirror) (err error) {
		if local.remote == nil {
			remote := &mirror{locator: mirrorLocator{machine: m, realm: history.Realm}}
			remote.log, err = indexedlog.Open(vfs.NewMemory(), history.LogName(), indexedlog.Options{Resources: m.config.Resources, Locator: &remote.locator})
			if err != nil {
				return err
			}
			local.remote, remote.locator.log = remote, remote.log
		}
		remote := local.remote
		if remote.locator.End() <= history.Watermark.Position {
			remote.locator.latest.Store(history)
		}
		remote.useCheckpoint(history.Deleted)
		log = remote.log
		if floor := history.Deleted.Floor; floor.Position > log.End() {
			return log.SkipTo(floor)
		}
		return nil
	})
	return log, err
}
