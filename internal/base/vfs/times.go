package vfs

// Times describes the timestamps of a file. They are durable only after FS.SyncTimes.
type Times struct {
	// ModifiedSeconds is the modification time in Unix seconds.
	ModifiedSeconds int64
	// ChangedAfterWrite means that the change time differs from the modification time. A write
	// makes them equal. Rename, link, chmod, chown and every way of restoring a timestamp do not.
	ChangedAfterWrite bool
}

// Times implements FS. Each write advances the modification time by a second.
func (m *Memory) Times(path string) (times Times, err error) {
	err = m.runOnInode("", path, path, func(node *inode) error {
		times = node.times
		return nil
	})
	return times, err
}

// SetModified implements FS.
func (m *Memory) SetModified(path string, seconds int64) error {
	return m.runOnInode(OperationSetModified, path, path, func(node *inode) error {
		node.times = Times{ModifiedSeconds: seconds, ChangedAfterWrite: true}
		return nil
	})
}

// SyncTimes implements FS.
func (m *Memory) SyncTimes(path string) error {
	return m.runOnInode(OperationSyncTimes, path, path, func(node *inode) error {
		node.durableTimes = node.times
		return nil
	})
}
