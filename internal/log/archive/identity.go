package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
)

// newArchiveKey is the object with which an operator requests a Writer.Repair that may declare events lost.
const newArchiveKey = "new-archive"

// ErrMissing refuses an empty mount point, an earlier copy or the wrong bucket.
// Nodes would delete what they upload there, and lose it when the store returns.
var ErrMissing = errors.New("the store lacks what this realm has archived; mount its filesystem or correct archive.url. " +
	"To continue with this store, run `realmlog archive repair`, or create an empty object named " + newArchiveKey + " at that URL")

// Identity tells the store with a realm's uploads from every other store, and from its own earlier copies.
type Identity struct {
	// ID is random, and names an object. It changes when the realm continues with a store that has failed CheckRecord.
	ID string
	// Sequence is that of a manifest.
	Sequence uint64
}

// Record is what a realm has committed about its last Point. It is zero before the first.
type Record struct {
	// Identity is zero if the Point precedes format version 3. Marks then has the end of each log in it, by name.
	Identity
	Marks map[string]event.Mark
	// History has written the Point. It is an earlier one after a restore.
	History api.HistoryID
	// IsUnknown means that the realm was restored from a backup that does not record its archive.
	IsUnknown bool
}

func formatIDKey(realm, id string) string { return realm + "/archive-" + id }

// CheckRecord returns ErrMissing unless the store is the one in which realm has made record, or a copy that is as recent.
// It must succeed before each upload and each deletion of archived events.
func (r *Reader) CheckRecord(ctx context.Context, realm string, record Record) (err error) {
	isStored := true
	switch {
	case record.ID != "":
		isStored, err = r.hasIdentity(ctx, realm, record)
	case record.History != 0:
		isStored, err = r.hasMarks(ctx, realm, record)
	case record.IsUnknown:
		isStored, err = r.hasManifest(ctx, realm)
	}
	// Only the realm's own store can have a damaged manifest of it.
	if _, isDamaged := errors.AsType[*DamagedManifestError](err); isDamaged || errors.Is(err, bincodec.ErrCorrupt) {
		return nil
	}
	if err == nil && !isStored {
		return ErrMissing
	}
	return err
}

func (r *Reader) hasIdentity(ctx context.Context, realm string, record Record) (bool, error) {
	if hasID, err := r.store.hasObject(ctx, formatIDKey(realm, record.ID)); !hasID {
		return false, err
	}
	keys, err := r.listManifests(ctx, formatDirectory(realm, record.History), record.Sequence, 1)
	return len(keys) > 0, err
}

// hasManifest reports whether a history of realm has begun an upload to the store, which need not have reached a Point.
func (r *Reader) hasManifest(ctx context.Context, realm string) (bool, error) {
	directories, err := r.listHistoryDirectories(ctx, realm)
	var keys []string
	for index := 0; err == nil && len(keys) == 0 && index < len(directories); index++ {
		keys, err = r.listManifests(ctx, directories[index], 0, 1)
	}
	return len(keys) > 0, err
}

func (r *Reader) hasMarks(ctx context.Context, realm string, record Record) (bool, error) {
	point, err := r.LoadPoint(ctx, realm, record.History)
	for name, mark := range record.Marks {
		if FindLog(point.Logs, name).End().Position < mark.Position {
			return false, err
		}
	}
	return true, err
}

// IsNewArchive reports whether an operator has declared the earlier content of the store lost.
func (r *Reader) IsNewArchive(ctx context.Context) (bool, error) {
	_, err := r.store.read(ctx, newArchiveKey, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// ClearNewArchive ends IsNewArchive, so that one declaration does not cover a later loss.
func (w *Writer) ClearNewArchive(ctx context.Context) error {
	return w.store.delete(ctx, newArchiveKey)
}

// Identity returns what the realm records with the result of Archive.
func (w *Writer) Identity() Identity { return Identity{ID: w.id, Sequence: w.committed.sequence} }

// storeID creates the object of the Writer's ID.
func (w *Writer) storeID(ctx context.Context) error {
	if err := w.store.createVerified(ctx, formatIDKey(w.config.Realm, w.id), []byte(w.id)); err != nil {
		return fmt.Errorf("store the archive ID: %w", err)
	}
	return nil
}
