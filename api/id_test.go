package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewIDsAreAscendingUUIDsOfVersion7(t *testing.T) {
	ids := []string{NewID(), NewID(), NewID()}
	require.IsIncreasing(t, ids)
	require.Regexp(t, `^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$`, ids[0])
}
