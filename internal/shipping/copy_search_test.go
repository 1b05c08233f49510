package shipping

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/store/restoreplan"
)

func (r *testRealm) searchCopies(ctx context.Context) []api.LogCopy {
	copies, _ := r.SearchCopies(ctx, store.CopySearch{
		Mark: event.Mark{Position: 1 << 40}, IsFullBackup: true,
		UseMirrors: func([]restoreplan.LinkedMirror) error { return nil }, ObserveClock: func(string, time.Duration) {},
	})
	return copies
}

func TestSearchNamesAStandbyThatHasNotDialed(t *testing.T) {
	t.Parallel()
	silent := startRealm(t, Config{Realm: "standby"}, nil)
	headquarters := startRealm(t, Config{Realm: "hq", Failover: plan.Failover{Primary: "hq", Standby: "standby", Addresses: []string{silent.linkAddress}}}, nil)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.Equal(t, []api.LogCopy{{Realm: "standby", State: api.CopyNoAnswer}}, headquarters.searchCopies(ctx))
}

func TestSearchDialsTheOtherDataCentre(t *testing.T) {
	t.Parallel()
	promoted, demoted := startRealm(t, Config{Realm: "hq"}, nil), startRealm(t, Config{Realm: "standby"}, nil)
	uplink := Uplink{Realm: "hq", Addresses: []string{demoted.linkAddress}, StandbyAddresses: []string{promoted.linkAddress}}
	site := startRealm(t, Config{Realm: "site", Uplinks: []Uplink{uplink}}, nil)
	// A search gives up after copyAnswerTimeout, also on a stalled host.
	waitUntil(t, func() bool { return site.searchCopies(t.Context())[0].State != api.CopyNoAnswer })
}
