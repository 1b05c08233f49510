package machine_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// mirrorLiveTraffic gives hq roundCount runs of runLength events from each of siteCount sites, in turn.
func mirrorLiveTraffic(t testing.TB, hq *machinetest.Node, siteCount, roundCount, runLength int) {
	const sitesPerCommand, streamCount = 50, 3000
	random := rand.New(rand.NewPCG(1, 0))
	commandsPerRound := (siteCount + sitesPerCommand - 1) / sitesPerCommand
	commands := make([][]machine.Watermark, roundCount*commandsPerRound)
	for number := range siteCount {
		site := machinetest.NewRealm(t, fmt.Sprintf("site-%04d", number), 0)
		hq.Mirror(site, 1)
		log, err := hq.MirrorLog(site.Realm)
		require.NoError(t, err)
		previous, versions := site.ReadMark(1), make([]api.Version, streamCount)
		for round := range roundCount {
			// The first run has a random length, so that the sites' blocks end at different cursors.
			events := make([]api.Event, runLength+random.IntN(1+512/(1+1000*round)))
			for index := range events {
				stream, now := random.IntN(streamCount), hq.View().CommitTime()
				events[index] = api.Event{
					NewEvent: workload.NewVariedEvent(random, stream, now), Stream: site.Realm + "/" + workload.FormatSensorName(stream),
					Version: versions[stream], Position: log.End() + api.Position(index+1), Time: now, EndsAppend: true,
				}
				events[index].ID = workload.NewUUID(random, 7, now)
				versions[stream]++
			}
			require.NoError(t, log.Log.Append(events))
			mark, err := log.MarkAt(log.End())
			require.NoError(t, err)
			command := &commands[round*commandsPerRound+number/sitesPerCommand]
			*command = append(*command, machine.Watermark{Origin: site.Realm, Previous: previous, Mark: mark})
			previous = mark
		}
	}
	for _, watermarks := range commands {
		hq.Commit(machine.EncodeWatermarks(watermarks))
	}
}

// countingSource counts what a replay fetches.
type countingSource struct {
	machinetest.Source
	fetchCount, byteCount atomic.Int64
}

func (s *countingSource) FetchGroup(ctx context.Context, request replay.FetchRequest) (replay.Group, error) {
	group, err := s.Source.FetchGroup(ctx, request)
	s.fetchCount.Add(1)
	s.byteCount.Add(int64(group.CountBytes()))
	return group, err
}

// BenchmarkReplayOfLiveTraffic measures the node and the client of a planned replay together, without a network.
func BenchmarkReplayOfLiveTraffic(b *testing.B) {
	for _, siteCount := range []int{40, 985, 3000} {
		b.Run(fmt.Sprint("sites=", siteCount), func(b *testing.B) {
			const eventCount, runLength = 4_000_000, 15
			hq := machinetest.NewRealm(b, ownRealm, 1)
			mirrorLiveTraffic(b, hq, siteCount, eventCount/runLength/siteCount, runLength)
			for _, tokenFormat := range []api.TokenFormat{api.TokenFull, api.TokenCompact} {
				b.Run(string(tokenFormat), func(b *testing.B) {
					request := api.ReadEventsRequest{Limit: 1, ReuseBuffers: true, TokenFormat: tokenFormat}
					first, err := hq.View().ReadEvents(request)
					require.NoError(b, err)
					request.Advance(first)
					request.Limit = 0
					source := &countingSource{Source: machinetest.Source{View: hq.View()}}
					var totalCount, pageCount float64
					for b.Loop() {
						cursor := first.Cursor
						for page := range replay.ReadPlannedPages(b.Context(), source, request) {
							cursor += api.Cursor(len(page.Events))
							pageCount++
						}
						require.Equal(b, hq.View().Cursor(), cursor)
						totalCount += float64(cursor)
					}
					b.ReportMetric(totalCount/b.Elapsed().Seconds(), "events/s")
					b.ReportMetric(totalCount/pageCount, "events/page")
					b.ReportMetric(totalCount/float64(source.fetchCount.Load()), "events/fetch")
					b.ReportMetric(float64(source.byteCount.Load())/totalCount, "fetched-B/event")
				})
			}
		})
	}
}
