package auth

import (
	"context"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/transport"
)

const reloadInterval = 2 * time.Second

// Config names the files that an Authority reads.
type Config struct {
	Local transport.Identity
	// OtherRealm is the second name of a realm with a standby. Its client certificates are valid too, so that they outlast a promotion.
	OtherRealm string
	// TLS is nil for plain connections.
	TLS *TLSFiles
	// UsersFile is optional, and requires TLS.
	UsersFile string
	// SavedRevocations, unless empty, is where Run keeps a copy of the revocation
	// lists in effect, so that a restart with an outdated file undoes no revocation.
	SavedRevocations string
}

// Authority authenticates the connections and requests of one node.
//
// A connection or request is checked when it starts, and again whenever a file
// changes or another node sends further revocations.
// So revoking a certificate or removing a user also ends its open
// links and subscriptions.
type Authority struct {
	config  Config
	current atomic.Pointer[snapshot]
	// updateMutex orders the replacements of current, so that none drops a revocation.
	updateMutex sync.Mutex
	fleetRules  FleetRules
	changed     notify.Broadcaster
	// sessions is the set of *session that are open.
	sessions  sync.Map
	passwords *passwordVerifier
	// fileContents is what Run last loaded or tried to load.
	fileContents string
}

type session struct {
	isValid func(*snapshot) bool
	end     func()
}

// Open loads the files of config.
func Open(config Config) (*Authority, error) {
	authority := &Authority{config: config, passwords: newPasswordVerifier()}
	authority.fileContents = authority.readFileContents()
	authority.current.Store(&snapshot{})
	if err := authority.Reload(); err != nil {
		return nil, err
	}
	return authority, nil
}

// Run reloads the files whenever they change, until ctx is done.
func (a *Authority) Run(ctx context.Context) error {
	saver := revocationSaver{path: a.config.SavedRevocations}
	for isRunning := a.RequiresCredentials(); isRunning; isRunning = notify.SleepUntilTick(ctx, reloadInterval) == nil {
		// A full disk must not delay a revocation, so the list takes effect first.
		a.reloadIfChanged()
		saver.saveIfChanged(a.current.Load().revocations)
	}
	return nil
}

func (a *Authority) reloadIfChanged() {
	contents := a.readFileContents()
	if contents == a.fileContents {
		return
	}
	a.fileContents = contents
	if err := a.Reload(); err != nil {
		slog.Error("a certificate or users file was not reloaded; its previous content stays in effect", "error", err)
	} else {
		slog.Info("reloaded certificates and users")
	}
}

// RequiresCredentials reports whether clients must authenticate.
func (a *Authority) RequiresCredentials() bool { return a.config.TLS != nil }

func (a *Authority) readFileContents() string {
	paths := []string{a.config.UsersFile}
	if files := a.config.TLS; files != nil {
		paths = append(paths, files.CA, files.Certificate, files.Key, files.revocationsPath())
	}
	var contents []byte
	for _, path := range paths {
		// Reload reports an unreadable file.
		content, _ := os.ReadFile(path)
		contents = append(contents, content...)
	}
	return string(contents)
}

// Reload reads the files and ends the sessions that they no longer permit.
// Its error names the invalid files; the others have taken effect.
func (a *Authority) Reload() error {
	a.updateMutex.Lock()
	defer a.updateMutex.Unlock()
	loaded, err := loadSnapshot(a.config, a.current.Load())
	a.applySnapshot(loaded)
	return err
}

// applySnapshot requires updateMutex.
func (a *Authority) applySnapshot(loaded *snapshot) {
	defer a.changed.Broadcast()
	loaded.fleet = a.fleetRules
	a.current.Store(loaded)
	for key := range a.sessions.Range {
		if open := key.(*session); !open.isValid(loaded) {
			open.end()
		}
	}
}

// trackSession registers a session that was checked against the snapshot checked.
func (a *Authority) trackSession(checked *snapshot, open *session) (release func()) {
	a.sessions.Store(open, nil)
	// A Reload between the check and the registration has not seen this session.
	if current := a.current.Load(); current != checked && !open.isValid(current) {
		open.end()
	}
	return func() { a.sessions.Delete(open) }
}
