package kafkaapi

import (
	"slices"
	"time"

	"github.com/google/uuid"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/kolvana/realmlog/internal/budget"
)

const (
	// initialRebalanceDelay lets the members that start together share the first generation.
	initialRebalanceDelay = 500 * time.Millisecond
	minSessionTimeout     = time.Second
	// maxGroupTimeout bounds the timeouts of a session and of a rebalance.
	maxGroupTimeout = 30 * time.Minute
	maxGroupMembers = 4096
	// memberOverheadBytes is the memory of a member and of its protocols, apart from their text.
	memberOverheadBytes   = 1 << 10
	protocolOverheadBytes = 128
)

// groupState has the names that DescribeGroups reports.
type groupState string

const (
	stateEmpty      groupState = "Empty"
	statePreparing  groupState = "PreparingRebalance"
	stateCompleting groupState = "CompletingRebalance"
	stateStable     groupState = "Stable"
)

// memberKey identifies the sender of a request.
type memberKey struct {
	id string
	// instanceID is nil unless the member is static.
	instanceID *string
}

type member struct {
	memberKey
	clientID, clientHost             string
	protocols                        []kmsg.JoinGroupRequestProtocol
	sessionTimeout, rebalanceTimeout time.Duration
	// expiresAt does not apply while a request of the member waits.
	expiresAt  time.Time
	assignment []byte
	// joined and synced are nil unless a request waits. Each gets one response, and has room for it.
	joined chan kmsg.JoinGroupResponse
	synced chan kmsg.SyncGroupResponse
	memory *budget.Reservation
}

func (m *member) answerJoin(response kmsg.JoinGroupResponse) {
	if m.joined != nil {
		m.joined <- response
		m.joined = nil
	}
}

func (m *member) answerSync(response kmsg.SyncGroupResponse) {
	if m.synced != nil {
		m.synced <- response
		m.synced = nil
	}
}

func (m *member) findProtocol(name string) int {
	return slices.IndexFunc(m.protocols, func(protocol kmsg.JoinGroupRequestProtocol) bool { return protocol.Name == name })
}

// group runs Kafka's classic rebalance protocol. It reads no clock and does no I/O.
//
// A generation starts only when each member of the previous one has joined again, and so given up its partitions, or has been removed.
// Only the members of the current generation can commit.
type group struct {
	state                  groupState
	generation             int32
	protocolType, protocol string
	// members are in the order of their first join. The first one assigns the partitions.
	members []*member
	// A rebalance completes no earlier than notBefore. The members that delay one of its phases until deadline are removed.
	notBefore, deadline time.Time
}

// newMember returns the member that request describes, without memory.
func newMember(request *kmsg.JoinGroupRequest) *member {
	added := &member{memberKey: memberKey{request.MemberID, request.InstanceID}, protocols: request.Protocols}
	added.sessionTimeout = time.Duration(request.SessionTimeoutMillis) * time.Millisecond
	added.rebalanceTimeout = min(max(time.Duration(request.RebalanceTimeoutMillis)*time.Millisecond, added.sessionTimeout), maxGroupTimeout)
	added.joined = make(chan kmsg.JoinGroupResponse, 1)
	return added
}

func (g *group) findInstance(instanceID *string) int {
	return slices.IndexFunc(g.members, func(m *member) bool { return instanceID != nil && m.instanceID != nil && *m.instanceID == *instanceID })
}

// findMember returns either the index of a member or an error code.
func (g *group) findMember(key memberKey) (index int, errorCode int16) {
	if index = g.findInstance(key.instanceID); index >= 0 && g.members[index].id != key.id {
		return -1, kerr.FencedInstanceID.Code
	}
	if index = slices.IndexFunc(g.members, func(m *member) bool { return m.id == key.id }); index < 0 {
		return -1, kerr.UnknownMemberID.Code
	}
	return index, 0
}

// renewMember returns either a member of the current generation, whose session it extends, or an error code.
func (g *group) renewMember(now time.Time, key memberKey, generation int32) (*member, int16) {
	index, errorCode := g.findMember(key)
	if errorCode != 0 {
		return nil, errorCode
	}
	if generation != g.generation {
		return nil, kerr.IllegalGeneration.Code
	}
	renewed := g.members[index]
	renewed.expiresAt = now.Add(renewed.sessionTimeout)
	return renewed, 0
}

// joinMember returns an error code, or else joining gets its response when the rebalance completes.
func (g *group) joinMember(now time.Time, joining *member, protocolType string) int16 {
	if joining.sessionTimeout < minSessionTimeout || joining.sessionTimeout > maxGroupTimeout {
		return kerr.InvalidSessionTimeout.Code
	}
	index, errorCode := g.findInstance(joining.instanceID), int16(0)
	if joining.id != "" {
		index, errorCode = g.findMember(joining.memberKey)
	}
	others := slices.Clone(g.members)
	if index >= 0 {
		others = slices.Delete(others, index, index+1)
	}
	switch {
	case errorCode != 0:
		return errorCode
	case len(others) >= maxGroupMembers:
		return kerr.GroupMaxSizeReached.Code
	case protocolType == "" || len(others) > 0 && protocolType != g.protocolType || selectProtocol(joining, others) < 0:
		return kerr.InconsistentGroupProtocol.Code
	}
	if joining.id == "" {
		joining.id = uuid.NewString()
	}
	if index < 0 {
		g.members = append(g.members, joining)
	} else {
		replaced := g.members[index]
		g.members[index] = joining
		if replaced.id == joining.id {
			replaced.close(kerr.RebalanceInProgress.Code)
		} else {
			replaced.close(kerr.FencedInstanceID.Code)
		}
	}
	g.protocolType = protocolType
	g.startRebalance(now)
	g.advanceTime(now)
	return 0
}

// selectProtocol returns the index of the first protocol of chooser that all others support, or -1.
func selectProtocol(chooser *member, others []*member) int {
	return slices.IndexFunc(chooser.protocols, func(protocol kmsg.JoinGroupRequestProtocol) bool {
		return !slices.ContainsFunc(others, func(other *member) bool { return other.findProtocol(protocol.Name) < 0 })
	})
}

// close answers the waiting requests of a member that is no longer in its group.
func (m *member) close(errorCode int16) {
	m.answerJoin(kmsg.JoinGroupResponse{ErrorCode: errorCode, Generation: -1, MemberID: m.id})
	m.answerSync(kmsg.SyncGroupResponse{ErrorCode: errorCode})
	m.memory.Release()
}

func (g *group) startRebalance(now time.Time) {
	if g.state == statePreparing {
		return
	}
	if g.state == stateEmpty {
		g.notBefore = now.Add(initialRebalanceDelay)
	}
	g.startPhase(now, statePreparing)
	for _, m := range g.members {
		if m.synced != nil {
			m.expiresAt = now.Add(m.sessionTimeout)
		}
		m.answerSync(kmsg.SyncGroupResponse{ErrorCode: kerr.RebalanceInProgress.Code})
	}
}

func (g *group) startPhase(now time.Time, state groupState) {
	var timeout time.Duration
	for _, m := range g.members {
		timeout = max(timeout, m.rebalanceTimeout)
	}
	g.state = state
	g.deadline = now.Add(timeout)
}

// removeMembers starts a rebalance if isRemoved selects any member.
func (g *group) removeMembers(now time.Time, errorCode int16, isRemoved func(*member) bool) {
	previousCount := len(g.members)
	g.members = slices.DeleteFunc(g.members, func(m *member) bool {
		if !isRemoved(m) {
			return false
		}
		m.close(errorCode)
		return true
	})
	if len(g.members) == 0 {
		g.state = stateEmpty
	} else if len(g.members) < previousCount {
		g.startRebalance(now)
	}
}

// advanceTime removes the members that have timed out, and completes a rebalance that all others have joined.
func (g *group) advanceTime(now time.Time) {
	isOverdue := g.state != stateStable && now.After(g.deadline)
	g.removeMembers(now, kerr.UnknownMemberID.Code, func(m *member) bool {
		return m.joined == nil && m.synced == nil && (isOverdue || now.After(m.expiresAt))
	})
	if g.state != statePreparing || now.Before(g.notBefore) || slices.ContainsFunc(g.members, func(m *member) bool { return m.joined == nil }) {
		return
	}
	leader := g.members[0]
	g.generation++
	g.protocol = leader.protocols[selectProtocol(leader, g.members)].Name
	g.startPhase(now, stateCompleting)
	for _, m := range g.members {
		response := kmsg.JoinGroupResponse{Generation: g.generation, Protocol: new(g.protocol), LeaderID: leader.id, MemberID: m.id}
		if m == leader {
			response.Members = g.listSubscriptions()
		}
		m.expiresAt = now.Add(m.sessionTimeout)
		m.answerJoin(response)
	}
}

func (g *group) listSubscriptions() (subscriptions []kmsg.JoinGroupResponseMember) {
	for _, m := range g.members {
		metadata := m.protocols[m.findProtocol(g.protocol)].Metadata
		subscriptions = append(subscriptions, kmsg.JoinGroupResponseMember{MemberID: m.id, InstanceID: m.instanceID, ProtocolMetadata: metadata})
	}
	return subscriptions
}

// syncMember returns either an error code or the channel of the response, which waits for the leader's assignments.
func (g *group) syncMember(now time.Time, request *kmsg.SyncGroupRequest) (<-chan kmsg.SyncGroupResponse, int16) {
	syncing, errorCode := g.renewMember(now, memberKey{request.MemberID, request.InstanceID}, request.Generation)
	if errorCode != 0 {
		return nil, errorCode
	}
	if g.state == statePreparing {
		return nil, kerr.RebalanceInProgress.Code
	}
	if g.state == stateCompleting && syncing == g.members[0] {
		if errorCode := g.storeAssignments(request.GroupAssignment); errorCode != 0 {
			g.startRebalance(now)
			return nil, errorCode
		}
		g.state = stateStable
	}
	synced := make(chan kmsg.SyncGroupResponse, 1)
	syncing.answerSync(kmsg.SyncGroupResponse{ErrorCode: kerr.RebalanceInProgress.Code})
	syncing.synced = synced
	for _, m := range g.members {
		if g.state == stateStable && m.synced != nil {
			m.expiresAt = now.Add(m.sessionTimeout)
			m.answerSync(kmsg.SyncGroupResponse{MemberAssignment: m.assignment})
		}
	}
	return synced, 0
}

func (g *group) storeAssignments(assignments []kmsg.SyncGroupRequestGroupAssignment) int16 {
	byMember := map[string][]byte{}
	for _, assignment := range assignments {
		byMember[assignment.MemberID] = assignment.MemberAssignment
	}
	for _, m := range g.members {
		if m.memory.TryReserve(len(byMember[m.id])) != nil {
			return kerr.CoordinatorNotAvailable.Code
		}
		m.assignment = slices.Clone(byMember[m.id])
	}
	return 0
}

func (g *group) renewSession(now time.Time, key memberKey, generation int32) int16 {
	_, errorCode := g.renewMember(now, key, generation)
	if errorCode == 0 && g.state == statePreparing {
		return kerr.RebalanceInProgress.Code
	}
	return errorCode
}

// removeMember also accepts the instance ID of a static member without its member ID, as tools send it.
func (g *group) removeMember(now time.Time, key memberKey) int16 {
	if index := g.findInstance(key.instanceID); key.id == "" && index >= 0 {
		key.id = g.members[index].id
	}
	if _, errorCode := g.findMember(key); errorCode != 0 {
		return errorCode
	}
	g.removeMembers(now, kerr.UnknownMemberID.Code, func(m *member) bool { return m.id == key.id })
	g.advanceTime(now)
	return 0
}

// admitCommit accepts a commit without a generation, as of a tool or of assigned partitions, only while the group has no members.
func (g *group) admitCommit(now time.Time, key memberKey, generation int32) int16 {
	if generation < 0 && g.state == stateEmpty {
		return 0
	}
	_, errorCode := g.renewMember(now, key, generation)
	if errorCode == 0 && g.state == stateCompleting {
		return kerr.RebalanceInProgress.Code
	}
	return errorCode
}

func (g *group) describeGroup() kmsg.DescribeGroupsResponseGroup {
	described := kmsg.NewDescribeGroupsResponseGroup()
	described.State = string(g.state)
	described.ProtocolType = g.protocolType
	if g.state == stateStable {
		described.Protocol = g.protocol
	}
	for _, m := range g.members {
		item := kmsg.DescribeGroupsResponseGroupMember{MemberID: m.id, InstanceID: m.instanceID, ClientID: m.clientID, ClientHost: m.clientHost}
		if g.state == stateStable {
			item.ProtocolMetadata = m.protocols[m.findProtocol(g.protocol)].Metadata
			item.MemberAssignment = m.assignment
		}
		described.Members = append(described.Members, item)
	}
	return described
}
