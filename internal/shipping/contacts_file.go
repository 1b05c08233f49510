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
	if s.policy.IsStandby() {
		// The file may be from before a demotion.
		saved.Links = slices.DeleteFunc(saved.Links, func(contact plan.Contact) bool { return contact.Realm != s.policy.Failover.Primary })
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
	var comparedAt time.Time
	var connected map[string]plan.CarriedLink
	for isRunning := true; isRunning; {
		isRunning = notify.SleepUntilTick(ctx, contactsCheckInterval) == nil
		previous := connected
		connected = s.view.Load().MapConnectedLinks()
		isDue := !isRunning
		for realm := range previous {
			isDue = isDue || connected[realm].LinkReport == nil
		}
		if !isDue && time.Since(comparedAt) < contactsSaveInterval {
			continue
		}
		contacts := s.status.listContacts()
		all := slices.Concat(contacts.Origins, contacts.Links)
		if len(all) == 0 {
			continue
		}
		comparedAt = time.Now()
		if !isDue && haveEqualPositions(all, saved) {
			continue
		}
		saved = all
		data := bincodec.EncodeEnvelope(contactsFileVersion, contacts.Encode())
		if err := vfs.WriteFileAtomic(s.config.FS, filepath.Join(s.config.Directory, contactsFileName), data); err != nil {
			slog.Warn("cannot save the last contacts", "error", err)
		}
	}
}
