// Package directory distributes the revocations, users and link settings that one realm, the authority, publishes.
//
// Invariant: a node replaces a record only with a later one, and takes from another node only records that a currently
// valid node certificate of the authority has signed. So records can travel in any order and direction: down to the
// sites, and back to an authority that was restored without them.
package directory

import (
	"crypto/x509"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/transport"
)

// Credentials is the part of auth.Authority that a Directory uses.
type Credentials interface {
	Sign(message []byte) (signature []byte, chain [][]byte, err error)
	CheckSigner(realm string, chain []*x509.Certificate) error
	SetFleetRules(rules auth.FleetRules)
	// FindRevocationTime also covers the revocation list of the CA.
	FindRevocationTime(realm, name string) time.Time
	Changed() <-chan struct{}
	// NodeSecurity returns nil without TLS. Records are then neither signed nor verified.
	NodeSecurity() transport.Security
}

// Config configures a Directory.
type Config struct {
	Realm, Node string
	// Authority is the realm that publishes. It may be Realm.
	Authority string
	// Standby, unless empty, is the realm that can be promoted to the authority. It receives every record.
	Standby string
	// RelayedRealms has, by linked realm, the third realms that this one mirrors through it, or "*".
	RelayedRealms map[string][]string
	Credentials   Credentials
	// Path is the file in FS that keeps the records through a restart.
	FS   vfs.FS
	Path string
}

// Directory is one node's copy of the records. Methods are safe for concurrent use.
type Directory struct {
	config   Config
	security transport.Security

	mutex    sync.Mutex
	records  map[string]*record
	sessions map[*session]struct{}
	// stagedRevocations is empty except during EnforceStagedRevocations.
	stagedRevocations []*record
	// revision counts the changes of records.
	revision     uint64
	linkSettings atomic.Pointer[linkSettings]
	// isEnforcedUser has the keys of the users in the last auth.FleetRules.
	isEnforcedUser map[string]bool
	changed        notify.Broadcaster
	// acknowledged is broadcast when a peer has saved a batch.
	acknowledged notify.Broadcaster

	saveMutex      sync.Mutex
	savedRevision  uint64
	hasSaveFailure bool

	log replicatedLog
}

// Open applies the saved records.
func Open(config Config) *Directory {
	d := &Directory{config: config, security: config.Credentials.NodeSecurity(), records: map[string]*record{}, sessions: map[*session]struct{}{}}
	d.log.lock = make(chan struct{}, 1)
	d.linkSettings.Store(new(linkSettings))
	d.applyRecords(d.readSavedRecords(), nil)
	d.savedRevision = d.revision
	return d
}

// Changed returns a channel that is closed when the records next change.
func (d *Directory) Changed() <-chan struct{} { return d.changed.Changed() }

func (d *Directory) isAuthority() bool { return d.config.Authority == d.config.Realm }

func (d *Directory) readRevision() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.revision
}

func (d *Directory) findRecord(key string) *record {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.records[key]
}

func (d *Directory) listRecords() []*record {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	records := make([]*record, 0, len(d.records))
	for _, r := range d.records {
		records = append(records, r)
	}
	return records
}

// applyRecords merges trusted records, enforces the result, and queues the changes for every session but source.
func (d *Directory) applyRecords(records []*record, source *session) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var changes, replaced []*record
	for _, received := range records {
		if merged := mergeRecords(d.records[received.key], received); merged != d.records[received.key] {
			replaced = append(replaced, d.records[merged.key])
			d.records[merged.key], changes = merged, append(changes, merged)
		}
	}
	if len(changes) == 0 {
		return
	}
	d.revision++
	d.enforceLocked(changes)
	for open := range d.sessions {
		for index := 0; open != source && index < len(changes); index++ {
			open.queueRecord(changes[index], replaced[index])
		}
	}
	d.changed.Broadcast()
}

// mergeReceived applies the records from another node that are new and authentic. It returns the first refusal.
func (d *Directory) mergeReceived(records []*record, source *session) (refusal error) {
	// All are verified first, because one may revoke the signer of the others.
	records = slices.DeleteFunc(slices.Clone(records), func(received *record) bool {
		current := d.findRecord(received.key)
		if mergeRecords(current, received) == current {
			return true
		}
		err := d.verifySignature(received)
		if err != nil && refusal == nil {
			refusal = fmt.Errorf("record %.200q: %w", received.key, err)
		}
		return err != nil
	})
	d.applyRecords(records, source)
	return refusal
}

func (d *Directory) checkSigner(s *signer) error {
	chain, err := s.parseChain()
	if err != nil {
		return err
	}
	return d.config.Credentials.CheckSigner(d.config.Authority, chain)
}

func (d *Directory) verifySignature(r *record) error {
	if d.security == nil {
		return nil
	}
	if err := d.checkSigner(r.signer); err != nil {
		return err
	}
	chain, _ := r.signer.parseChain()
	return chain[0].CheckSignature(x509.ECDSAWithSHA256, r.formatSignedMessage(), r.signature)
}

// signRecord returns a copy of r that this node has signed, and that is later than r.
func (d *Directory) signRecord(r record, now time.Time) (*record, error) {
	r.signingTime, r.signer = max(now.UnixNano(), r.signingTime+1), newSigner(nil)
	if d.security == nil {
		return &r, nil
	}
	signature, chain, err := d.config.Credentials.Sign(r.formatSignedMessage())
	if err != nil {
		return nil, err
	}
	r.signature, r.signer = signature, newSigner(chain)
	return &r, d.verifySignature(&r)
}

// renewSignatures signs the records whose signer is no longer valid, which other nodes would refuse.
func (d *Directory) renewSignatures(now time.Time) {
	if d.security == nil {
		return
	}
	var renewed []*record
	for _, r := range d.listRecords() {
		if d.checkSigner(r.signer) == nil {
			continue
		}
		signed, err := d.signRecord(*r, now)
		if err != nil {
			break // The certificate of this node is not valid either.
		}
		renewed = append(renewed, signed)
	}
	if len(renewed) > 0 {
		slog.Info("signed the directory records of a node whose certificate is no longer valid", "record_count", len(renewed))
		d.applyRecords(renewed, nil)
	}
}
