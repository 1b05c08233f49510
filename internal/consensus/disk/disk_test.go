package disk

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/wal"
	"github.com/kolvana/realmlog/internal/log/wal/waltest"
)

const entryCount = 39

func newOptions(fs vfs.FS) Options {
	return Options{FS: fs, Directory: "/raft", Realm: "site", Node: "site-1", Logger: slog.New(slog.DiscardHandler), WAL: wal.Options{MaxFileBytes: 2048}}
}

// writeHistory writes entryCount entries with lagging checkpoints, and returns the last durable index.
func writeHistory(fs vfs.FS) (durableIndex uint64, err error) {
	d, stored, err := Open(newOptions(fs))
	for index := uint64(1); index <= entryCount && err == nil; index++ {
		record := &wire.Record{
			HardState: wire.HardState{Term: 1, Commit: index},
			Entries:   []*raftpb.Entry{{Index: new(index), Term: new(uint64(1)), Data: make([]byte, 600)}},
		}
		stored.State.RealmID = (uuid.UUID{1})
		if index%10 == 0 {
			record.State, record.Checkpoint = stored.State, &wire.Checkpoint{Index: index - 5, Term: 1}
		}
		err = d.Write(record)
		if err == nil {
			durableIndex, err = index, d.Maintain()
		}
	}
	return durableIndex, err
}

func newWrittenFS(t *testing.T) *vfs.Memory {
	fs := vfs.NewMemory()
	_, err := writeHistory(fs)
	require.NoError(t, err)
	return fs
}

func loadStored(t *testing.T, fs vfs.FS) *wire.Record {
	d, stored, err := Open(newOptions(fs))
	require.NoError(t, err)
	require.NoError(t, d.Close())
	return stored
}

func TestPowerLossAtEveryOperationKeepsDurableEntriesWithoutDamage(t *testing.T) {
	for crashPoint, err := 0, errors.ErrUnsupported; err != nil; crashPoint++ {
		fs, operationCount := vfs.NewMemory(), 0
		fs.SetHook(func(vfs.Operation, string) error {
			operationCount++
			if operationCount > crashPoint {
				return errors.New("power loss")
			}
			return nil
		})
		var durableIndex uint64
		durableIndex, err = writeHistory(fs)
		for seed := range uint64(5) {
			stored := loadStored(t, fs.Crash(rand.New(rand.NewPCG(seed, 0))))
			require.Zero(t, stored.State.Damage, "crash point %d", crashPoint)
			require.GreaterOrEqual(t, stored.HardState.Commit, durableIndex, "crash point %d", crashPoint)
		}
	}
}

func TestLostWALIsReportedAtEveryBootUntilRecovery(t *testing.T) {
	for _, keptCount := range []int{0, 2} {
		t.Run(fmt.Sprintf("kept_files=%d", keptCount), func(t *testing.T) {
			fs := newWrittenFS(t)
			loadStored(t, fs)
			names, err := fs.List("/raft/wal")
			require.NoError(t, err)
			for _, name := range names[:len(names)-keptCount] {
				require.NoError(t, fs.Remove("/raft/wal/"+name))
			}
			for range 2 {
				require.Equal(t, wire.DamageCorrupt, loadStored(t, fs).State.Damage)
			}

			d, stored, err := Open(newOptions(fs))
			require.NoError(t, err)
			stored.State.Damage = 0
			require.NoError(t, errors.Join(d.Write(stored), d.Maintain(), d.Close()))
			names, err = fs.List("/raft")
			require.NoError(t, err)
			require.Equal(t, []string{identityName, walName}, names)
		})
	}
}

func TestDamagedWALIsKeptUntilRecoveryDespiteAnEarlierRepair(t *testing.T) {
	fs := newWrittenFS(t)
	d, stored, err := Open(newOptions(fs))
	require.NoError(t, err)
	stored.State.Damage = wire.DamageCopy
	require.NoError(t, d.Write(&wire.Record{HardState: stored.HardState, State: stored.State}))
	stored.State.Damage = 0
	require.NoError(t, errors.Join(d.Write(&wire.Record{HardState: stored.HardState, State: stored.State}), d.Maintain()))
	// The next replay reads the records of that repair, and then fails on this record, which has only its version byte.
	_, err = d.log.Write(wal.Record{Data: wire.AppendRecord(nil, &wire.Record{})[:1]})
	require.NoError(t, errors.Join(err, d.Close()))

	for boot := range 2 {
		d, stored, err = Open(newOptions(fs))
		require.NoError(t, err)
		require.Equal(t, wire.DamageCorrupt, stored.State.Damage)
		require.NoError(t, errors.Join(d.Maintain(), d.Close()))
		names, err := fs.List("/raft")
		require.NoError(t, err)
		require.Contains(t, names, damagedWALName, "boot %d", boot)
	}

	d, stored, err = Open(newOptions(fs))
	require.NoError(t, err)
	stored.State.Damage = 0
	require.NoError(t, errors.Join(d.Write(stored), d.Maintain(), d.Close()))
	names, err := fs.List("/raft")
	require.NoError(t, err)
	require.NotContains(t, names, damagedWALName)
}

func TestCopyIsReportedAndKeepsItsEntries(t *testing.T) {
	fs := newWrittenFS(t)
	require.Zero(t, loadStored(t, fs.Clone()).State.Damage)
	stored := loadStored(t, fs.Copy())
	require.Equal(t, wire.DamageCopy, stored.State.Damage)
	require.Len(t, stored.Entries, entryCount-int(stored.Checkpoint.Index))
}

func TestDirectoryOfAnotherNodeOrRealmIsRefused(t *testing.T) {
	fs := newWrittenFS(t)
	otherNode, otherRealm := newOptions(fs), newOptions(fs)
	otherNode.Node, otherRealm.Realm = "site-2", "hq"
	for range 2 {
		for _, options := range []Options{otherNode, otherRealm} {
			_, _, err := Open(options)
			require.ErrorContains(t, err, `belongs to node "site-1" of realm "site"`)
		}
		require.NoError(t, fs.Remove("/raft/identity"))
	}
	require.EqualValues(t, entryCount, loadStored(t, fs).HardState.Commit)
}

func TestRecordOfALaterReleaseIsRefusedAndKept(t *testing.T) {
	fs := newWrittenFS(t)
	d, _, err := Open(newOptions(fs))
	require.NoError(t, err)
	_, err = d.log.Write(wal.Record{Data: []byte{200}})
	require.NoError(t, err)
	for range 2 {
		_, _, err = Open(newOptions(fs))
		require.ErrorIs(t, err, bincodec.ErrNewerFormat)
	}
}

// writeEntryAndCheckpoint appends an entry, and then a checkpoint below it in a new file. It returns the names from before that file.
func writeEntryAndCheckpoint(t *testing.T, fs vfs.FS) (d *Disk, stored *wire.Record, earlierNames []string) {
	d, stored, err := Open(newOptions(fs))
	require.NoError(t, err)
	lastEntry := &raftpb.Entry{Index: new(uint64(entryCount + 1)), Term: new(uint64(1)), Data: make([]byte, 2000)}
	require.NoError(t, d.Write(&wire.Record{HardState: stored.HardState, Entries: []*raftpb.Entry{lastEntry}}))
	earlierNames, err = fs.List("/raft/wal")
	require.NoError(t, err)
	checkpoint := &wire.Checkpoint{Index: entryCount, Term: 1, Manifest: make([]byte, 300)}
	require.NoError(t, d.Write(&wire.Record{HardState: stored.HardState, State: stored.State, Checkpoint: checkpoint}))
	return d, stored, earlierNames
}

func removeWALFiles(t *testing.T, fs vfs.FS, names []string) {
	for _, name := range names {
		if name != "progress" {
			require.NoError(t, fs.Remove("/raft/wal/"+name))
		}
	}
}

func TestDeletedFileWithTheLastEntryIsReportedAlthoughACheckpointFollows(t *testing.T) {
	fs := newWrittenFS(t)
	d, _, earlierNames := writeEntryAndCheckpoint(t, fs)
	require.NoError(t, d.Close())
	require.Zero(t, loadStored(t, fs).State.Damage)

	removeWALFiles(t, fs, earlierNames)
	require.Equal(t, wire.DamageCorrupt, loadStored(t, fs).State.Damage)
}

func TestDeletedFileWithTheLastEntryIsReportedAfterATornWrite(t *testing.T) {
	fs := newWrittenFS(t)
	d, stored, earlierNames := writeEntryAndCheckpoint(t, fs)
	fs.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync {
			return errors.New("power loss")
		}
		return nil
	})
	// This record overwrites the summary, and spans two sectors.
	checkpoint := &wire.Checkpoint{Index: entryCount, Term: 1, Manifest: make([]byte, 100)}
	require.Error(t, d.Write(&wire.Record{HardState: stored.HardState, State: stored.State, Checkpoint: checkpoint}))
	for seed := range uint64(20) {
		crashed := fs.Crash(rand.New(rand.NewPCG(seed, 0)))
		require.Zero(t, loadStored(t, crashed.Clone()).State.Damage, "seed %d", seed)
		removeWALFiles(t, crashed, earlierNames)
		require.Equal(t, wire.DamageCorrupt, loadStored(t, crashed).State.Damage, "seed %d", seed)
	}
}

// loadVoteFloorAfterDamage damages a checkpoint record that has released all earlier ones and precedes laterRecordCount records.
func loadVoteFloorAfterDamage(t *testing.T, laterRecordCount uint64) *wire.EntryID {
	fs := vfs.NewMemory()
	options := newOptions(fs)
	options.WAL = wal.Options{MinFileBytes: 32 << 10, MaxFileBytes: 32 << 10}
	d, stored, err := Open(options)
	require.NoError(t, err)
	stored.State.RealmID, stored.State.Membership.Format = uuid.UUID{1}, format.V2
	writeEntry := func(index uint64, state *wire.State, dataBytes int) {
		entry := &raftpb.Entry{Index: new(index), Term: new(uint64(1)), Data: make([]byte, dataBytes)}
		require.NoError(t, d.Write(&wire.Record{HardState: wire.HardState{Term: 1, Commit: index}, State: state, Entries: []*raftpb.Entry{entry}}))
	}
	// The large entry fills a file, so the checkpoint releases every earlier State.
	writeEntry(1, stored.State, 1)
	writeEntry(2, nil, 64<<10)
	checkpoint := &wire.Checkpoint{Index: 2, Term: 1, Manifest: make([]byte, 2000)}
	require.NoError(t, d.Write(&wire.Record{HardState: wire.HardState{Term: 1, Commit: 2}, State: stored.State, Checkpoint: checkpoint}))
	require.NoError(t, d.Maintain())
	for index := range laterRecordCount {
		writeEntry(3+index, nil, 1)
	}
	require.NoError(t, d.Close())

	names, err := fs.List("/raft/wal")
	require.NoError(t, err)
	path := "/raft/wal/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".wal") })]
	content, err := vfs.ReadFile(fs, path)
	require.NoError(t, err)
	content[bytes.Index(content, []byte("time_us"))] ^= 1
	require.NoError(t, waltest.OverwriteFile(fs, path, content))
	state := loadStored(t, fs).State
	require.Equal(t, wire.DamageCorrupt, state.Damage)
	return state.VoteFloor
}

func TestVoteFloorSurvivesDamageToTheFirstStateAfterARelease(t *testing.T) {
	for _, laterRecordCount := range []uint64{1, 5, 40} {
		require.Equal(t, &wire.EntryID{Term: 1, Index: 2 + laterRecordCount}, loadVoteFloorAfterDamage(t, laterRecordCount))
	}
}

func TestKnownIssueVoteFloorSurvivesDamageToACheckpointThatIsTheLastRecord(t *testing.T) {
	knownissue.ExpectFailure(t, loadVoteFloorAfterDamage(t, 0) != nil, "a node has no vote floor if its damaged last record has the only State")
}
