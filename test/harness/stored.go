package harness

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/tailjournal"
	"github.com/kolvana/realmlog/internal/node"
)

// EditConfig rewrites the configuration files of the named nodes. Each takes effect at the node's next start.
func (f *Fleet) EditConfig(edit func(*node.Config), nodeNames ...string) {
	for _, name := range nodeNames {
		config, err := node.LoadConfig(f.Node(name).ConfigPath)
		require.NoError(f.t, err)
		edit(&config)
		data, err := yaml.Marshal(config)
		require.NoError(f.t, err)
		require.NoError(f.t, os.WriteFile(f.Node(name).ConfigPath, data, 0o600))
	}
}

// ReadStoredMirrors returns every row of the mirrors and archives of origin on the disk
// of a stopped node, including placeholders and what is not committed.
func (f *Fleet) ReadStoredMirrors(nodeName, origin string) (events []api.Event) {
	storeDirectory := filepath.Join(f.CopyData(nodeName), "store")
	directories, err := filepath.Glob(filepath.Join(storeDirectory, "mirrors", origin+".*"))
	require.NoError(f.t, err)
	journal, err := tailjournal.Open(&vfs.OS{}, filepath.Join(storeDirectory, "journal"), tailjournal.Options{})
	require.NoError(f.t, err)
	for _, directory := range directories {
		log, err := eventlog.Open(&vfs.OS{}, directory, eventlog.Options{Journal: journal.SelectLog(filepath.Base(directory))})
		require.NoError(f.t, err)
		for position := api.Position(1); position <= log.End(); {
			block, err := log.ReadBlock(position, eventlog.AllColumns)
			require.NoError(f.t, err)
			for index := range block.Len() {
				events = append(events, block.Event(index))
			}
			position = block.Last() + 1
		}
		require.NoError(f.t, log.Close())
	}
	return events
}

// StoresText reports whether a stopped node has text in any file, or in any field of its decoded mirrors of origin.
func (f *Fleet) StoresText(nodeName, origin, text string) (isStored bool) {
	search := func(data []byte) { isStored = isStored || bytes.Contains(data, []byte(text)) }
	for _, stored := range f.ReadStoredMirrors(nodeName, origin) {
		search([]byte(stored.Stream + stored.ID + stored.Type + string(stored.Data) + string(stored.Metadata)))
	}
	require.NoError(f.t, filepath.WalkDir(f.Node(nodeName).DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		search(data)
		return err
	}))
	return isStored
}
