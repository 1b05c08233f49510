package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInvalidStorageSettingsAreRefused(t *testing.T) {
	require.NoError(t, ValidateStorage(Archive{URL: "file:///archive"}, Retention{MaxBytes: 32 << 20, MaxAge: time.Hour}))
	require.ErrorContains(t, ValidateStorage(Archive{}, Retention{MaxBytes: 32<<20 - 1}), "minimum of 33554432")
	require.ErrorContains(t, ValidateStorage(Archive{}, Retention{MaxAge: -time.Hour}), "negative")
	require.ErrorContains(t, ValidateStorage(Archive{URL: "file:///archive", Interval: -time.Hour}, Retention{}), "negative")
	require.ErrorContains(t, ValidateStorage(Archive{URL: "archive"}, Retention{}), "s3://BUCKET/PREFIX")
	require.ErrorContains(t, ValidateStorage(Archive{Interval: time.Hour}, Retention{}), "archive.url")
}
