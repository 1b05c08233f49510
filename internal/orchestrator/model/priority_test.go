package model_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestOnlyAppendsOfTheSchedulerAndOfLeasesHaveControlPriority(t *testing.T) {
	run := model.KindRun.Stream("site", "1")
	for _, test := range []struct {
		streams  []string
		expected bool
	}{
		{[]string{run}, true},
		{[]string{model.KindWorker.Stream("site", "a")}, true},
		{[]string{model.KindWant.Stream("site", "1"), model.EpochStream("site")}, true},
		{[]string{model.KindWant.Stream("site", "1")}, false},
		{[]string{run, model.KindOutput.Stream("site", "1")}, false},
		{[]string{run, model.KindCopy.Stream("site", "1/1")}, false},
		{[]string{model.KindLog.Stream("site", "1"), run}, false},
		{[]string{run, "site/sensor/1"}, false},
		{[]string{"site/app/build/run/1"}, false},
	} {
		var appends []api.StreamAppend
		for _, stream := range test.streams {
			appends = append(appends, api.StreamAppend{Stream: stream, Events: []api.NewEvent{{ID: "1", Type: "T"}}})
		}
		require.Equal(t, test.expected, event.IsControlAppend(appends), test.streams)
		require.True(t, event.MayHaveControlAppend(event.EncodeAppends(nil, appends)))
	}
}
