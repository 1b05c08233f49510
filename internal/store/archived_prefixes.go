package store

import (
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// archivedPrefixes has, by origin, what other realms have told this process to be archived.
type archivedPrefixes struct {
	mutex    sync.Mutex
	byOrigin map[string]history.Prefix
}

func (a *archivedPrefixes) findPrefix(origin string) history.Prefix {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.byOrigin[origin]
}

// ObserveArchivedPrefix notes that another realm reports prefix of the log of origin as archived.
func (s *Store) ObserveArchivedPrefix(origin string, prefix history.Prefix) {
	if prefix.End == 0 {
		return
	}
	observed := &s.archivedPrefixes
	observed.mutex.Lock()
	defer observed.mutex.Unlock()
	if observed.byOrigin == nil {
		observed.byOrigin = map[string]history.Prefix{}
	}
	if known := observed.byOrigin[origin]; prefix.History != known.History || prefix.End > known.End {
		observed.byOrigin[origin] = prefix
	}
}

// FindArchivedPrefix returns the part of the log of origin that an archive has with all its streams. It does no I/O,
// so the caller passes the latest history of the own log.
func (s *Store) FindArchivedPrefix(origin string, ownHistory api.HistoryID) history.Prefix {
	view := s.machine.View()
	if origin == s.config.Realm {
		return history.Prefix{History: ownHistory, End: view.FindOwnArchivedEnd()}
	}
	mirrored, _ := view.Origin(origin)
	if archived := view.ArchivedLog(mirrored.LogName()); archived.Mark.Position > 0 && !archived.IsFiltered {
		return history.Prefix{History: archived.Lineage.HistoryID(), End: archived.Mark.Position}
	}
	return s.archivedPrefixes.findPrefix(origin)
}
