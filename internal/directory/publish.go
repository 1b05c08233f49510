package directory

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/internal/directory/directorypb"
	"github.com/kolvana/realmlog/internal/format"
)

const (
	maxRequestIDBytes = 128
	// maxClockLead is how far the clock of the answering node may be ahead of the realm clock and still count.
	maxClockLead   = time.Minute
	publishTimeout = 15 * time.Second
)

// change describes a request to replace the record of one key.
type change struct {
	// entry lacks its version.
	entry          *pb.Entry
	passwordBcrypt string
	// prepare, unless nil, refuses the change or completes a copy of entry that has a version. Its parameter previous is nil for a new key.
	prepare func(entry, previous *pb.Entry) error
}

// checkPublisher returns the reason why this realm accepts no changes, or nil.
func (d *Directory) checkPublisher() error {
	if !d.isAuthority() {
		return api.Errorf(api.CodeFailedPrecondition, "realm %q is managed by realm %q; send the request there", d.config.Realm, d.config.Authority)
	}
	if status := d.log.Status(); status.Bootstrapped && status.FormatVersion < format.V3 {
		return api.Errorf(api.CodeFailedPrecondition, "the request needs format version %d, but realm %q has version %d; upgrade every node that `realmlog status` lists",
			format.V3, d.config.Realm, status.FormatVersion)
	}
	return nil
}

// publishChanges commits changes atomically, and returns the record of the first once they are in effect on this node.
func (d *Directory) publishChanges(ctx context.Context, changes ...change) (published *record, err error) {
	if err := d.checkPublisher(); err != nil {
		return nil, err
	}
	if id := changes[0].entry.RequestId; id != "" {
		if err := api.ValidateText("id", id, maxRequestIDBytes); err != nil {
			return nil, err
		}
	}
	// A change can revoke the credentials of its own request, which cancels ctx.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), publishTimeout)
	defer cancel()
	for isConflict := true; isConflict; isConflict = api.CodeOf(err) == api.CodeWrongExpectedVersion {
		err = d.withLog(ctx, false, func() (err error) {
			if published = d.findEarlierAttempt(changes[0]); published == nil {
				published, err = d.commitChanges(ctx, changes)
			}
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	if saveErr := d.saveRecords(); published.passwordBcrypt != "" {
		err = d.waitForMajority(ctx, saveErr == nil)
	}
	return published, err
}

// findEarlierAttempt returns the record that the same request has published, or nil.
// It also returns nil if the node of that attempt has failed with the only copy of the password.
func (d *Directory) findEarlierAttempt(requested change) *record {
	current := d.findRecord(formatKey(requested.entry))
	if current == nil || !isSameRequest(requested.entry, current.entry) || requested.passwordBcrypt != "" && current.passwordBcrypt == "" {
		return nil
	}
	return current
}

func isSameRequest(entry, previous *pb.Entry) bool {
	return entry.RequestId != "" && entry.RequestId == previous.RequestId && entry.IsRemoved == previous.IsRemoved
}

func (d *Directory) commitChanges(ctx context.Context, changes []change) (first *record, err error) {
	records := make([]*record, len(changes))
	for index, requested := range changes {
		if records[index], err = d.buildRecord(requested); err != nil {
			return nil, err
		}
	}
	if err := d.commitRecords(ctx, records...); err != nil {
		return nil, api.AsError(err, api.CodeOutcomeUnknown)
	}
	d.applyRecords(records, nil)
	return records[0], nil
}

func (d *Directory) buildRecord(requested change) (*record, error) {
	entry := proto.CloneOf(requested.entry)
	key := formatKey(entry)
	var previous *pb.Entry
	if current := d.findRecord(key); current != nil {
		previous = current.entry
	}
	now := d.readClock()
	entry.Version = max(now.UnixNano(), previous.GetVersion()+1)
	if requested.prepare != nil {
		if err := requested.prepare(entry, previous); err != nil {
			return nil, err
		}
	}
	encoded, err := proto.Marshal(entry)
	if err != nil {
		return nil, api.AsError(err, api.CodeInvalidArgument)
	}
	signed, err := d.signRecord(record{key: key, entry: entry, encoded: encoded, passwordBcrypt: requested.passwordBcrypt}, now)
	if err != nil {
		return nil, api.Errorf(api.CodeUnavailable, "node %q cannot sign the change: %v", d.config.Node, err)
	}
	return signed, nil
}

// readClock returns the realm clock, or the slightly later clock of this node, which may have issued a certificate just now.
func (d *Directory) readClock() time.Time {
	realmTime := d.log.Now()
	return realmTime.Add(min(max(time.Since(realmTime.Round(0)), 0), maxClockLead))
}

// waitForMajority waits until a majority has saved this node's records. The log does not make a password durable.
func (d *Directory) waitForMajority(ctx context.Context, isSavedLocally bool) error {
	err := d.acknowledged.WaitUntil(ctx, func() bool {
		hasSaved := map[string]bool{}
		d.mutex.Lock()
		for open := range d.sessions {
			if open.isPeer() && open.hasSavedAll() {
				hasSaved[open.remote.Node] = true
			}
		}
		d.mutex.Unlock()
		hasSaved[d.config.Node] = isSavedLocally
		return d.log.Status().HasMajority(func(name string) bool { return hasSaved[name] })
	})
	if err != nil {
		return api.Errorf(api.CodeOutcomeUnknown, "the user is committed, but no majority of realm %q has saved its password: %v", d.config.Realm, err)
	}
	return nil
}
