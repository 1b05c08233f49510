package kafkaapi

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"pgregory.net/rapid"
)

const testSessionTimeout = 10 * time.Second

// modelClient follows the protocol one step at a time.
type modelClient struct {
	key        memberKey
	generation int32
	joined     <-chan kmsg.JoinGroupResponse
	synced     <-chan kmsg.SyncGroupResponse
	// isOwner is true between an assignment of the only partition and the next join.
	isOwner, isStable bool
}

func (c *modelClient) handleError(errorCode int16) {
	c.isOwner = false
	c.isStable = false
	if errorCode == kerr.UnknownMemberID.Code || errorCode == kerr.FencedInstanceID.Code {
		c.key.id = ""
	}
}

func (c *modelClient) runStep(g *group, now time.Time) {
	select {
	case response := <-c.joined:
		c.joined = nil
		c.handleError(response.ErrorCode)
		if response.ErrorCode == 0 {
			c.sendSync(g, now, response)
		}
		return
	case response := <-c.synced:
		c.synced = nil
		c.handleError(response.ErrorCode)
		c.isStable = response.ErrorCode == 0
		c.isOwner = len(response.MemberAssignment) > 0
		return
	default:
	}
	switch {
	case c.joined != nil || c.synced != nil:
	case c.isStable:
		if errorCode := g.renewSession(now, c.key, c.generation); errorCode != 0 {
			c.handleError(errorCode)
		}
	default:
		joining := newMember(&kmsg.JoinGroupRequest{
			MemberID: c.key.id, InstanceID: c.key.instanceID, SessionTimeoutMillis: int32(testSessionTimeout.Milliseconds()), Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
		})
		joined := joining.joined
		if errorCode := g.joinMember(now, joining, consumerProtocol); errorCode == 0 {
			c.joined = joined
		} else {
			c.handleError(errorCode)
		}
	}
}

func (c *modelClient) sendSync(g *group, now time.Time, joined kmsg.JoinGroupResponse) {
	c.key.id = joined.MemberID
	c.generation = joined.Generation
	request := &kmsg.SyncGroupRequest{MemberID: c.key.id, InstanceID: c.key.instanceID, Generation: c.generation}
	if len(joined.Members) > 0 {
		owner := joined.Members[int(c.generation)%len(joined.Members)]
		request.GroupAssignment = []kmsg.SyncGroupRequestGroupAssignment{{MemberID: owner.MemberID, MemberAssignment: []byte{1}}}
	}
	var errorCode int16
	c.synced, errorCode = g.syncMember(now, request)
	c.handleError(errorCode)
}

func TestOnlyOneOwnerCanCommitAndEveryGroupBecomesStable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := &group{state: stateEmpty}
		now := time.Unix(0, 0)
		clients := []*modelClient{{}, {}, {}, {key: memberKey{instanceID: new("static")}}}
		var crashed []*modelClient
		countCommitters := func() (count int) {
			for _, client := range slices.Concat(clients, crashed) {
				if client.isOwner && g.admitCommit(now, client.key, client.generation) == 0 {
					count++
				}
			}
			return count
		}
		for range rapid.IntRange(0, 200).Draw(t, "step count") {
			index := rapid.IntRange(0, len(clients)-1).Draw(t, "client")
			switch action := rapid.IntRange(0, 29).Draw(t, "action"); {
			case action < 22:
				clients[index].runStep(g, now)
			case action < 28:
				now = now.Add(time.Duration(rapid.IntRange(0, 7000).Draw(t, "milliseconds")) * time.Millisecond)
				g.advanceTime(now)
			default:
				if action == 28 {
					g.removeMember(now, clients[index].key)
				}
				crashed = append(crashed, clients[index])
				clients[index] = &modelClient{key: memberKey{instanceID: clients[index].key.instanceID}}
			}
			require.LessOrEqual(t, countCommitters(), 1)
		}
		crashed = nil
		for end := now.Add(5 * testSessionTimeout); now.Before(end); now = now.Add(time.Second) {
			g.advanceTime(now)
			for _, client := range clients {
				client.runStep(g, now)
			}
		}
		require.Equal(t, fmt.Sprint(stateStable, len(clients)), fmt.Sprint(g.state, len(g.members)))
		require.Equal(t, 1, countCommitters())
	})
}
