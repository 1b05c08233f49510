package store

import (
	"cmp"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	// The forecast uses the samples of a day, so that it does not follow the daily peak.
	forecastWindow      = 24 * time.Hour
	minForecastWindow   = 10 * time.Minute
	maxMeasurementPause = 5 * time.Minute
)

// storageState is what the retention loop last found.
type storageState struct {
	mutex  sync.Mutex
	status api.StorageStatus
	// samples belongs to the retention loop.
	samples []usageSample
}

type usageSample struct {
	time      time.Time
	usedBytes int64
}

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

func (s *storageState) readStatus() api.StorageStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status
}

// forecastDays adds latest, and returns the days in which the recent growth uses up freeBytes, or nil without growth.
func (s *storageState) forecastDays(latest usageSample, freeBytes uint64) *float64 {
	s.samples = slices.DeleteFunc(s.samples, func(sample usageSample) bool { return latest.time.Sub(sample.time) > forecastWindow })
	if len(s.samples) == 0 || latest.time.Sub(s.samples[len(s.samples)-1].time) >= minForecastWindow {
		s.samples = append(s.samples, latest)
	}
	elapsed, grownBytes := latest.time.Sub(s.samples[0].time), latest.usedBytes-s.samples[0].usedBytes
	if elapsed < minForecastWindow || grownBytes <= 0 {
		return nil
	}
	return new(float64(freeBytes) / float64(grownBytes) * elapsed.Hours() / 24)
}

// measureLogs returns the size of all logs and their indexes.
func (s *Store) measureLogs() int64 {
	byteCount := s.measureLog(machine.OwnDirectory) + s.measureLog(machine.MergeDirectory) + s.measureLog(machine.JournalDirectory)
	for _, history := range s.machine.View().Histories() {
		byteCount += s.measureLog(filepath.Join(machine.MirrorsDirectory, history.LogName()))
	}
	return byteCount
}

// measureLog ignores a file that is deleted meanwhile or unreadable.
func (s *Store) measureLog(logDirectory string) (byteCount int64) {
	for _, directory := range []string{s.buildPath(logDirectory), s.buildPath(logDirectory, indexedlog.IndexDirectory)} {
		names, _ := s.config.FS.List(directory)
		for _, name := range names {
			if file, err := s.config.FS.Open(filepath.Join(directory, name)); err == nil {
				size, _ := file.Size()
				byteCount += size
				_ = file.Close()
			}
		}
	}
	return byteCount
}

func (s *Store) recordUsage(usedBytes int64, deletionErr error) {
	status := api.StorageStatus{UsedBytes: usedBytes, BudgetBytes: s.config.Retention.MaxBytes, Blocker: formatError(deletionErr)}
	isOverBudget := status.BudgetBytes > 0 && usedBytes > status.BudgetBytes
	if isOverBudget {
		status.Blocker = cmp.Or(status.Blocker, "the rest is not archived yet, is the last segment and block that each log keeps, is the checkpoint that replaces deleted events, or has a blocker in the status of the leader")
	}
	freeBytes, err := s.FreeBytes()
	if err == nil && (status.BudgetBytes == 0 || isOverBudget || uint64(status.BudgetBytes-usedBytes) > freeBytes) {
		status.DaysUntilFull = s.storageState.forecastDays(usageSample{time: time.Now(), usedBytes: usedBytes}, freeBytes-min(freeBytes, s.config.MinFreeBytes))
	} else {
		// The hours in which deletion has offset the growth say nothing about a later cut.
		s.storageState.samples = nil
	}
	s.storageState.mutex.Lock()
	defer s.storageState.mutex.Unlock()
	s.storageState.status = status
}

// listStoredOwnLog returns nothing while no part of the own log is archived or deleted.
func (s *Store) listStoredOwnLog(view *machine.View) []api.StoredLog {
	own := api.StoredLog{Name: s.config.Realm, FirstLocalPosition: 1, ArchivedPosition: view.FindOwnArchivedEnd()}
	if last, isAbsent := s.OwnLog().FindExtentEnd(1); isAbsent {
		own.FirstLocalPosition = last + 1
	}
	return slices.DeleteFunc([]api.StoredLog{own}, isOnlyLocal)
}

// ListStoredMirrors returns the mirrors and fork archives of the selected realms of which a part is archived or deleted.
func (s *Store) ListStoredMirrors(isSelected func(realm string) bool) (logs []api.StoredLog) {
	view := s.machine.View()
	for _, history := range view.Histories() {
		if isSelected(history.Realm) {
			logs = append(logs, api.StoredLog{
				Name: history.Name, FirstLocalPosition: max(history.Placement.Released().Position, history.Deleted.Floor.Position) + 1,
				ArchivedPosition: view.ArchivedLog(history.LogName()).Mark.Position,
			})
		}
	}
	return slices.DeleteFunc(logs, isOnlyLocal)
}

func isOnlyLocal(log api.StoredLog) bool {
	return log.FirstLocalPosition == 1 && log.ArchivedPosition == 0
}

// readStorageStatus takes the positions from view, because the last measurement may precede the replay of the WAL.
func (s *Store) readStorageStatus(view *machine.View) api.StorageStatus {
	status := s.storageState.readStatus()
	status.Logs = s.listStoredOwnLog(view)
	s.addArchiveStatus(view, &status)
	return status
}
