package kafkaapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBrokerIDsAreDistinctAndStartWithAZeroByte(t *testing.T) {
	namesByID := map[int32]string{}
	for index := range 200 {
		name := fmt.Sprint("hq-", index)
		created, err := newBroker(name, "localhost:9092")
		require.NoError(t, err)
		require.Zero(t, created.id>>24, name)
		require.NotContains(t, namesByID, created.id, name)
		namesByID[created.id] = name
	}
}
