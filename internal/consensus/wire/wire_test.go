package wire

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/format"
)

var (
	sampleEntries    = []*raftpb.Entry{{Index: new(uint64(8)), Term: new(uint64(2)), Data: []byte("a")}, {Index: new(uint64(9)), Term: new(uint64(3))}}
	sampleMembers    = []Member{{Member: api.Member{Name: "a", PeerAddress: "a:1", Learner: true}, Added: true}}
	sampleCheckpoint = Checkpoint{Index: 7, Term: 2, Manifest: []byte("m"), Membership: Membership{Index: 1, Members: sampleMembers}}
	sampleHeader     = Header{RealmID: uuid.UUID{1}, Flags: FlagConfirmed, Version: DiskVersion{Epoch: 2, Counter: 300}, Epochs: Epochs{{ID: NodeID("a"), Epoch: 2}}}
)

// fuzzRoundTrip checks that seeds are reproduced exactly, that the version
// after maxVersion is rejected, and that whatever else decodes has a stable encoding.
func fuzzRoundTrip(f *testing.F, maxVersion byte, reencode func([]byte) ([]byte, error), seeds ...[]byte) {
	for _, seed := range seeds {
		encoded, err := reencode(seed)
		require.NoError(f, err)
		require.Equal(f, seed, encoded)
		_, err = reencode(append([]byte{maxVersion + 1}, seed[1:]...))
		require.ErrorIs(f, err, bincodec.ErrNewerFormat)
		_, err = reencode(seed[:len(seed)-1])
		require.ErrorIs(f, err, bincodec.ErrMalformed)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if first, err := reencode(data); err == nil {
			second, err := reencode(first)
			require.NoError(t, err)
			require.Equal(t, first, second)
		}
	})
}

func FuzzDecodeMessage(f *testing.F) {
	fuzzRoundTrip(f, formatVersion, func(data []byte) ([]byte, error) {
		message, err := DecodeMessage(data)
		return AppendMessage(nil, &message), err
	},
		AppendMessage(nil, &Message{Header: sampleHeader, Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(3)), Index: new(uint64(7)), Entries: sampleEntries}}),
		AppendMessage(nil, &Message{Header: sampleHeader, Forward: &Forward{Term: 3, Batch: AppendBatchHeader(nil, Batch{Proposer: 1, Sequence: 2})}}),
		AppendMessage(nil, &Message{Control: &Control{Snapshot: &Snapshot{Term: 3, Checkpoint: sampleCheckpoint}}}),
		AppendMessage(nil, &Message{Control: &Control{Answer: &Answer{Nonce: 1 << 63, Prepared: uuid.UUID{2}, ConfiguredNames: []string{"a"}}}}),
	)
}

func FuzzDecodeRecord(f *testing.F) {
	state := &State{Realm: "site", Node: "a", RealmID: uuid.UUID{1}, Damage: DamageCopy, Epochs: sampleHeader.Epochs}
	fuzzRoundTrip(f, formatVersion, func(data []byte) ([]byte, error) {
		record, err := DecodeRecord(data)
		if err != nil {
			return nil, err
		}
		return AppendRecord(nil, record), nil
	},
		AppendRecord(nil, &Record{HardState: HardState{Term: 3, Vote: NodeID("a"), Commit: 8}, Entries: sampleEntries}),
		AppendRecord(nil, &Record{State: state, Checkpoint: &sampleCheckpoint, ResetsLog: true}),
	)
}

func FuzzDecodePayload(f *testing.F) {
	barrier := AppendBatchHeader(AppendPayloadHeader(nil, format.Newest, time.UnixMicro(1_800_000_000_000_001)), Batch{Proposer: 7, Sequence: 1})
	fuzzRoundTrip(f, byte(format.Newest), func(data []byte) ([]byte, error) {
		_, _ = DecodeBatch(data)
		payload, err := DecodePayload(data)
		if err != nil {
			return nil, err
		}
		encoded, commands := AppendPayloadHeader(nil, payload.Format, payload.Time), payload.Commands
		for _, batch := range payload.Batches {
			encoded = AppendBatchHeader(encoded, batch)
			for _, command := range commands[:batch.CommandCount] {
				encoded = bincodec.AppendBytes(encoded, command)
			}
			commands = commands[batch.CommandCount:]
		}
		return encoded, nil
	}, bincodec.AppendBytes(AppendBatchHeader(barrier, Batch{Proposer: 9, Sequence: 4, CommandCount: 1}), "command"))
}

func TestRaftMessagesThatNoPeerSendsAreMalformed(t *testing.T) {
	term := new(uint64(1))
	for name, message := range map[string]*raftpb.Message{
		"local type":           {Type: raftpb.MsgStorageAppendResp.Enum(), Term: term},
		"vote without term":    {Type: raftpb.MsgVote.Enum()},
		"short read context":   {Type: raftpb.MsgHeartbeatResp.Enum(), Term: term, Context: []byte{1}},
		"read without context": {Type: raftpb.MsgReadIndex.Enum()},
		"gap before entries":   {Type: raftpb.MsgApp.Enum(), Term: term, Entries: sampleEntries},
	} {
		_, err := DecodeMessage(AppendMessage(nil, &Message{Raft: message}))
		require.ErrorIs(t, err, bincodec.ErrMalformed, name)
	}
}
