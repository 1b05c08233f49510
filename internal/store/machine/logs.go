package machine

import (
	"errors"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// Subdirectories of Config.Directory.
const (
	OwnDirectory     = "own"
	MergeDirectory   = "merge"
	MirrorsDirectory = "mirrors"
	JournalDirectory = "journal"
)

// MergeLogName is the name of the merge log. The own log has the name of the realm.
const MergeLogName = "$merge"

// Log is one of the logs of a node, as of a View.
type Log struct {
	// Name is for operators, and PeerName for Machine.FindLog.
	Name, PeerName string
	Events         *eventlog.Log
	// Indexed is nil for the merge log.
	Indexed *indexedlog.Log
	// History is nil for the own log and the merge log.
	History *History
	// Committed is the applied end or the watermark. A mirror may be shorter.
	Committed api.Position
}

// Writable returns the writer of the log, which keeps its indexes right.
func (l Log) Writable() WritableLog {
	if l.Indexed != nil {
		return l.Indexed
	}
	return l.Events
}

// OpenLogs returns the own log, the merge log and then each history. With an
// error it returns those that could be opened.
func (v *View) OpenLogs() ([]Log, error) { return v.machine.openLogs(&v.state) }

// LocalLogs returns the own log and the merge log.
func (v *View) LocalLogs() []Log { return v.machine.listLocalLogs(&v.state) }

func (m *Machine) listLocalLogs(current *state) []Log {
	return []Log{
		{Name: m.realm, PeerName: m.realm, Events: m.own.EventLog(), Indexed: m.own, Committed: current.ownEnd},
		{Name: MergeLogName, PeerName: MergeLogName, Events: m.merge, Committed: current.mergeTip.End},
	}
}

func (m *Machine) openLogs(current *state) (logs []Log, err error) {
	logs = m.listLocalLogs(current)
	for index := range current.histories {
		history := current.histories[index]
		log, openErr := m.OpenHistory(history)
		err = errors.Join(err, openErr)
		if openErr == nil {
			logs = append(logs, Log{
				Name: history.Name, PeerName: history.LogName(), Events: log.EventLog(),
				Indexed: log, History: history, Committed: history.Watermark.Position,
			})
		}
	}
	return logs, err
}
