package wire

import (
	"encoding/binary"

	"github.com/google/uuid"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// Flags describe the sender of a message.
type Flags uint8

// Flags.
const (
	// FlagConfirmed means that the sender has applied an entry that it proposed in this boot.
	FlagConfirmed Flags = 1 << iota
	// FlagDamaged means that the sender is known to have lost data.
	FlagDamaged
	// FlagImpaired means that the sender cannot take part in an election, so none should wait for it.
	FlagImpaired
	// FlagDiskFull means that the sender's WAL has no space.
	FlagDiskFull
	// FlagBacklogged means that the sender drops entries until its disk or state machine catches up.
	FlagBacklogged
	// FlagDiskStalled means that the sender's current WAL write has outlasted the longest campaign.
	FlagDiskStalled
	// FlagContinued means that the sender is not confirmed yet, but was before a restart within its process, so it has lost no write.
	FlagContinued
)

// Has reports whether flag is set.
func (f Flags) Has(flag Flags) bool { return f&flag != 0 }

// Header is the sender's state when it created a message.
type Header struct {
	// RealmID is zero if the sender has no realm.
	RealmID uuid.UUID
	Flags   Flags
	// Version is durable on the sender's disk.
	Version DiskVersion
	Epochs  Epochs
}

// Forward carries a batch of proposals to the leader of Term. No other leader may append it.
type Forward struct {
	Term  uint64
	Batch []byte
}

// Message is what one node sends to another. Exactly one of Raft, Forward and
// Control is set. The connection identifies both nodes, so the fields From and
// To of Raft are not encoded.
type Message struct {
	Header
	Raft    *raftpb.Message
	Forward *Forward
	Control *Control
}

const (
	kindRaft = iota + 1
	kindForward
	kindControl
)

// IsBulk reports whether messages of this kind can be large. They use their own
// connection, so that they never delay a heartbeat.
func (m *Message) IsBulk() bool {
	return m.Raft.GetType() == raftpb.MsgApp || m.Forward != nil || m.Control != nil && m.Control.Snapshot != nil
}

// EstimateBytes returns the approximate length of the encoding.
func (m *Message) EstimateBytes() int {
	const headerBytes = 100
	total := headerBytes + EstimateEntryBytes(m.Raft.GetEntries())
	if m.Forward != nil {
		total += len(m.Forward.Batch)
	}
	if m.Control != nil && m.Control.Snapshot != nil {
		total += len(m.Control.Snapshot.Checkpoint.Manifest)
	}
	return total
}

// AppendMessage appends the encoding of message.
func AppendMessage(buffer []byte, message *Message) []byte {
	buffer = append(append(buffer, formatVersion, byte(message.Flags)), message.RealmID[:]...)
	buffer = appendUvarints(buffer, message.Version.Epoch, message.Version.Counter, uint64(len(message.Epochs)))
	for _, item := range message.Epochs {
		buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, item.ID), item.Epoch)
	}
	switch {
	case message.Raft != nil:
		return appendRaftMessage(append(buffer, kindRaft), message.Raft)
	case message.Forward != nil:
		return bincodec.AppendBytes(binary.AppendUvarint(append(buffer, kindForward), message.Forward.Term), message.Forward.Batch)
	default:
		return appendOptional(append(buffer, kindControl), message.Control)
	}
}

// DecodeMessage reverses AppendMessage.
func DecodeMessage(data []byte) (Message, error) {
	reader := bincodec.NewReader(data)
	if err := readVersion(reader); err != nil {
		return Message{}, err
	}
	message := Message{Header: Header{Flags: Flags(reader.Byte())}}
	copy(message.RealmID[:], reader.Raw(len(message.RealmID)))
	message.Version = DiskVersion{Epoch: reader.Uvarint(), Counter: reader.Uvarint()}
	message.Epochs = make(Epochs, reader.Count())
	for index := range message.Epochs {
		message.Epochs[index] = NodeEpoch{ID: readUint64(reader), Epoch: reader.Uvarint()}
	}
	switch reader.Byte() {
	case kindRaft:
		message.Raft = readRaftMessage(reader)
	case kindForward:
		message.Forward = &Forward{Term: reader.Uvarint(), Batch: reader.Bytes()}
	case kindControl:
		message.Control = readOptional[Control](reader)
	}
	if message.Raft == nil && message.Forward == nil && message.Control == nil {
		reader.Fail()
	}
	if err := reader.Finish(); err != nil || message.Raft.GetType() != raftpb.MsgApp {
		return message, err
	}
	return message, VerifyEntries(message.Raft.GetEntries()...)
}

func appendRaftMessage(buffer []byte, message *raftpb.Message) []byte {
	buffer = bincodec.AppendBool(append(buffer, byte(message.GetType())), message.GetReject())
	buffer = appendUvarints(buffer, message.GetTerm(), message.GetLogTerm(), message.GetIndex(), message.GetCommit(), message.GetRejectHint())
	return appendEntries(bincodec.AppendBytes(buffer, message.GetContext()), message.GetEntries())
}

func readRaftMessage(reader *bincodec.Reader) *raftpb.Message {
	// One allocation holds the message and the values that its fields point to.
	cell := &struct {
		message                                  raftpb.Message
		messageType                              raftpb.MessageType
		reject                                   bool
		term, logTerm, index, commit, rejectHint uint64
	}{
		messageType: raftpb.MessageType(reader.Byte()), reject: reader.Bool(), term: reader.Uvarint(),
		logTerm: reader.Uvarint(), index: reader.Uvarint(), commit: reader.Uvarint(), rejectHint: reader.Uvarint(),
	}
	cell.message = raftpb.Message{
		Type: &cell.messageType, Reject: &cell.reject, Term: &cell.term, LogTerm: &cell.logTerm, Index: &cell.index,
		Commit: &cell.commit, RejectHint: &cell.rejectHint, Context: reader.Bytes(), Entries: readEntries(reader),
	}
	if !isWellFormed(&cell.message) {
		reader.Fail()
	}
	return &cell.message
}

// isWellFormed refuses the message types and shapes that no peer sends. The Raft library panics on some of them.
func isWellFormed(message *raftpb.Message) bool {
	const readContextBytes = 8
	entries, hasTerm := message.GetEntries(), message.GetTerm() != 0
	switch message.GetType() {
	case raftpb.MsgApp:
		return hasTerm && (len(entries) == 0 || entries[0].GetIndex() == message.GetIndex()+1)
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return hasTerm && (len(message.GetContext()) == 0 || len(message.GetContext()) == readContextBytes)
	case raftpb.MsgReadIndex:
		return !hasTerm && len(entries) == 1
	case raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp,
		raftpb.MsgTimeoutNow, raftpb.MsgReadIndexResp:
		return hasTerm
	default:
		return false
	}
}
