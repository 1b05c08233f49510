package machine_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// replayAcrossGaps returns the positions of the site that a replay gets if it resumes as each error says.
func (r *archivedRealm) replayAcrossGaps(realm string) (positions []api.Position) {
	for request := (api.ReadEventsRequest{Realm: realm, History: api.CurrentHistory, Limit: 1}); ; {
		page, err := r.View().ReadEvents(request)
		if err != nil {
			require.Equal(r.t, api.CodeEventsLost, api.CodeOf(err), err)
			page.Cursor = api.AsError(err, "").Gap.ResumeAfter
			require.Greater(r.t, page.Cursor, request.After, err)
		}
		for _, stored := range page.Events {
			if origin, _ := api.SplitStream(stored.Stream); origin == "site" {
				positions = append(positions, stored.Position)
			}
		}
		if request.After = page.Cursor; page.End {
			return positions
		}
	}
}

func listPositions(ranges ...[2]api.Position) (positions []api.Position) {
	for _, bounds := range ranges {
		for position := bounds[0]; position <= bounds[1]; position++ {
			positions = append(positions, position)
		}
	}
	return positions
}

func TestReplayResumesAfterGapsOfAMirrorAndOfTheMergedOrder(t *testing.T) {
	r := newArchivedRealm(t)
	r.site = machinetest.NewRealm(t, "site", 6000)
	_, manifest := r.mirrorAndDelete(3300)
	r.restartWith(new(objectstoretest.Memory), manifest)
	r.repairArchive()
	// The records after the gap are then only in the archive.
	for range 2000 {
		r.Mirror(r.site, r.ReadablePosition("site")+1)
	}
	r.Commit(r.uploadView())
	r.Commit(machine.EncodeRelease(machine.MergeLogName, r.View().ArchivedLog(machine.MergeLogName).Catalog.End))
	manifest = r.SaveCheckpoint()
	require.NoError(t, r.DropDeletedFiles())
	r.restartWith(r.objects, manifest)
	gaps := r.View().ListGaps()
	require.Len(t, gaps, 2)
	expected := listPositions([2]api.Position{gaps[1].Last + 1, 5300})
	require.Equal(t, expected, r.replayAcrossGaps("site"))
	require.Equal(t, expected, r.replayAcrossGaps(""))
}

func TestMirrorContinuesAfterEventsThatItsOriginHasDeletedAndNoSourceHas(t *testing.T) {
	for _, mirroredEnd := range []api.Position{0, 100, 512, 1100} {
		t.Run("", func(t *testing.T) {
			r := newArchivedRealm(t)
			if mirroredEnd > 0 {
				r.Mirror(r.site, mirroredEnd)
			}
			writer := r.newWriter()
			command, err := r.View().UploadToArchive(t.Context(), writer, 0)
			require.NoError(t, err)
			r.Commit(command)
			prefix := machine.DeletedPrefix{Origin: "site", End: r.site.ReadMark(2048), Lineage: readLineage(t, machinetest.NewRealm(t, "site", 1))}
			prefix.Lineage[0].ID = "another history"
			_, isNeeded, err := r.View().FindSkippedGap(prefix)
			require.Equal(t, mirroredEnd == 0, isNeeded, err)

			prefix.Lineage = readLineage(t, r.site)
			command, err = r.View().PlanMirrorSkip(t.Context(), writer, 0, prefix)
			require.NoError(t, err)
			r.Commit(command)
			_, _, err = r.ReconcileMirror("site")
			require.NoError(t, err)
			command, err = r.View().UploadToArchive(t.Context(), writer, 0)
			require.NoError(t, errors.Join(err, writer.Clean(t.Context()), writer.Clean(t.Context())))
			r.Commit(command)
			r.Mirror(r.site, 4000)
			r.Commit(r.uploadView())

			require.Equal(t, []api.Gap{{Log: "site", First: mirroredEnd + 1, Last: 2048}}, r.View().ListGaps())
			manifest := r.SaveCheckpoint()
			require.NoError(t, r.DropReleased())
			r.restartWith(r.objects, manifest)
			expected := listPositions([2]api.Position{1, mirroredEnd}, [2]api.Position{2049, 4000})
			require.Equal(t, expected, r.replayAcrossGaps("site"))
			require.Equal(t, expected, r.replayAcrossGaps(""))
			gaps := r.View().ListGaps()
			r.repairArchive()
			require.Equal(t, gaps, r.View().ListGaps())
		})
	}
}

func TestMergedReplayThatContinuesWithTheTokenOfAGapSkipsNoOtherRealm(t *testing.T) {
	r := newArchivedRealm(t)
	r.Mirror(r.site, 100)
	r.AppendEvents("within-the-gap", 3)
	r.Mirror(r.site, 1200)
	r.Commit(r.uploadView())
	r.Commit(machine.EncodeRelease("site.0", r.View().ArchivedLog("site.0").Catalog.End))
	manifest := r.SaveCheckpoint()
	require.NoError(t, r.DropReleased())
	r.restartWith(new(objectstoretest.Memory), manifest)
	r.repairArchive()
	ownEvents := r.Replay(api.ReadEventsRequest{Realm: r.Realm})

	for _, tokenFormat := range []api.TokenFormat{api.TokenFull, api.TokenCompact} {
		ownCount, gapCount := 0, 0
		for request, isEnd := (api.ReadEventsRequest{TokenFormat: tokenFormat}), false; !isEnd; {
			page, err := r.View().ReadEvents(request)
			if err != nil {
				gapCount++
				require.Equal(t, 1, gapCount, err)
				page.Token = api.AsError(err, "").RewoundToken
			}
			for _, stored := range page.Events {
				if origin, _ := api.SplitStream(stored.Stream); origin == r.Realm {
					ownCount++
				}
			}
			request.Token, isEnd = page.Token, page.End
		}
		require.Equal(t, 1, gapCount)
		require.Len(t, ownEvents, ownCount)
	}
}
