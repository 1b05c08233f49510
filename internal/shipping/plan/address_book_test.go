package plan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMoveDialsAKnownAddressOnceAndThenAll(t *testing.T) {
	var book AddressBook
	all := []string{"one:1", "two:1"}
	book.RecordLink("hq-2", "two:1")
	require.Equal(t, all, book.TakeMoveAddresses("hq-1", all))
	require.Equal(t, all, book.TakeMoveAddresses("", all))
	require.Equal(t, []string{"two:1"}, book.TakeMoveAddresses("hq-2", all))
	require.Equal(t, all, book.TakeMoveAddresses("hq-2", all))
}
