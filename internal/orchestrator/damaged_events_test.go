package orchestrator

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// unencodableTime has an offset that encoding/json decodes but does not encode.
const unencodableTime = `"2027-01-01T00:00:00+24:00"`

func (r *testRealm) appendJSON(path, eventType, data string) {
	r.appendRaw(model.StreamPrefix(r.store.Realm)+path, api.NewEvent{Type: eventType, Data: []byte(data)})
}

func TestDamagedMessageDelaysNoLaterOne(t *testing.T) {
	// Each of these characters has six bytes once it is encoded again.
	large := strings.Repeat("<", api.MaxEventBytes/2)
	for name, message := range map[string]string{
		"time":     `{"id":"x","want":{"partition":"hq/a/2","inherited_rank":{"root_time":` + unencodableTime + `}}}`,
		"ancestor": `{"id":"x","want":{"partition":"hq/a/2","inherited_rank":{"ancestors":["` + large + `"]}}}`,
		"cancel":   `{"id":"open","cancel_want":{"message":"` + large + `"}}`,
	} {
		t.Run(name, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
				withoutWorker := newJob("b")
				withoutWorker.Labels = []string{"absent"}
				hq.applyJobs(newJob("a/{n}"), withoutWorker)
				call(t, site.CreateWant, api.CreateWantRequest{ID: "open", Partition: "hq/b"})
				site.appendJSON("outbox/hq", model.TypeMessageSent, message)
				site.build("hq/a/1")
				call(t, site.CancelWant, api.CancelRequest{ID: "open"})
			})
		})
	}
}

func TestDamagedEventStopsNeitherBuildsNorCheckpoints(t *testing.T) {
	for name, appendEvents := range map[string]func(site *testRealm){
		"tick": func(site *testRealm) {
			site.appendJSON("schedule/a", model.TypeScheduleFired, `{"tick":`+unencodableTime+`}`)
		},
		"expiry": func(site *testRealm) {
			site.appendJSON("want/x", model.TypeWantCreated, `{"partition":"hq/a","expires_at":`+unencodableTime+`}`)
		},
		"clock steps": func(site *testRealm) {
			site.stopNode()
			site.appendJSON("want/x", model.TypeWantCreated, `{"partition":"hq/a","ttl":"1h"}`)
			for range 40 {
				site.appendJSON("scheduler/time", model.TypeClockStepped, `{"from":"2300-01-01T00:00:00Z","to":"2000-01-01T00:00:00Z","last_position":1000}`)
			}
			site.startNode()
		},
		"negative slots": func(site *testRealm) {
			site.appendJSON("worker/x", model.TypeWorkerRegistered, `{"nonce":"n","slots":-100}`)
		},
		"overflowing slots": func(site *testRealm) {
			site.appendJSON("worker/x", model.TypeWorkerRegistered, `{"nonce":"n","slots":9223372036854775807}`)
		},
		"taint reason": func(site *testRealm) {
			site.appendJSON("taint/x", model.TypeTaintCreated, `{"partition":"site/a/1","reason":"`+strings.Repeat("<", api.MaxEventBytes/2)+`"}`)
		},
		"format marker": func(site *testRealm) {
			site.appendRaw("site/build/want/x", api.NewEvent{Type: model.TypeWantCreated, Data: []byte(`{}`), Metadata: []byte(`{"build_format": 2}`)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.applyJobs(newJob("a/{n}"))
				site.startWorker("w", 1)
				site.build("site/a/1")
				appendEvents(site)
				for index := range 2 {
					site.foldFrom(nil)
					call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/a/1"})
					site.build(fmt.Sprint("site/a/", index+2))
					site.restartNode()
				}
			})
		})
	}
}

func TestRegistrationsHaveBoundedMemory(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.appendJSON("worker/labels", model.TypeWorkerRegistered, `{"nonce":"n","slots":1,"labels":["a"`+strings.Repeat(`,"a"`, 10_000)+`]}`)
		site.appendJSON("worker/nonce", model.TypeWorkerRegistered, `{"nonce":"`+strings.Repeat("n", 10_000)+`","slots":1}`)
		require.Empty(t, call(t, site.ListWorkers, api.BuildListRequest{}).Workers)

		batch := model.NewBatch("site", "registrations")
		for index := range model.MaxWorkers + 1 {
			batch.AddWorkerEvent(fmt.Sprint(index), model.TypeWorkerRegistered, model.WorkerRegistered{Slots: 1})
		}
		_, err := site.store.Append(t.Context(), batch.Appends()...)
		require.NoError(t, err)
		summary, err := site.SummarizeState(t.Context())
		require.NoError(t, err)
		require.Equal(t, model.MaxWorkers, summary.WorkerCounts[api.WorkerReady])
	})
}

func TestPanicInOneStepOfTheSchedulerDelaysNoOther(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"))
		site.createWant("site/a/1")
		site.settings.Store = panickingStore{site.store, "site/build/partition/a/1"}
		site.restartNode()
		site.startWorker("w", 1)
		id := site.createWant("site/a/2")
		advanceTime(2 * time.Second)
		require.Equal(t, api.WantSatisfied, site.getWant(id).State)
	})
}

// panickingStore panics in a read of stream.
type panickingStore struct {
	api.Store
	stream string
}

func (s panickingStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if request.Stream == s.stream {
		panic("injected")
	}
	return s.Store.ReadStream(ctx, request)
}
