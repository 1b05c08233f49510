package mqttapi

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
)

// The types of the events of a session stream.
const (
	sessionSavedType = "MqttSessionSaved"
	sessionEndedType = "MqttSessionEnded"
)

// pendingMessages has, by packet ID, the checksum of each QoS 2 message that is stored and not yet released.
type pendingMessages map[uint16]uint32

// contains compares the content too, because a device that has lost its state reuses packet IDs for new messages.
func (p pendingMessages) contains(publish *packet.Publish) bool {
	checksum, isPending := p[publish.PacketID]
	return isPending && checksum == computeChecksum(publish)
}

func computeChecksum(publish *packet.Publish) uint32 {
	id, _ := findUserProperty(publish, idProperty)
	return crc32.Update(crc32.ChecksumIEEE(bincodec.AppendBytes(bincodec.AppendBytes(nil, publish.Topic), id)), crc32.IEEETable, publish.Payload)
}

// pendingItemBytes is a packet ID and a checksum. So the record with all 65,535 fits an event.
const pendingItemBytes = 6

// sessionRecord is the data of an event of a session stream. It replaces all earlier ones.
type sessionRecord struct {
	User          string              `json:"user"`
	ClientID      string              `json:"client_id"`
	Pending       []byte              `json:"pending,omitempty"`
	Subscriptions []subscriptionState `json:"subscriptions,omitempty"`
}

// session is the state of a client. If it is persistent, the last event of stream has that state.
//
//  1. A connection appends a record before its CONNACK, and every later record expects the version of its previous one.
//     So only the latest connection, on any node, changes the session.
//  2. The event of a QoS 2 message and the record that lists it as pending are one append. So a resent message is
//     stored if and only if it is not pending. The record without it is committed before the PUBCOMP.
type session struct {
	store                  api.Store
	stream, user, clientID string
	isPersistent           bool
	version                api.Version
	pending                pendingMessages
	// savedSubscriptions are those that open has found.
	savedSubscriptions []subscriptionState
}

// newSession names the stream by a hash, because a user name and a client ID can together exceed a stream name.
func newSession(store api.Store, realm, user, clientID string) *session {
	hash := sha256.Sum256([]byte(user + "\x00" + clientID))
	return &session{store: store, stream: fmt.Sprintf("%s/%s%x", realm, sessionNamePrefix, hash[:16]), user: user, clientID: clientID}
}

// open resumes, replaces or ends the stored session, as connect asks.
func (s *session) open(ctx context.Context, connect *packet.Connect) (isPresent bool, _ error) {
	wantsPersistence := connect.Properties.SessionExpiry > 0 || connect.Version == packet.V311 && !connect.CleanStart
	if connect.ClientID == "" && !wantsPersistence {
		return false, nil
	}
	for {
		stored, err := s.readRecord(ctx)
		if err != nil {
			return false, err
		}
		isPresent = stored != nil && !connect.CleanStart
		s.isPersistent = wantsPersistence || isPresent
		if !isPresent {
			if !s.isPersistent && stored == nil && s.version != api.AnyVersion {
				return false, nil
			}
			stored = &sessionRecord{}
		}
		s.pending = decodePending(stored.Pending)
		s.savedSubscriptions = stored.Subscriptions
		// The previous connection may have appended a record since the read.
		if err := s.appendRecord(ctx, nil, s.pending, s.savedSubscriptions); api.CodeOf(err) != api.CodeWrongExpectedVersion {
			return isPresent, err
		}
	}
}

// readRecord sets version, and returns nil if there is no session. One whose record retention has deleted has
// expired, if the uplink does not supply it; version is then api.AnyVersion.
func (s *session) readRecord(ctx context.Context) (record *sessionRecord, _ error) {
	err := retryDuringOutage(ctx, func(ctx context.Context) error {
		page, err := s.store.ReadStream(ctx, api.ReadStreamRequest{Stream: s.stream, Backward: true, Limit: 1})
		switch {
		case api.CodeOf(err) == api.CodeNotFound:
			s.version = api.NoStream
		case event.IsDeleted(err) || event.IsLost(err) || err == nil && len(page.Events) == 0:
			s.version = api.AnyVersion
		case err != nil:
			return err
		default:
			last := &page.Events[0]
			s.version = last.Version
			if decoded := new(sessionRecord); last.Type == sessionSavedType && json.Unmarshal(last.Data, decoded) == nil {
				record = decoded
			}
		}
		return nil
	})
	return record, err
}

// save commits a change of the subscriptions.
func (s *session) save(ctx context.Context, subscriptions []subscriptionState) error {
	return s.commit(ctx, nil, s.pending, subscriptions)
}

// commit appends messages, and atomically replaces the state of the session.
func (s *session) commit(ctx context.Context, messages []api.StreamAppend, pending pendingMessages, subscriptions []subscriptionState) (err error) {
	if s.isPersistent {
		err = s.appendRecord(ctx, messages, pending, subscriptions)
	} else {
		_, err = appendWithRetries(ctx, s.store, messages)
	}
	if api.CodeOf(err) == api.CodeWrongExpectedVersion {
		return errTakenOver
	}
	if err == nil {
		s.pending = pending
	}
	return err
}

func (s *session) appendRecord(ctx context.Context, messages []api.StreamAppend, pending pendingMessages, subscriptions []subscriptionState) error {
	record := sessionRecord{User: s.user, ClientID: s.clientID, Pending: encodePending(pending), Subscriptions: subscriptions}
	saved := api.NewEvent{ID: api.NewID(), Type: sessionSavedType, Data: encodeJSON(record)}
	if !s.isPersistent {
		saved.Type = sessionEndedType
	}
	// A restore needs empty nodes, so no connection holds a version across one.
	part := api.StreamAppend{Stream: s.stream, ExpectedVersion: s.version, ExpectedHistory: api.CurrentHistory, Events: []api.NewEvent{saved}}
	results, err := appendWithRetries(ctx, s.store, append(messages, part))
	if err == nil {
		s.version = results[len(messages)].LastVersion
	}
	return err
}

func encodePending(pending pendingMessages) (encoded []byte) {
	for _, packetID := range slices.Sorted(maps.Keys(pending)) {
		encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(encoded, packetID), pending[packetID])
	}
	return encoded
}

func decodePending(encoded []byte) pendingMessages {
	pending := pendingMessages{}
	for ; len(encoded) >= pendingItemBytes; encoded = encoded[pendingItemBytes:] {
		pending[binary.BigEndian.Uint16(encoded)] = binary.BigEndian.Uint32(encoded[2:])
	}
	return pending
}
