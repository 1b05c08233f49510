package eventlog_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

// generateVersion1Events returns the content of testdata/version1, which uses every column encoding.
func generateVersion1Events() []api.Event {
	events := make([]api.Event, 1030)
	for index := range events {
		events[index] = api.Event{
			NewEvent: api.NewEvent{
				ID: fmt.Sprintf("00000000-0000-4000-8000-%012X", index), Type: "Sampled", Binary: index%7 == 0,
				Data:     fmt.Appendf(nil, `{"sensor":%d,"sequence":"%05d","code":"%0*d"}`, index%9, index, 1+index%3, index*index%11),
				Metadata: []byte(strings.Repeat("m", 1+index%500)),
			},
			Stream: fmt.Sprint("hq/sensor-", index%9), Version: api.Version(index / 9), Position: api.Position(index + 1),
			Time: time.UnixMicro(1.8e15 + int64(index/2*1001)).UTC(), EndsAppend: index%2 == 1,
		}
	}
	return events
}

func TestVersion1FilesAndChainHashStayValid(t *testing.T) {
	events, directory := generateVersion1Events(), t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/version1")))
	stored, err := eventlog.Open(&vfs.OS{}, directory, eventlog.Options{})
	require.NoError(t, err)
	eventlogtest.RequireEvents(t, stored, events)
	_, rewritten := openSyncedLog(t, events)
	require.Equal(t, readMark(t, stored, stored.End()), readMark(t, rewritten, stored.End()))
}

func TestNewerFormatIsRefusedAndLeftUnchanged(t *testing.T) {
	fs, log := openSyncedLog(t, eventlogtest.GenerateSensorEvents(1, 512))
	const versionOffset = 7
	raw := exportOne(t, log, 1)
	raw[versionOffset]++
	require.ErrorIs(t, log.AppendBlock(eventlog.FixPrefix(raw), false), bincodec.ErrNewerFormat)
	for suffix, data := range map[string][]byte{".seg": raw, "tail": bincodec.AppendBytes(nil, bincodec.EncodeEnvelope(2, nil))} {
		image := fs.Clone()
		require.NoError(t, vfs.WriteFileAtomic(image, eventlogtest.ListFiles(t, image, suffix)[0], data))
		usedBytes := image.UsedBytes()
		_, err := eventlog.Open(image, eventlogtest.Directory, eventlog.Options{})
		require.ErrorIs(t, err, bincodec.ErrNewerFormat)
		require.Equal(t, usedBytes, image.UsedBytes())
	}
}

func TestOversizedEventIsRefused(t *testing.T) {
	_, log := openSyncedLog(t, nil)
	require.ErrorContains(t, log.Append(eventlogtest.GenerateBinaryEvents(1, 1, 4<<20)), "position 1")
	require.Zero(t, log.End())
}
