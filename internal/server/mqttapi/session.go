package mqttapi

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"time"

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

var errReadOnly = packet.Errorf(packet.QuotaExceeded, "a disk was full when this connection was opened, so it can only subscribe; reconnect to publish")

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
	User     string `json:"user"`
	ClientID string `json:"client_id"`
	// ConnectionID names the connection that has written the record. ConnectTime is when its CONNECT reached its node.
	ConnectionID string    `json:"connection_id,omitempty"`
	ConnectTime  time.Time `json:"connect_time,omitzero"`
	// Node is that of the connection. It is empty in the record of a willCollector, and of an earlier release.
	Node    string `json:"node,omitempty"`
	Pending []byte `json:"pending,omitempty"`
	// Will is set while the connection has one, from format version 4 on.
	Will *recordedWill `json:"will,omitempty"`
	deliveryState
}

// session is the state of a client. If it is persistent, the last event of stream has that state, and retention keeps that event.
//
//  1. A connection appends a record before its CONNACK, also for a clean session, and each of its later appends expects the version
//     of its last record. So only the latest connection, on any node, stores a message or a will, or changes the session.
//  2. The event of a QoS 2 message and the record that lists it as pending are one append. So a resent message is
//     stored if and only if it is not pending. The record without it is committed before the PUBCOMP.
type session struct {
	store                  api.Store
	stream, user, clientID string
	isPersistent           bool
	version                api.Version
	pending                pendingMessages
	connectionID, nodeName string
	connectTime            time.Time
	// will is that of the last record.
	will *recordedWill
	// resumed is what open has found.
	resumed deliveryState
	// isRecordOptional is true while open appends a record without which the client can still subscribe.
	isRecordOptional bool
	// isReadOnly is true if a full disk has refused that record. The connection then appends nothing, also once there is space.
	isReadOnly bool
}

// newSession names the stream by a hash, because a user name and a client ID can together exceed a stream name.
func newSession(store api.Store, realm, user, clientID string, connectTime time.Time) *session {
	hash := sha256.Sum256([]byte(user + "\x00" + clientID))
	return &session{
		store: store, stream: fmt.Sprintf("%s/%s%x", realm, sessionNamePrefix, hash[:16]), user: user, clientID: clientID,
		version: api.NoStream, connectionID: api.NewID(), connectTime: connectTime,
	}
}

// open resumes, replaces or ends the stored session, as connect asks, unless checkTakeover returns an error for the last record.
func (s *session) open(ctx context.Context, connect *packet.Connect, checkTakeover func(last *sessionRecord) error) (isPresent bool, _ error) {
	expiry := connect.Properties.SessionExpiry
	wantsPersistence := expiry != nil && *expiry > 0 || connect.Version == packet.V311 && !connect.CleanStart
	if connect.ClientID == "" && !wantsPersistence && s.will == nil {
		// No earlier connection has the assigned client ID.
		return false, nil
	}
	for {
		last, isSaved, err := s.readRecord(ctx, connect.CleanStart)
		if err == nil {
			err = checkTakeover(&last)
		}
		if errors.Is(err, errRecordOutdated) {
			continue
		}
		if err != nil {
			return false, err
		}
		// No state must be stored or discarded, and no connection at another node must be fenced.
		s.isRecordOptional = !wantsPersistence && s.will == nil && !isSaved && last.Will == nil && (s.version == api.NoStream || last.Node == s.nodeName)
		isPresent = isSaved && !connect.CleanStart
		s.isPersistent = wantsPersistence || isPresent
		if !isPresent {
			last = sessionRecord{}
		}
		s.pending = decodePending(last.Pending)
		s.resumed = last.deliveryState
		if s.isPersistent {
			last.PacketSequenceLimit += packetIDLease
		}
		// The previous connection may have appended a record since the read.
		err = s.appendRecord(ctx, nil, s.pending, last.deliveryState, s.will)
		s.isRecordOptional = false
		if s.isReadOnly = errors.Is(err, errReadOnly); s.isReadOnly {
			return false, nil
		}
		if !errors.Is(err, errTakenOver) {
			return isPresent, err
		}
	}
}

// readRecord sets version. The result isSaved is true if record is that of a persistent session.
//
// Only a node of format version 3 can have deleted the last record. If no retry can supply it, or
// with isCleanStart, the session is replaced. Its version is then api.AnyVersion.
func (s *session) readRecord(ctx context.Context, isCleanStart bool) (record sessionRecord, isSaved bool, _ error) {
	err := retryDuringOutage(ctx, func(ctx context.Context) error {
		page, err := s.store.ReadStream(ctx, api.ReadStreamRequest{Stream: s.stream, Backward: true, Limit: 1})
		switch {
		case api.CodeOf(err) == api.CodeNotFound:
			s.version = api.NoStream
		case event.IsDeleted(err) && (isCleanStart || !api.IsTransient(err)) || event.IsLost(err):
			s.version = api.AnyVersion
		case err != nil:
			return err
		case len(page.Events) == 0:
			return api.Errorf(api.CodeUnavailable, "the last event of stream %q is not readable now", s.stream)
		default:
			last := &page.Events[0]
			s.version = last.Version
			isSaved = json.Unmarshal(last.Data, &record) == nil && last.Type == sessionSavedType
		}
		return nil
	})
	return record, isSaved, err
}

// commit appends messages, and atomically replaces the state of the session.
func (s *session) commit(ctx context.Context, messages []api.StreamAppend, pending pendingMessages, deliveries deliveryState, will *recordedWill) (err error) {
	if s.isPersistent || will != s.will {
		err = s.appendRecord(ctx, messages, pending, deliveries, will)
	} else {
		err = s.appendMessages(ctx, messages)
	}
	if err == nil {
		s.pending = pending
	}
	return err
}

// end discards a persistent session.
func (s *session) end(ctx context.Context) error {
	if !s.isPersistent {
		return nil
	}
	s.isPersistent = false
	return s.appendRecord(ctx, nil, nil, deliveryState{}, nil)
}

func (s *session) appendMessages(ctx context.Context, messages []api.StreamAppend) error {
	if len(messages) == 0 {
		return nil
	}
	return s.appendFenced(ctx, messages)
}

func (s *session) appendRecord(ctx context.Context, messages []api.StreamAppend, pending pendingMessages, deliveries deliveryState, will *recordedWill) error {
	record := sessionRecord{
		User: s.user, ClientID: s.clientID, ConnectionID: s.connectionID, ConnectTime: s.connectTime, Node: s.nodeName, Will: will,
	}
	if s.isPersistent {
		record.Pending, record.deliveryState = encodePending(pending), deliveries
	}
	saved := api.NewEvent{ID: api.NewID(), Type: sessionSavedType, Data: encodeJSON(record)}
	if !s.isPersistent {
		saved.Type = sessionEndedType
	}
	err := s.appendFenced(ctx, messages, saved)
	if err == nil {
		s.will = will
	}
	return err
}

// appendFenced is the only append of a connection. It returns errTakenOver, and stores nothing, if another connection has appended a record.
func (s *session) appendFenced(ctx context.Context, messages []api.StreamAppend, records ...api.NewEvent) error {
	if s.isReadOnly {
		return errReadOnly
	}
	// A restore needs empty nodes, so no connection holds a version across one.
	part := api.StreamAppend{Stream: s.stream, ExpectedVersion: s.version, ExpectedHistory: api.CurrentHistory, Events: records}
	var results []api.AppendResult
	err := retryDuringOutage(ctx, func(ctx context.Context) (err error) {
		results, err = s.store.Append(ctx, append(messages, part)...)
		if s.isRecordOptional && api.CodeOf(err) == api.CodeDiskFull {
			return errReadOnly
		}
		return err
	})
	if api.CodeOf(err) == api.CodeWrongExpectedVersion {
		return errTakenOver
	}
	if err == nil && len(records) > 0 {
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
