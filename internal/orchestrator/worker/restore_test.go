package worker_test

import (
	"context"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/worker"
)

// restoringStore sends the append of a run's success, and all later ones, to a restored realm.
// The backup precedes the first append with an event of backupType.
type restoringStore struct {
	*buildtest.Store
	t          *testing.T
	backupType string

	mutex    sync.Mutex
	backup   buildtest.Backup
	restored *buildtest.Store
}

func (s *restoringStore) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.backup == nil && buildtest.HasEventType(appends, s.backupType) {
		s.backup = s.CreateBackup()
	}
	if s.restored == nil && buildtest.HasEventType(appends, model.TypeRunSucceeded) {
		s.restored = buildtest.NewStore(s.t, s.Realm, time.Now)
		s.restored.Restore(s.t, s.backup)
	}
	if s.restored != nil {
		return s.restored.Append(ctx, appends...)
	}
	return s.Store.Append(ctx, appends...)
}

// reportToRestoredRealm runs script as the job of site/a, and returns the restored realm once the worker has stopped.
func reportToRestoredRealm(t *testing.T, backupType, script string) model.Reader {
	f := newFixture(t, 0)
	store := &restoringStore{Store: f.store, t: t, backupType: backupType}
	f.startJob("a", script)
	err := worker.Run(f.ctx, worker.Config{Store: store, Name: "w", Slots: 1, Endpoint: "node:1", WorkDirectory: filepath.Join(f.directory, "work")})
	require.ErrorContains(t, err, "has another history")
	return func(request api.ReadStreamRequest) (api.StreamPage, error) {
		return store.restored.ReadStream(f.ctx, request)
	}
}

func TestLogHasEachLineOnceIfTheResultReachesARestoredRealm(t *testing.T) {
	t.Parallel()
	// The end of a long log is stored only with the result.
	reader := reportToRestoredRealm(t, model.TypeRunSucceeded, "head -c 200000 /dev/zero; echo last line")
	head, err := reader.ReadPartition("site/a")
	require.NoError(t, err)
	require.Equal(t, api.PartitionBuilt, head.State)
	var log strings.Builder
	require.NoError(t, reader.VisitEvents(model.KindLog.Stream("site", head.RunID), 0, func(event api.Event) (bool, error) {
		log.Write(event.Data)
		return true, nil
	}))
	require.Equal(t, 1, strings.Count(log.String(), "last line"))
}

func TestRunDoesNotSucceedIfARestoreHasLostAPartOfItsOutput(t *testing.T) {
	t.Parallel()
	reader := reportToRestoredRealm(t, model.TypeOutputChunk, `head -c 600000 /dev/zero > "$REALMLOG_OUTPUT"`)
	head, err := reader.ReadPartition("site/a")
	require.NoError(t, err)
	require.Equal(t, api.PartitionBuilding, head.State)
}
