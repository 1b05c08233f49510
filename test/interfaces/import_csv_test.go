package interfaces

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEditedCSVWithAnIDFieldCreatesNoDuplicates(t *testing.T) {
	t.Parallel()
	local, node := startSingleNode(t)
	path := filepath.Join(t.TempDir(), "Readings.CSV")
	for _, step := range [][2]string{
		{"17;09:00;21.4\n17;09:05;21.5\n", "^2 events appended, 0 already stored"},
		{"17;09:10;21.6\n17;09:05;21.5\n18;09:05;3\n", "^2 events appended, 1 already stored"},
		{"17;09:05;21.5\n17;09:00;99\n", "stopped at line 3: event_id_conflict"},
	} {
		require.NoError(t, os.WriteFile(path, []byte("sensor;time;value\n"+step[0]), 0o600))
		result := local.RunCommand("hq", "append", "hq/sensor/", "--file", path, "--delimiter", ";", "--type", "Reading",
			"--stream-field", "sensor", "--id-field", "time", "--number-column", "value")
		require.Regexp(t, step[1], result.Stdout+result.Stderr)
	}
	events := node.get(t, "/v1/streams/hq/sensor/17").Events
	require.Len(t, events, 3)
	require.JSONEq(t, `{"sensor":"17","time":"09:10","value":21.6}`, string(events[2].Data))
}
