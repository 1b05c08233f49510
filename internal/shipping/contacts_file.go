package shipping

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/shipping/plan"
)

// The contacts file lets a realm that restarts while cut off still show its last
// contact and its backlog. Nothing but the status depends on it.
const (
	contactsFileName      = "contacts"
	contactsFileVersion   = 1
	contactsCheckInterval = 2 * time.Second
	contactsSaveInterval  = 30 * time.Second
)

// loadContacts ignores a missing or damaged file.
func (s *Shipper) loadContacts() error {
	path := filepath.Join(s.config.Directory, contactsFileName)
	data, err := vfs.ReadFile(s.config.FS, path)
	if err == nil {
		data, err = bincodec.DecodeEnvelope(data, contactsFileVersion)
	}
	var saved plan.ContactLists
	if err == nil {
		saved, err = plan.DecodeContactLists(data)
	}
	if errors.Is(err, bincodec.ErrNewerFormat) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if err == nil {
		s.status.origins, s.status.links = plan.NewContacts(saved.Origins), plan.NewContacts(saved.Links)
	}
	return nil
}

func haveEqualPositions(first, second []plan.Contact) bool {
	return slices.EqualFunc(first, second, func(a, b plan.Contact) bool { return a.End == b.End && a.Confirmed == b.Confirmed })
}

// saveContacts rewrites the file when a link has gone down and at shutdown, and less often while positions advance.
func (s *Shipper) saveContacts(ctx context.Context) {
	var saved []plan.Contact
	var savedAt time.Time
	var connected map[string]plan.CarriedLink
	for isRunning := true; isRunning; {
		isRunning = notify.SleepUntilTick(ctx, contactsCheckInterval) == nil
		previous, contacts := connected, s.status.listContacts()
		connected = s.view.Load().MapConnectedLinks()
		all := slices.Concat(contacts.Origins, contacts.Links)
		isDue := time.Since(savedAt) >= contactsSaveInterval && !haveEqualPositions(all, saved)
		for realm := range previous {
			isDue = isDue || connected[realm].LinkReport == nil
		}
		if !isDue && isRunning || len(all) == 0 {
			continue
		}
		saved, savedAt = all, time.Now()
		data := bincodec.EncodeEnvelope(contactsFileVersion, contacts.Encode())
		if err := vfs.WriteFileAtomic(s.config.FS, filepath.Join(s.config.Directory, contactsFileName), data); err != nil {
			slog.Warn("cannot save the last contacts", "error", err)
		}
	}
}
