package worker

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

func newTestLease() *Lease {
	return NewLease("site.run", &model.RunScheduled{HeartbeatInterval: api.Duration(5 * time.Second), LeaseTimeout: api.Duration(30 * time.Second)}, "nonce")
}

func TestLeaseCountsFromTheFirstSend(t *testing.T) {
	lease := newTestLease()
	started := lease.Send(100 * time.Second)
	lease.Complete(101*time.Second, api.Errorf(api.CodeOutcomeUnknown, "injected"))
	require.False(t, lease.MayLaunch(101*time.Second))

	require.Equal(t, started, lease.Send(140*time.Second))
	lease.Complete(140*time.Second, nil)
	require.Equal(t, 127*time.Second, lease.Deadline())
	require.False(t, lease.MayLaunch(140*time.Second))
	require.Less(t, lease.NextSendTime(), 140*time.Second)

	require.Equal(t, model.TypeRunHeartbeat, lease.Send(140 * time.Second)[0].Events[0].Type)
	lease.Complete(145*time.Second, nil)
	require.Equal(t, 167*time.Second, lease.Deadline())
	require.True(t, lease.MayLaunch(145*time.Second))

	lease.Send(146 * time.Second)
	lease.Complete(146*time.Second, api.Errorf(api.CodeStreamSealed, "injected"))
	require.True(t, lease.IsLost())
	require.Zero(t, lease.Deadline())
}

func TestRunsOfOneWorkerSendHeartbeatsTogether(t *testing.T) {
	phases := make(map[time.Duration]bool)
	for now := time.Duration(0); now < time.Minute; now += 700 * time.Millisecond {
		lease := newTestLease()
		lease.Send(now)
		lease.Complete(now, nil)
		require.True(t, now < lease.NextSendTime() && lease.NextSendTime() <= now+5*time.Second)
		phases[lease.NextSendTime()%(5*time.Second)] = true
	}
	require.Len(t, phases, 1)
}

func FuzzResultFile(f *testing.F) {
	f.Add([]byte(`{"missing": ["site/a/1"], "output": {"uri": "s3://b/k"}}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		var result resultFile
		if result.decode(bytes.NewReader(content), int64(len(content))) == nil && result.validateMissing(nil) == nil {
			_ = result.validateOutput()
			for _, name := range result.Missing {
				require.NoError(t, partition.Validate(name))
			}
		}
	})
}
