package backup

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func buildBackup(t testing.TB) []byte {
	hq := machinetest.NewRealm(t, "hq", 520)
	hq.Mirror(machinetest.NewRealm(t, "site", 20), 10)
	manifest, logs, err := hq.View().PlanBackup(api.BackupRequest{})
	require.NoError(t, err)
	var output bytes.Buffer
	require.NoError(t, Write(&output, Header{Manifest: manifest, IsFull: true}, func(logIndex int, buffer []byte, positions eventlog.Range) ([]byte, api.Position, error) {
		return logs[logIndex].Export(buffer, positions, 1<<20)
	}))
	return output.Bytes()
}

func TestEveryTruncationAndEveryChangedByteIsDetected(t *testing.T) {
	data := buildBackup(t)
	header, err := Check(bytes.NewReader(data))
	require.NoError(t, err)
	require.EqualValues(t, 521, header.Manifest.OwnMark.Position)
	for offset := range data {
		changed := slices.Clone(data)
		changed[offset] ^= 1 << (offset % 8)
		for _, invalid := range [][]byte{changed, data[:offset], slices.Concat(data, data[offset:])} {
			_, err := Check(bytes.NewReader(invalid))
			require.ErrorIs(t, err, ErrInvalid, "offset %d", offset)
		}
	}
}

func TestFormatVersion1IsReadWithoutTheFullBackupFlag(t *testing.T) {
	reader, err := NewReader(bytes.NewReader(buildBackup(t)))
	require.NoError(t, err)
	require.True(t, reader.IsFull)
	envelope := bincodec.EncodeEnvelope(1, bincodec.AppendBytes([]byte{0}, reader.Manifest.Encode()))
	header, err := Check(io.MultiReader(bytes.NewReader(bincodec.AppendBytes([]byte(magic), envelope)), reader.input))
	require.NoError(t, err)
	require.False(t, header.IsFull)
	require.Equal(t, reader.Manifest, header.Manifest)
}

func FuzzCheck(f *testing.F) {
	f.Add(buildBackup(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if header, err := Check(bytes.NewReader(data)); err == nil {
			require.Less(t, header.After, header.Manifest.OwnMark.Position)
		}
	})
}

func TestOnlyASalvageHasHeaderFieldsThatThePreviousReleaseRefuses(t *testing.T) {
	data := buildBackup(t)
	header, err := Check(bytes.NewReader(data))
	require.NoError(t, err)
	payload := bincodec.AppendBool(bincodec.AppendBytes([]byte{0}, header.Manifest.Encode()), true)
	require.True(t, bytes.HasPrefix(data, appendFrame([]byte(magic), payload)))
}
