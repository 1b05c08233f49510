package directory

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/consensus"
	pb "github.com/kolvana/realmlog/internal/directory/directorypb"
	"github.com/kolvana/realmlog/internal/format"
)

const (
	streamName = "/$directory"
	eventType  = "DirectoryChanged"
	// maintenanceInterval bounds the delay of a record whose node failed between its commit and its distribution.
	maintenanceInterval = time.Second
	// renewalInterval spaces the searches for expired signers. A revoked one is found at once.
	renewalInterval = time.Minute
	logTimeout      = 5 * time.Second
)

// ReadStreamFunc reads a stream of the local realm.
type ReadStreamFunc func(context.Context, api.ReadStreamRequest) (api.StreamPage, error)

// Realm is the local realm, as the authority uses it.
type Realm struct {
	ReadStream ReadStreamFunc
	// Commit appends to a reserved stream.
	Commit        func(context.Context, ...api.StreamAppend) error
	Status        func() consensus.Status
	StatusChanged func() <-chan struct{}
	// Now is the realm clock.
	Now        func() time.Time
	IsMirrored func(realm string) bool
	// FindEnrolledTarget, unless nil, is enrollment.Service.FindRevocationTarget.
	FindEnrolledTarget func(context.Context, auth.RevocationTarget) (name string, lastIssueTime time.Time, _ error)
}

// replicatedLog is the stream in which the authority commits its records, without their passwords.
// It orders the requests, and takes the records into backups, the archive and mirrors.
type replicatedLog struct {
	Realm
	// isLoaded is true once this process has applied all that was committed at some time after its start.
	isLoaded    atomic.Bool
	loadWarning sync.Once
	// lock is a mutex, for the following fields, that a request can stop waiting for.
	lock        chan struct{}
	nextVersion api.Version
	// versions has the highest entry version of each key in the stream.
	versions map[string]int64
	// completeRevision is the last Directory.revision of which the stream is known to have every record.
	completeRevision uint64
}

// SetRealm must precede Run, LoadLog and the methods of api.Administration.
func (d *Directory) SetRealm(realm Realm) { d.log.Realm, d.log.versions = realm, map[string]int64{} }

// withLog calls use, unless it is nil, with exclusive access to the log once this node has applied it.
func (d *Directory) withLog(ctx context.Context, isStale bool, use func() error) error {
	select {
	case d.log.lock <- struct{}{}:
		defer func() { <-d.log.lock }()
	case <-ctx.Done():
		return api.AsError(ctx.Err(), api.CodeUnavailable)
	}
	if err := d.readLog(ctx, isStale); err != nil {
		return err
	}
	d.log.isLoaded.Store(true)
	if use == nil {
		return nil
	}
	return use()
}

// LoadLog returns nil once the node enforces the records in its realm's log, which a restored data directory has nowhere else.
func (d *Directory) LoadLog(ctx context.Context) error {
	if !d.isAuthority() || d.log.isLoaded.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	err := d.withLog(ctx, false, nil)
	if err != nil {
		d.log.loadWarning.Do(func() {
			slog.Warn("links are refused until this node has read the revocations in its log", "error", err)
		})
	}
	return err
}

func (d *Directory) readLog(ctx context.Context, isStale bool) error {
	return d.visitLog(ctx, d.log.ReadStream, d.log.nextVersion, isStale, func(records []*record, nextVersion api.Version) {
		for _, r := range records {
			d.log.versions[r.key] = max(d.log.versions[r.key], r.entry.Version)
		}
		d.log.nextVersion = nextVersion
		d.applyRecords(records, nil)
	})
}

// visitLog calls visit with the records of each page from version on.
// It checks no signature: only nodes append to the stream, and their certificates may have been revoked since.
func (d *Directory) visitLog(ctx context.Context, read ReadStreamFunc, version api.Version, isStale bool, visit func(_ []*record, nextVersion api.Version)) error {
	for {
		page, err := read(ctx, api.ReadStreamRequest{Stream: d.config.Realm + streamName, From: new(version), Stale: isStale})
		if api.CodeOf(err) == api.CodeNotFound || err == nil && len(page.Events) == 0 {
			return nil
		}
		if err != nil {
			return err
		}
		var records []*record
		for _, event := range page.Events {
			decoded, err := decodeEvent(event)
			if err != nil {
				slog.Error("a directory event is ignored", "stream", event.Stream, "version", event.Version, "error", err)
			}
			records, version = append(records, decoded...), event.Version+1
		}
		if visit(records, version); version > page.LastVersion {
			return nil
		}
	}
}

func decodeEvent(event api.Event) ([]*record, error) {
	batch := new(pb.Batch)
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(event.Data, batch); err != nil {
		return nil, err
	}
	return decodeBatch(batch)
}

// commitRecords requires the lock. It returns api.CodeWrongExpectedVersion if another node has committed since readLog.
func (d *Directory) commitRecords(ctx context.Context, records ...*record) error {
	request := api.StreamAppend{Stream: d.config.Realm + streamName, ExpectedVersion: d.log.nextVersion - 1}
	if d.log.nextVersion == 0 {
		request.ExpectedVersion = api.NoStream
	}
	for _, r := range records {
		data, err := protojson.Marshal(encodeBatch(d.config.Authority, []*record{r.omitPassword()}))
		if err != nil {
			return api.AsError(err, api.CodeInternal)
		}
		request.Events = append(request.Events, api.NewEvent{ID: fmt.Sprintf("%.16x", sha256.Sum256(r.formatSignedMessage())), Type: eventType, Data: data})
	}
	return d.log.Commit(ctx, request)
}

// commitReturnedRecords commits the records that the log lacks, which other realms have returned after a restore.
func (d *Directory) commitReturnedRecords(ctx context.Context) error {
	const maxRecordCount = 100
	revision := d.readRevision()
	if revision == d.log.completeRevision {
		return nil
	}
	var returned []*record
	for _, r := range d.listRecords() {
		if r.entry.Version > d.log.versions[r.key] && len(returned) < maxRecordCount {
			returned = append(returned, r)
		}
	}
	if len(returned) == 0 {
		d.log.completeRevision = revision
		return nil
	}
	return d.commitRecords(ctx, returned...)
}

// Run saves the records, and at the authority keeps them in agreement with the log, until ctx is done.
func (d *Directory) Run(ctx context.Context) error {
	var renewedAt time.Time
	credentialsChanged := d.config.Credentials.Changed()
	for ctx.Err() == nil {
		var statusChanged <-chan struct{}
		if d.isAuthority() {
			if !d.log.isLoaded.Load() {
				statusChanged = d.log.StatusChanged()
			}
			status := d.log.Status()
			if status.Confirmed {
				d.maintainLog(ctx, status)
			}
			if status.State == api.StateLeader && time.Since(renewedAt) >= renewalInterval {
				renewedAt = time.Now()
				d.renewSignatures(d.log.Now())
			}
		}
		_ = d.saveRecords() // It logs its error.
		select {
		case <-credentialsChanged:
			renewedAt, credentialsChanged = time.Time{}, d.config.Credentials.Changed()
		case <-statusChanged:
		case <-notify.AfterTick(maintenanceInterval):
		case <-ctx.Done():
		}
	}
	return nil
}

func (d *Directory) maintainLog(ctx context.Context, status consensus.Status) {
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	err := d.withLog(ctx, d.log.isLoaded.Load(), func() error {
		if status.State != api.StateLeader || status.FormatVersion < format.V3 {
			return nil
		}
		return d.commitReturnedRecords(ctx)
	})
	if err != nil {
		slog.Debug("the directory was not compared with the log; retrying", "error", err)
	}
}
