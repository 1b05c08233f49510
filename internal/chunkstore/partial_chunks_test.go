package chunkstore

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/internal/chunkstore/chunkstorepb"
)

// droppingLinks delivers at most maxBytes of each answer.
type droppingLinks struct {
	standbyLinks
	maxBytes, receivedBytes int
	// ignoresOffset makes the other end behave as an earlier release.
	ignoresOffset bool
}

func (l *droppingLinks) FetchChunk(ctx context.Context, realm string, message []byte) ([]byte, error) {
	if request := new(pb.Request); l.ignoresOffset && proto.Unmarshal(message, request) == nil {
		request.Offset = 0
		message, _ = proto.Marshal(request)
	}
	answer, _ := l.standbyLinks.FetchChunk(ctx, realm, message)
	l.receivedBytes += min(len(answer), l.maxBytes)
	if len(answer) > l.maxBytes {
		return answer[:l.maxBytes], errors.New("the connection was reset")
	}
	return answer, nil
}

func TestChunkCrossesConnectionsThatAreShorterThanItself(t *testing.T) {
	const chunkBytes, connectionBytes = 10_000, 3000
	for name, ignoresOffset := range map[string]bool{"resumed": false, "earlier release": true} {
		t.Run(name, func(t *testing.T) {
			r := newTestRealm(t, 1)
			links := &droppingLinks{standbyLinks: standbyLinks{primary: r}, maxBytes: connectionBytes, ignoresOffset: ignoresOffset}
			standby := New(Config{
				Realm: "standby", Node: "standby-1", Directory: t.TempDir(), Log: r.log, Peers: testNetwork{r, "standby-1"}, Links: links,
				ListMembers: func() []api.Member { return []api.Member{{Name: "standby-1"}} }, CountSpareBytes: r.spareBytes.Load,
			})
			t.Cleanup(standby.stop)
			output := r.buildOutput("hq.1", strings.Repeat("0123456", chunkBytes)[:chunkBytes])
			fetcher := standby.NewOutputFetcher("hq")
			for range chunkBytes / connectionBytes {
				_, err := fetcher.FetchOutputs(t.Context())
				require.ErrorContains(t, err, "reset")
			}
			if ignoresOffset {
				links.maxBytes = 2 * chunkBytes
			}
			_, err := fetcher.FetchOutputs(t.Context())
			require.NoError(t, err)
			require.False(t, standby.LacksOutput(output))
			require.True(t, ignoresOffset || links.receivedBytes < chunkBytes+connectionBytes/2, links.receivedBytes)
		})
	}
}
