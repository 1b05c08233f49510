package machine

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/tailjournal"
)

// Journal returns the tail journal of the mirrors. It takes records only from format version 3
// on, so a node can return to a release that would not read it for as long as its realm can.
func (m *Machine) Journal() *tailjournal.Journal { return m.journal }

// SyncMirrorFiles syncs the mirror with the LogName logName, for a checkpoint of the Journal.
func (m *Machine) SyncMirrorFiles(logName string) error {
	origin, isValid := parseLogName(logName)
	if !isValid {
		return fmt.Errorf("%.80q is not the name of a mirror's log", logName)
	}
	if origin.Realm == m.realm {
		// A role change has synced that mirror, and made it the own log.
		return nil
	}
	var log *indexedlog.Log
	err := m.withOpenMirror(&History{Origin: origin, Name: origin.Realm}, func(local *mirror) error {
		log = local.log
		return nil
	})
	if err == nil {
		_, err = log.Sync()
	}
	return err
}

// parseLogName reverses Origin.LogName.
func parseLogName(name string) (_ Origin, isValid bool) {
	realm, suffix, _ := strings.Cut(name, ".")
	number, err := strconv.ParseUint(suffix, 10, 64)
	return Origin{Realm: realm, Number: number, Generation: number}, err == nil && api.ValidateRealm(realm) == nil
}
