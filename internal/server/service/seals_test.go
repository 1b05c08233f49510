package service_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/server/service"
)

func TestSealOfABuildStreamThatNeverEndsIsRefused(t *testing.T) {
	backend := service.New(service.Config{Store: isolatedStore{}, Shipper: failingShipper{}})
	for stream, expected := range map[string]api.Code{
		"site-01/build/scheduler/epoch": api.CodeInvalidArgument, "site-01/build/partition/a/1": api.CodeInvalidArgument,
		"site-01/build/taint/x": "", "site-01/scheduler/epoch": "",
	} {
		appends := newAppend(stream, nil)
		appends[0].Events[0].Seal = true
		var refusal error
		backend.AppendAsync(t.Context(), []event.AppendRequest{{Appends: appends}}, func(_ uint64, _ []api.AppendResult, err error) { refusal = err })
		require.Equal(t, expected, api.CodeOf(refusal), stream)
	}
}
