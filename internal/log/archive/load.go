package archive

import (
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// OpenEvents returns log for reads of its blocks, each of which needs only its own object. The result needs no Close.
func (r *Reader) OpenEvents(log Log) (*indexedlog.Log, error) {
	return indexedlog.Open(vfs.NewMemory(), "/log", indexedlog.Options{Locator: r.OpenLog(log)})
}

// LoadLog returns all of log, with its pieces in memory. The result needs no Close.
func (r *Reader) LoadLog(log Log) (*indexedlog.Log, error) {
	loaded, err := r.OpenEvents(log)
	if err == nil && log.Catalog.End.Position > 0 {
		err = loaded.SkipTo(log.Catalog.End)
	}
	for blocks := []byte(nil); err == nil && loaded.End() < log.End().Position; {
		if blocks, _, err = loaded.Export(blocks[:0], eventlog.Range{First: loaded.End() + 1, Last: log.End().Position}, eventlog.MaxFetchBytes); err == nil {
			err = loaded.AppendUnindexed(blocks, false)
		}
	}
	return loaded, err
}
