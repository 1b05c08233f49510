package directory

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/internal/base/notify"
	pb "github.com/kolvana/realmlog/internal/directory/directorypb"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	// bucketCount trades the 8 bytes per bucket of every new link against the unchanged records that accompany a missed one.
	bucketCount = 64
	// maxBatchBytes is the size of entries after which a batch is cut.
	maxBatchBytes = 128 << 10
	// maxMessageBytes also holds the largest revocation lists.
	maxMessageBytes = 17 << 20
	// summaryInterval bounds the work that the other end can request.
	summaryInterval = time.Second
)

// Stream is a reliable, ordered connection to another node.
type Stream interface {
	WriteMessage(message []byte) error
	ReadMessage(maxBytes int) ([]byte, error)
	Close() error
}

// session is the exchange with one node. Each end sends a summary, answers the other's with the records of
// the buckets that differ, and afterwards sends only changes. An idle session sends nothing.
type session struct {
	directory      *Directory
	remote         transport.Identity
	audience       audience
	stream         Stream
	sendDue        chan struct{}
	refusalWarning sync.Once

	mutex sync.Mutex
	// remoteSummary is nil until the other end has sent one.
	remoteSummary *pb.Summary
	queued        map[string]*record
	// revocationListsDigest describes the lists that the other end is known to have.
	revocationListsDigest string
	// hasRefusal is true if a record was refused since this end's last summary.
	hasRefusal                             bool
	sentBatchCount, acknowledgedBatchCount uint64
	receivedBatchCount, savedBatchCount    uint64
}

// Exchange keeps the records and the CA's revocation lists of this node and of remote in agreement, until stream fails or ctx is done.
// It calls onSynchronized once it enforces all that remote had at the start.
func (d *Directory) Exchange(ctx context.Context, remote transport.Identity, stream Stream, onSynchronized func()) error {
	s := &session{directory: d, remote: remote, stream: stream, sendDue: make(chan struct{}, 1), queued: map[string]*record{}}
	s.audience = audience{
		realm:         remote.Realm,
		receivesAll:   remote.Realm == d.config.Realm || remote.Realm == d.config.Authority || remote.Realm == d.config.Standby,
		dataCentres:   []string{d.config.Authority, d.config.Standby},
		relayedRealms: d.config.RelayedRealms[remote.Realm],
	}
	d.mutex.Lock()
	d.sessions[s] = struct{}{}
	d.mutex.Unlock()
	defer func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.sessions, s)
	}()
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	group.Go(func() error { return s.sendMessages(ctx) })
	group.Go(func() error { return s.receiveMessages(ctx, sync.OnceFunc(onSynchronized)) })
	return group.Wait()
}

func (s *session) isPeer() bool { return s.remote.Realm == s.directory.config.Realm }

// queueRecord queues what the other end may have of r. It also queues r if the other end may hold earlier, an older
// version or nil: an authority that was restored without that version has not listed its realms as former ones.
func (s *session) queueRecord(r, earlier *record) {
	if view := s.audience.selectView(r); view != nil {
		s.queueView(view)
	} else if earlier != nil && s.audience.selectView(earlier) != nil {
		s.queueView(r.omitPassword())
	}
}

func (s *session) queueView(view *record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queued[view.key] = mergeRecords(s.queued[view.key], view)
	notify.Signal(s.sendDue)
}

// hasSavedAll reports whether the other end has saved all that was queued for it.
func (s *session) hasSavedAll() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.remoteSummary != nil && s.remoteSummary.Authority == s.directory.config.Authority && len(s.queued) == 0 && s.acknowledgedBatchCount == s.sentBatchCount
}

func selectBucket(key string) uint32 { return crc32.ChecksumIEEE([]byte(key)) % bucketCount }

// computeDigests returns nil if the other end may have none of records.
func (s *session) computeDigests(records []*record) (digests []uint64) {
	for _, r := range records {
		if view := s.audience.selectView(r); view != nil {
			if digests == nil {
				digests = make([]uint64, bucketCount)
			}
			hash := sha256.Sum256(slices.Concat(view.formatSignedMessage(), view.signature, []byte(view.passwordBcrypt)))
			digests[selectBucket(r.key)] ^= binary.BigEndian.Uint64(hash[:])
		}
	}
	return digests
}

func (d *Directory) readRevocationListsDigest() string {
	if d.security == nil {
		return ""
	}
	return d.security.RevocationDigest()
}

func (s *session) buildSummary() *pb.Summary {
	d := s.directory
	return &pb.Summary{Authority: d.config.Authority, BucketDigests: s.computeDigests(d.listRecords()), RevocationListsDigest: d.readRevocationListsDigest()}
}

func (s *session) sendMessages(ctx context.Context) error {
	credentialsChanged := s.directory.config.Credentials.Changed()
	sent := &pb.Message{}
	for message := (&pb.Message{Summary: s.buildSummary()}); ; {
		isNews := message.Summary != nil || message.Batch != nil || message.RevocationLists != nil ||
			message.IsComplete && !sent.IsComplete || message.SavedBatchCount > sent.SavedBatchCount
		var summary *pb.Summary
		if isNews {
			encoded, err := proto.Marshal(message)
			if err != nil {
				return err
			}
			if err := s.stream.WriteMessage(encoded); err != nil {
				return err
			}
			sent = message
		} else {
			select {
			case <-s.sendDue:
			case <-credentialsChanged:
				credentialsChanged = s.directory.config.Credentials.Changed()
				// A further CA can make the signer of a refused record valid.
				if s.takeRefusal() {
					summary = s.buildSummary()
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		message = s.takeMessage()
		message.Summary = summary
	}
}

func (s *session) takeRefusal() (hadRefusal bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hadRefusal, s.hasRefusal = s.hasRefusal, false
	return hadRefusal
}

// takeMessage returns the next message, and considers it sent.
func (s *session) takeMessage() *pb.Message {
	d := s.directory
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.remoteSummary == nil {
		return &pb.Message{}
	}
	message := &pb.Message{SavedBatchCount: s.savedBatchCount}
	if digest := d.readRevocationListsDigest(); digest != s.revocationListsDigest && digest != "" {
		message.RevocationLists, s.revocationListsDigest = d.security.EncodeRevocations(), digest
	}
	if s.remoteSummary.Authority != d.config.Authority {
		clear(s.queued)
	}
	var records []*record
	byteCount := 0
	for key, r := range s.queued {
		delete(s.queued, key)
		if records, byteCount = append(records, r), byteCount+len(r.encoded); byteCount >= maxBatchBytes {
			break
		}
	}
	if len(records) > 0 {
		message.Batch = encodeBatch(d.config.Authority, records)
		s.sentBatchCount++
	}
	message.IsComplete = len(s.queued) == 0
	return message
}

func (s *session) receiveMessages(ctx context.Context, onSynchronized func()) error {
	summaryLimiter := rate.NewLimiter(rate.Every(summaryInterval), 1)
	for {
		encoded, err := s.stream.ReadMessage(maxMessageBytes)
		if err != nil {
			return err
		}
		message := new(pb.Message)
		if err := proto.Unmarshal(encoded, message); err != nil {
			return fmt.Errorf("directory message: %w", err)
		}
		if message.Summary != nil {
			if err := summaryLimiter.Wait(ctx); err != nil {
				return err
			}
			s.answerSummary(message.Summary)
		}
		if message.RevocationLists != nil {
			s.mergeRevocationLists(message.RevocationLists)
		}
		isAccepted := true
		if message.Batch != nil {
			if isAccepted, err = s.mergeBatch(message.Batch); err != nil {
				return err
			}
		}
		if message.IsComplete {
			onSynchronized()
		}
		s.recordProgress(message, message.Batch != nil && s.directory.saveRecords() == nil && isAccepted)
	}
}

func (s *session) answerSummary(summary *pb.Summary) {
	records := s.directory.listRecords()
	if summary.Authority != s.directory.config.Authority && len(records) > 0 {
		s.logRefusal(fmt.Errorf("the other end is managed by realm %.80q, and this node by %q; see managed_by", summary.Authority, s.directory.config.Authority))
	}
	digests := s.computeDigests(records)
	for _, r := range records {
		if bucket := selectBucket(r.key); len(summary.BucketDigests) != bucketCount || digests != nil && summary.BucketDigests[bucket] != digests[bucket] {
			s.queueRecord(r, nil)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.remoteSummary, s.revocationListsDigest = summary, summary.RevocationListsDigest
	notify.Signal(s.sendDue)
}

// mergeRevocationLists does not end the exchange on an error, because the ends may trust different CAs during a rotation.
func (s *session) mergeRevocationLists(encoded []byte) {
	if security := s.directory.security; security != nil {
		if err := security.MergeRevocations(encoded); err != nil {
			s.logRefusal(err)
		}
	}
}

func (s *session) logRefusal(err error) {
	s.refusalWarning.Do(func() {
		slog.Warn("revocations or users are not exchanged with another node", "remote_realm", s.remote.Realm, "remote_node", s.remote.Node, "error", err)
	})
}

func (s *session) mergeBatch(batch *pb.Batch) (isAccepted bool, err error) {
	d := s.directory
	if batch.Authority != d.config.Authority {
		return false, fmt.Errorf("the directory records are from realm %.80q, but this realm is managed by %q", batch.Authority, d.config.Authority)
	}
	records, err := decodeBatch(batch)
	if err != nil {
		return false, err
	}
	refusal := d.mergeReceived(records, s)
	for _, received := range records {
		// The answer to the summary has omitted a version that is not for the other end.
		current := d.findRecord(received.key)
		if current != nil && s.audience.selectView(current) == nil && compareRecords(current, received) > 0 && d.verifySignature(received) == nil {
			s.queueRecord(current, received)
		}
	}
	if refusal != nil {
		s.logRefusal(refusal)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.hasRefusal = true
	}
	return refusal == nil, nil
}

// recordProgress acknowledges the batch of message if isSaved, and records the other end's acknowledgment.
func (s *session) recordProgress(message *pb.Message, isSaved bool) {
	defer s.directory.acknowledged.Broadcast()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.acknowledgedBatchCount = max(s.acknowledgedBatchCount, message.SavedBatchCount)
	if message.Batch != nil {
		s.receivedBatchCount++
	}
	// An acknowledgment covers all earlier batches. A peer needs one only for the latest password.
	if isSaved && (s.isPeer() || !s.hasRefusal) {
		s.savedBatchCount = s.receivedBatchCount
		notify.Signal(s.sendDue)
	}
}
