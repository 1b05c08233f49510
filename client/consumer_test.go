package client_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
)

// consumerFixture runs the consumers of one name in virtual time.
type consumerFixture struct {
	t     *testing.T
	store *buildtest.Store
}

func runConsumerTest(t *testing.T, test func(t *testing.T, f consumerFixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, consumerFixture{t, buildtest.NewStore(t, "hq", time.Now)}) })
}

func selectReadings() api.ReadEventsRequest {
	return api.ReadEventsRequest{Filter: api.Filter{Types: []string{"Reading"}}}
}

func (f consumerFixture) appendReadings(ids ...string) {
	for _, id := range ids {
		_, err := f.store.Append(f.t.Context(), api.StreamAppend{
			Stream: "hq/sensor", ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: id, Type: "Reading", Data: []byte("{}")}},
		})
		require.NoError(f.t, err)
	}
}

// testConsumer is a consumer that has received all its events.
type testConsumer struct {
	*client.Consumer
	events   []api.Event
	eventIDs []string
}

func (f consumerFixture) openConsumer(request api.ReadEventsRequest) *testConsumer {
	opened, err := client.OpenConsumer(f.t.Context(), f.store, "warehouse", request)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = opened.Close() })
	consumer := &testConsumer{Consumer: opened}
	for page, err := range opened.ReadPages(f.t.Context()) {
		require.NoError(f.t, err)
		for _, event := range page.Events {
			consumer.events, consumer.eventIDs = append(consumer.events, event), append(consumer.eventIDs, event.ID)
		}
	}
	return consumer
}

// acknowledgeNext returns once the consumer has tried to save the cursor of its next event.
func (c *testConsumer) acknowledgeNext() {
	c.Acknowledge(c.events[0])
	c.events = c.events[1:]
	time.Sleep(time.Minute)
}

// killDuringSave ends consumer while its next save is in flight, and returns a function that commits that save.
func (f consumerFixture) killDuringSave(consumer *testConsumer) (commitLateSave func() error) {
	f.store.Intercept(func(_ []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
		commitLateSave = func() error {
			_, err := commit()
			return err
		}
		return nil, api.Errorf(api.CodeOutcomeUnknown, "injected timeout")
	})
	defer f.store.Intercept(nil)
	consumer.acknowledgeNext()
	require.Error(f.t, consumer.Close())
	return commitLateSave
}

func TestConsumerKeepsTheSinceOfAFirstRunThatSavedNoCursor(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		openFromNow := func(eventType string) *testConsumer {
			time.Sleep(time.Second)
			return f.openConsumer(api.ReadEventsRequest{Filter: api.Filter{Types: []string{eventType}, Since: time.Now()}})
		}
		require.NoError(t, openFromNow("Misspelled").Close())
		f.appendReadings("a")
		require.NoError(t, openFromNow("Reading").Close())
		f.appendReadings("b", "c")
		require.Equal(t, []string{"b", "c"}, openFromNow("Reading").eventIDs)
		require.Equal(t, []string{"b", "c"}, f.openConsumer(selectReadings()).eventIDs)
		openFromNow("Reading").acknowledgeNext()
		require.Equal(t, []string{"c"}, openFromNow("Reading").eventIDs)
	})
}

func TestNewConsumerAdoptsASinceThatCommitsBeforeItsOwn(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		earlier, later := selectReadings(), selectReadings()
		earlier.Filter.Since, later.Filter.Since = time.Now(), time.Now().Add(time.Hour)
		f.appendReadings("a")
		f.store.Intercept(func(_ []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
			f.store.Intercept(nil)
			f.openConsumer(earlier)
			return commit()
		})
		require.Equal(t, []string{"a"}, f.openConsumer(later).eventIDs)
	})
}

func TestConsumerWithoutACursorAcceptsAndKeepsAnEarlierSince(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		earlier, later := selectReadings(), selectReadings()
		earlier.Filter.Since, later.Filter.Since = time.Now(), time.Now().Add(time.Hour)
		f.appendReadings("a")
		require.Empty(t, f.openConsumer(later).eventIDs)
		require.Equal(t, []string{"a"}, f.openConsumer(earlier).eventIDs)
		require.Equal(t, []string{"a"}, f.openConsumer(later).eventIDs)
	})
}

func TestConsumerDoesNotOverwriteAnEarlierSince(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		earlier, later := selectReadings(), selectReadings()
		earlier.Filter.Since, later.Filter.Since = time.Now(), time.Now().Add(time.Hour)
		f.appendReadings("a")
		require.NoError(t, f.openConsumer(later).Close())
		time.Sleep(2 * time.Hour)
		f.appendReadings("b")
		narrower := f.openConsumer(later)
		require.NoError(t, f.openConsumer(earlier).Close())
		narrower.acknowledgeNext()
		require.Equal(t, []string{"a", "b"}, f.openConsumer(earlier).eventIDs)
		require.ErrorContains(t, narrower.Close(), "another process")
	})
}

// restoredStore reports version 0 of each stream as an event of an earlier history.
type restoredStore struct{ api.Store }

func (s restoredStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	page, err := s.Store.ReadStream(ctx, request)
	if err == nil && page.Events[0].Version == 0 {
		page.Events[0].History++
	}
	return page, err
}

func TestConfirmationOfARestoreSucceedsAfterALateSaveOfAnEarlierAttempt(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		f.appendReadings("a", "b")
		original := f.openConsumer(selectReadings())
		original.acknowledgeNext()
		require.NoError(t, original.Close())
		request := selectReadings()
		page, err := f.store.ReadEvents(t.Context(), request)
		require.NoError(t, err)
		request.History = page.History

		f.store.Intercept(func(_ []api.StreamAppend, commitLateSave func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
			f.store.Intercept(func(_ []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
				f.store.Intercept(nil)
				_, err := commitLateSave()
				require.NoError(t, err)
				return commit()
			})
			return nil, api.Errorf(api.CodeOutcomeUnknown, "injected timeout")
		})
		_, err = client.OpenConsumer(t.Context(), restoredStore{f.store}, "warehouse", request)
		require.Equal(t, api.CodeOutcomeUnknown, api.CodeOf(err))
		confirmed, err := client.OpenConsumer(t.Context(), restoredStore{f.store}, "warehouse", request)
		require.NoError(t, err)
		require.NoError(t, confirmed.Close())
		require.Equal(t, []string{"b"}, f.openConsumer(selectReadings()).eventIDs)
	})
}

// lateExportStore gives the event "late" an earlier time than its predecessors, as a filtered copy does after a new export.
type lateExportStore struct {
	api.Store
	lateTime time.Time
}

func (s lateExportStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	until := request.Filter.Until
	if until.Unix() > 0 {
		request.Filter.Until = time.Time{}
	}
	page, err := s.Store.ReadEvents(ctx, request)
	for index := range page.Events {
		if page.Events[index].ID == "late" {
			page.Events[index].Time = s.lateTime
		}
	}
	page.Events = slices.DeleteFunc(page.Events, func(event api.Event) bool { return !until.IsZero() && !event.Time.Before(until) })
	return page, err
}

func TestConsumerWithUntilSkipsNoEventBeforeALateExport(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		store := lateExportStore{f.store, time.Now()}
		f.appendReadings("early")
		time.Sleep(time.Hour)
		f.appendReadings("recent", "late")
		var receivedIDs []string
		for _, age := range []time.Duration{time.Minute, time.Hour / 2, 2 * time.Hour} {
			request := selectReadings()
			request.Realm, request.Filter.Until = "hq", store.lateTime.Add(age)
			consumer, err := client.OpenConsumer(t.Context(), store, "warehouse", request)
			require.NoError(t, err)
			for page, err := range consumer.ReadPages(t.Context()) {
				require.NoError(t, err)
				for _, event := range page.Events {
					require.Less(t, event.Time, request.Filter.Until)
					receivedIDs = append(receivedIDs, event.ID)
					consumer.Acknowledge(event)
				}
			}
			require.NoError(t, consumer.Close())
		}
		require.Equal(t, []string{"early", "recent", "late"}, receivedIDs)
	})
}

// filteredCopyStore refuses a position with a history, as a restored site does for its filtered copy.
type filteredCopyStore struct{ api.Store }

func (s filteredCopyStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if request.After > 0 && request.Token == "" && request.History != api.CurrentHistory {
		return api.EventPage{}, api.Errorf(api.CodeFailedPrecondition, "the position may be of another copy")
	}
	return s.Store.ReadEvents(ctx, request)
}

func TestConsumerContinuesAnOldSaveWithTheTokenOfItsEvent(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		f.appendReadings("a", "b")
		request := selectReadings()
		request.Realm = "hq"
		page, err := f.store.ReadEvents(t.Context(), request)
		require.NoError(t, err)
		data := fmt.Appendf(nil, `{"cursor":%d,"event_time":%q,"realm":"hq","types":["Reading"]}`, page.Events[0].Cursor, page.Events[0].Time.Format(time.RFC3339Nano))
		_, err = f.store.Append(t.Context(), api.StreamAppend{
			Stream: "hq/consumer/warehouse", ExpectedVersion: api.NoStream, Events: []api.NewEvent{{ID: "1", Type: "ConsumerCursorSaved", Data: data}},
		})
		require.NoError(t, err)
		consumer, err := client.OpenConsumer(t.Context(), filteredCopyStore{f.store}, "warehouse", request)
		require.NoError(t, err)
		defer consumer.Close()
		for page, err := range consumer.ReadPages(t.Context()) {
			require.NoError(t, err)
			require.Len(t, page.Events, 1)
			require.Equal(t, "b", page.Events[0].ID)
		}
	})
}

// trimmedStore has deleted the events up to floor.
type trimmedStore struct {
	api.Store
	floor api.Cursor
}

func (s trimmedStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if token, _ := history.DecodeToken(request.Token); max(token.Cursor, request.After) < s.floor {
		return api.EventPage{}, api.Errorf(api.CodeEventsDeleted, "injected deletion")
	}
	return s.Store.ReadEvents(ctx, request)
}

func TestConsumerDoesNotReadAgainTheEventsThatItsFilterHasSkipped(t *testing.T) {
	for _, earlierIDs := range [][]string{nil, {"a"}} {
		runConsumerTest(t, func(t *testing.T, f consumerFixture) {
			f.appendReadings(earlierIDs...)
			var floor api.Cursor
			for range 100 {
				results, err := f.store.Append(t.Context(), api.StreamAppend{Stream: "hq/other", ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: api.NewID(), Type: "Other"}}})
				require.NoError(t, err)
				floor = api.Cursor(results[0].Position)
			}
			unacknowledged := f.openConsumer(selectReadings())
			require.NoError(t, unacknowledged.Close())
			current := f.openConsumer(selectReadings())
			require.Equal(t, earlierIDs, current.eventIDs)
			for range earlierIDs {
				current.acknowledgeNext()
			}
			require.NoError(t, current.Close())

			f.appendReadings("b")
			restarted, err := client.OpenConsumer(t.Context(), trimmedStore{f.store, floor}, "warehouse", selectReadings())
			require.NoError(t, err)
			defer restarted.Close()
			for page, err := range restarted.ReadPages(t.Context()) {
				require.NoError(t, err)
				require.Len(t, page.Events, 1)
			}
			if earlierIDs == nil {
				require.Len(t, f.openConsumer(api.ReadEventsRequest{Filter: api.Filter{Types: []string{"Other"}}}).eventIDs, 100, "a consumer without a cursor can change its selection")
			}
		})
	}
}

func TestScanOfAConsumerWithoutACursorAppliesOnlyToTheSameStart(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		f.appendReadings("a")
		for range 100 {
			_, err := f.store.Append(t.Context(), api.StreamAppend{Stream: "hq/other", ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: api.NewID(), Type: "Other"}}})
			require.NoError(t, err)
		}
		request := selectReadings()
		request.After = 10
		require.NoError(t, f.openConsumer(request).Close())
		require.Equal(t, []string{"a"}, f.openConsumer(selectReadings()).eventIDs)
		restarted, err := client.OpenConsumer(t.Context(), trimmedStore{f.store, 100}, "warehouse", request)
		require.NoError(t, err)
		require.NoError(t, restarted.Close())
	})
}

func TestFirstSinceAppliesAfterARunThatOnlyScanned(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		for range 100 {
			_, err := f.store.Append(t.Context(), api.StreamAppend{Stream: "hq/other", ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: api.NewID(), Type: "Other"}}})
			require.NoError(t, err)
		}
		request := selectReadings()
		require.NoError(t, f.openConsumer(request).Close())
		f.appendReadings("a")
		request.Filter.Since = time.Now().Add(time.Hour)
		require.Empty(t, f.openConsumer(request).eventIDs)
	})
}
