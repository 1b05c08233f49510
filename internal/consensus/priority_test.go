package consensus_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
)

type rankedProposal struct {
	proposal
	priority event.Priority
	deadline time.Time
}

func (p *rankedProposal) Priority() event.Priority { return p.priority }
func (p *rankedProposal) IsAbandoned() bool        { return time.Now().After(p.deadline) }

func TestAfterAStallControlCommandsCommitFirstAndAbandonedOnesNever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := bootstrapNodeWithoutListener(t)
		stallEnded := make(chan struct{})
		node.config.FS.(*vfs.Memory).SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				<-stallEnded
			}
			return nil
		})
		committed, refused := make(chan string, 10), make(chan string, 10)
		propose := func(name string, byteCount int, priority event.Priority, timeout time.Duration) {
			node.Propose(&rankedProposal{proposal{command: make([]byte, byteCount), done: func(err error) {
				if err == nil {
					committed <- name
				} else {
					refused <- name + " " + string(api.CodeOf(err))
				}
			}}, priority, time.Now().Add(timeout)})
		}
		propose("first", 1, event.PriorityNormal, time.Millisecond)
		time.Sleep(200 * time.Millisecond)
		propose("bulk 1", 1<<20, event.PriorityNormal, time.Hour)
		propose("abandoned", 1<<20, event.PriorityNormal, 100*time.Millisecond)
		propose("bulk 2", 1<<20, event.PriorityNormal, time.Hour)
		propose("heartbeat", 1, event.PriorityControl, time.Hour)
		time.Sleep(200 * time.Millisecond)
		close(stallEnded)

		require.Equal(t, []string{"first", "bulk 1", "heartbeat", "bulk 2"}, []string{<-committed, <-committed, <-committed, <-committed})
		require.Equal(t, "abandoned unavailable", <-refused)
		require.EqualValues(t, 4, node.machine.readDigest().count)
	})
}
