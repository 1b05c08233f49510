package transfer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

// randomSchedule delays each step by a random virtual time, so that jobs finish in any order.
type randomSchedule struct {
	mutex                      sync.Mutex
	random                     *rand.Rand
	waitingCount, highestCount int
}

func (s *randomSchedule) run(step func() (int, error)) error {
	s.mutex.Lock()
	delay := time.Duration(s.random.ExpFloat64() * float64(time.Millisecond))
	s.waitingCount++
	s.highestCount = max(s.highestCount, s.waitingCount)
	s.mutex.Unlock()
	time.Sleep(delay)
	s.mutex.Lock()
	s.waitingCount--
	s.mutex.Unlock()
	_, err := step()
	return err
}

// generateSmallEvents fills blocks at little cost.
func generateSmallEvents(count int) []api.Event {
	random, events := rand.New(rand.NewPCG(1, 2)), make([]api.Event, count)
	for index := range events {
		events[index] = api.Event{
			NewEvent: api.NewEvent{ID: fmt.Sprint(index), Type: "T", Data: fmt.Appendf(nil, `[%d]`, index+random.IntN(9))},
			Stream:   fmt.Sprint("site/", index%4), Version: api.Version(index / 4), Position: api.Position(index + 1), Time: time.UnixMicro(1e15).UTC(), EndsAppend: true,
		}
	}
	return events
}

// laneEventCount fills a run of each lane, and half of the next.
const laneEventCount = (maxLaneCount*runBlocks+runBlocks/2)*512 + 100

// parallelTransfer is a Sender and a Receiver that use all lanes from the start. It must run under synctest.
type parallelTransfer struct {
	sender                           *Sender
	receiver                         *Receiver
	senderSchedule, receiverSchedule randomSchedule
}

func newParallelTransfer(t *testing.T, seed uint64, source *eventlog.Log, sink Sink, options FetchOptions) *parallelTransfer {
	p := &parallelTransfer{sender: NewSender(func(string) (Source, error) { return Source{Log: source}, nil }, 0)}
	p.senderSchedule.random, p.receiverSchedule.random = rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	p.sender.schedule, p.sender.lanes.workers, p.sender.packing.saturatedCount = p.senderSchedule.run, new(workerGroup), 1
	t.Cleanup(p.sender.lanes.workers.stop)
	options.VerifyChain, options.Codec, options.Schedule, options.Until = true, eventlog.LinkCodec, p.receiverSchedule.run, source.End()
	var err error
	p.receiver, err = NewReceiver("log", sink, options)
	require.NoError(t, err)
	p.receiver.backlog.plan.laneCount = maxLaneCount
	return p
}

// run passes each output through transmit, until that or the receiver fails.
func (p *parallelTransfer) run(t *testing.T, transmit func(data []byte) ([]byte, error)) (err error) {
	for err == nil && !p.receiver.Done() {
		p.sender.Receive(p.receiver.Poll(time.Now()))
		output, pollErr := p.sender.Poll(time.Now())
		require.NoError(t, pollErr)
		if output.IsPacking {
			<-output.Changed
			continue
		}
		if len(output.Data) == 0 {
			// A damaged length leaves the receiver waiting.
			err = errStalled
			break
		}
		data, transmitErr := transmit(output.Data)
		_, err = p.receiver.Receive(time.Now(), data)
		err = errors.Join(err, transmitErr)
	}
	return errors.Join(p.receiver.pipeline.drain(), err)
}

func TestLanesWorkAtOnceAndStoreTheSourceBlocksInOrder(t *testing.T) {
	events := generateSmallEvents(laneEventCount)
	for _, share := range []Share{0, FullShare} {
		synctest.Test(t, func(t *testing.T) {
			source, sink := eventlogtest.OpenLog(t, vfs.NewMemory(), events...), eventlogtest.OpenLog(t, vfs.NewMemory(), events[:77]...)
			var reportedEnds []api.Position
			options := FetchOptions{MaxPackedShare: share, ReadTail: sink.Tail, MaxWindowBytes: 20_000}
			options.OnProgress = func(sinkEnd, _ api.Position) { reportedEnds = append(reportedEnds, sinkEnd) }
			p := newParallelTransfer(t, 1, source, sink, options)
			require.NoError(t, p.run(t, func(data []byte) ([]byte, error) { return data, nil }))
			eventlogtest.RequireEvents(t, sink, events)
			require.True(t, slices.IsSorted(reportedEnds))
			require.Greater(t, p.receiverSchedule.highestCount, 1)
			if share > 0 {
				require.Equal(t, maxLaneCount, p.senderSchedule.highestCount)
				require.Equal(t, make([]*receiverLane, maxLaneCount-1), p.receiver.lanes.lanes[1:], "a live tail keeps one model")
			}
		})
	}
}

var errCut, errStalled = errors.New("the link is cut"), errors.New("the sender has no output")

func TestLanesStoreOnlyAPrefixDespiteCutsDamageAndChangingPlans(t *testing.T) {
	events := generateSmallEvents(laneEventCount)
	for seed := range uint64(2) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 3))
			source, sink := eventlogtest.OpenLog(t, vfs.NewMemory(), events...), eventlogtest.OpenLog(t, vfs.NewMemory())
			options := FetchOptions{MaxPackedShare: FullShare, ReadTail: sink.Tail, PartialBlock: new(PartialBlock)}
			for sink.End() < source.End() {
				p, hasFault := newParallelTransfer(t, random.Uint64(), source, sink, options), false
				err := p.run(t, func(data []byte) ([]byte, error) {
					switch choice := random.IntN(40); {
					case choice == 0:
						hasFault = true
						return data[:random.IntN(len(data))], errCut
					case choice == 1 && len(data) > 200:
						hasFault = true
						data[100+random.IntN(len(data)-120)] ^= 0x10
					case choice < 6:
						p.receiver.backlog.plan.laneCount = 1 + random.IntN(maxLaneCount)
					case choice < 10:
						p.receiver.packing.share = Share(random.IntN(int(FullShare) + 1))
					}
					return data, nil
				})
				require.True(t, hasFault || err == nil, "seed %d: %v", seed, err)
			}
			eventlogtest.RequireEvents(t, sink, events)
		})
	}
}

func TestPipelineStoresNothingFromABlockWithOtherEventsOn(t *testing.T) {
	const badFirst = 5*512 + 1
	events := generateSmallEvents(20 * 512)
	for _, share := range []Share{0, FullShare} {
		synctest.Test(t, func(t *testing.T) {
			genuine := eventlogtest.OpenLog(t, vfs.NewMemory(), events...)
			changedEvents := slices.Clone(events)
			changedEvents[badFirst].Type = "U"
			changed := eventlogtest.OpenLog(t, vfs.NewMemory(), changedEvents...)
			// The source has the changed events under the genuine hashes, with a valid checksum.
			source := eventlogtest.OpenLog(t, vfs.NewMemory())
			for first := api.Position(1); first < genuine.End(); first += 512 {
				positions := eventlog.Range{First: first, Last: first + 511}
				raw, _, err := genuine.Export(nil, positions, 0)
				require.NoError(t, err)
				if first == badFirst {
					raw = forgeBlock(t, changed, positions, raw)
				}
				require.NoError(t, source.AppendBlock(raw, false))
			}
			sink := eventlogtest.OpenLog(t, vfs.NewMemory())
			p := newParallelTransfer(t, 1, source, sink, FetchOptions{MaxPackedShare: share, ReadTail: sink.Tail, MaxWindowBytes: 1000})
			require.ErrorIs(t, p.run(t, func(data []byte) ([]byte, error) { return data, nil }), bincodec.ErrCorrupt)
			eventlogtest.RequireEvents(t, sink, events[:badFirst-1])
		})
	}
}

// forgeBlock returns the block of log at positions, with the end hash of the block genuine.
func forgeBlock(t *testing.T, log *eventlog.Log, positions eventlog.Range, genuine []byte) []byte {
	raw, _, err := log.Export(nil, positions, 0)
	require.NoError(t, err)
	header, err := eventlog.ParseHeader(raw)
	require.NoError(t, err)
	genuineHeader, err := eventlog.ParseHeader(genuine)
	require.NoError(t, err)
	raw = bytes.Replace(raw, header.End.Hash[:], genuineHeader.End.Hash[:], 1)
	binary.LittleEndian.PutUint32(raw, bincodec.Checksum(raw[4:]))
	return raw
}

func TestPipelineBoundsItsMemoryWhileTheOldestJobStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockBytes = 1 << 20
		var p pipeline
		var submittedCount, preparedCount, storedBytes atomic.Int64
		p.initialize(func(blocks []byte, _ *pipelineJob) error {
			storedBytes.Add(int64(len(blocks)))
			return nil
		})
		resume, block := make(chan struct{}), make([]byte, blockBytes)
		go func() {
			for index := range 2 * maxPipelineJobs {
				job := &pipelineJob{inputBytes: 100, prepare: func() ([]byte, error) {
					preparedCount.Add(1)
					return block, nil
				}}
				if index == 0 {
					job.prerequisite = resume
				}
				if p.submit(job) == nil {
					submittedCount.Add(1)
				}
				time.Sleep(time.Millisecond)
			}
		}()
		time.Sleep(time.Minute)
		require.EqualValues(t, maxPipelineJobs, submittedCount.Load())
		require.EqualValues(t, maxPipelineOutputBytes/blockBytes, preparedCount.Load())
		close(resume)
		time.Sleep(time.Minute)
		require.EqualValues(t, 2*maxPipelineJobs*blockBytes, storedBytes.Load())
	})
}

func TestReceiverRefusesALaneThatItHasNotAllowed(t *testing.T) {
	for _, codec := range []eventlog.Codec{eventlog.ColumnarCodec, eventlog.LinkCodec} {
		sink := eventlogtest.OpenLog(t, vfs.NewMemory())
		receiver, err := NewReceiver("log", sink, FetchOptions{MaxPackedShare: FullShare, ReadTail: sink.Tail, Codec: codec})
		require.NoError(t, err)
		receiver.Poll(time.Time{})
		_, err = receiver.Receive(time.Time{}, appendMessage(nil, kindLane, []byte{1, 2}))
		require.ErrorIs(t, err, bincodec.ErrMalformed)
	}
}

func FuzzParallelReceiver(f *testing.F) {
	events := generateSmallEvents(5*512 + 10)
	source := eventlogtest.OpenLog(f, vfs.NewMemory(), events...)
	receive := func(t testing.TB, produce func(request []byte) []byte) {
		sink := eventlogtest.OpenLog(t, vfs.NewMemory())
		receiver, err := NewReceiver("log", sink, FetchOptions{VerifyChain: true, MaxPackedShare: FullShare * 3 / 4, ReadTail: sink.Tail, Codec: eventlog.LinkCodec})
		require.NoError(t, err)
		receiver.backlog.plan.laneCount = maxLaneCount
		_, _ = receiver.Receive(time.Time{}, produce(receiver.Poll(time.Time{})))
		_ = receiver.pipeline.drain()
		eventlogtest.RequireEvents(t, sink, events[:sink.End()])
	}
	receive(f, func(request []byte) (sent []byte) {
		sender := NewSender(func(string) (Source, error) { return Source{Log: source}, nil }, 0)
		sender.Receive(request)
		for output, _ := sender.Poll(time.Time{}); len(output.Data) > 0; output, _ = sender.Poll(time.Time{}) {
			sent = append(sent, output.Data...)
		}
		f.Add(sent)
		f.Add(append(appendMessage(nil, kindLane, []byte{3, 4}), sent...))
		return sent
	})
	f.Fuzz(func(t *testing.T, sent []byte) { receive(t, func([]byte) []byte { return sent }) })
}
