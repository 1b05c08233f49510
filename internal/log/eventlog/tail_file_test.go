package eventlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
)

func TestPayloadOfAnEarlierTailIsNotANewerFormat(t *testing.T) {
	mark := event.Mark{Position: blockEvents}
	valid, payload := appendTailRecord(nil, mark, nil), bincodec.EncodeEnvelope(formatVersion+1, []byte("event data"))
	tail, validBytes, err := decodeTailFile(bincodec.AppendBytes(valid, payload))
	require.NoError(t, err)
	require.Equal(t, mark, tail.previous)
	require.Len(t, valid, validBytes)

	_, _, err = decodeTailFile(bincodec.AppendBytes(nil, payload))
	require.ErrorIs(t, err, bincodec.ErrNewerFormat)
}
