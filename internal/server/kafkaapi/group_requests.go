package kafkaapi

import (
	"context"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/budget"
)

// maxMemberProtocols bounds the work of selectProtocol. Clients offer up to four.
const maxMemberProtocols = 16

func (c *connection) findGroupStream(name string) string {
	return c.config.Realm + "/" + groupStreamPrefix + name
}

// checkGroup returns an error code unless this node coordinates the group of name, and the user has read and role for its stream.
func (c *connection) checkGroup(ctx context.Context, name string, role auth.Role) (term uint64, errorCode int16) {
	stream := c.findGroupStream(name)
	if name == "" || api.ValidateStream(stream) != nil {
		return 0, kerr.InvalidGroupID.Code
	}
	if principal := c.findPrincipal(); !principal.Allows(auth.RoleRead, stream) || !principal.Allows(role, stream) {
		return 0, kerr.GroupAuthorizationFailed.Code
	}
	return c.checkCoordinator(ctx)
}

// canCommit reports whether checkGroup lets the user commit for some group.
func (c *connection) canCommit() bool {
	principal := c.findPrincipal()
	return slices.ContainsFunc(principal.ListPrefixes(auth.RoleAppend, c.findGroupStream("")), func(prefix string) bool {
		return len(principal.ListPrefixes(auth.RoleRead, prefix)) > 0
	})
}

func (c *connection) checkCoordinator(ctx context.Context) (term uint64, errorCode int16) {
	current, err := c.brokers.loadCluster(ctx)
	if err != nil || current.coordinator == nil || current.coordinator.name != c.config.Node {
		return 0, kerr.NotCoordinator.Code
	}
	return current.term, 0
}

// updateGroup returns the error code of checkGroup, or else that of update.
func (c *connection) updateGroup(ctx context.Context, name string, role auth.Role, update func(_ *group, now time.Time) int16) int16 {
	term, errorCode := c.checkGroup(ctx, name, role)
	if errorCode == 0 {
		c.groups.updateGroup(name, term, func(updated *group, now time.Time) { errorCode = update(updated, now) })
	}
	return errorCode
}

func (c *connection) joinGroup(ctx context.Context, request *kmsg.JoinGroupRequest) (kmsg.Response, error) {
	joining := newMember(request)
	joining.clientID = c.clientID
	joining.clientHost, _, _ = net.SplitHostPort(c.conn.RemoteAddr().String())
	joined := joining.joined
	errorCode := c.updateGroup(ctx, request.Group, auth.RoleAppend, func(g *group, now time.Time) (errorCode int16) {
		if len(request.Protocols) > maxMemberProtocols {
			return kerr.InconsistentGroupProtocol.Code
		}
		// A member outlives its connection, so all groups share one account.
		joining.memory = c.groups.budget.NewReservation(budget.Call, c.groups)
		if joining.memory.TryReserve(countMemberBytes(joining)) != nil {
			return kerr.CoordinatorNotAvailable.Code
		}
		if errorCode = g.joinMember(now, joining, request.ProtocolType); errorCode != 0 {
			joining.memory.Release()
		}
		return errorCode
	})
	response := kmsg.JoinGroupResponse{ErrorCode: errorCode, Generation: -1}
	if errorCode == 0 {
		select {
		case response = <-joined:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	// A client that has left before it got its member ID joins again with another. This member would hold partitions until its session timeout.
	if _, isClosed := c.client.ReadInputState(); isClosed && response.ErrorCode == 0 && request.MemberID == "" && request.InstanceID == nil {
		c.updateGroup(ctx, request.Group, auth.RoleAppend, func(g *group, now time.Time) int16 { return g.removeMember(now, memberKey{id: response.MemberID}) })
	}
	response.Version = request.Version
	return &response, nil
}

func countMemberBytes(m *member) int {
	byteCount := memberOverheadBytes + len(m.clientID)
	if m.instanceID != nil {
		byteCount += len(*m.instanceID)
	}
	for _, protocol := range m.protocols {
		byteCount += protocolOverheadBytes + len(protocol.Name) + len(protocol.Metadata)
	}
	return byteCount
}

func (c *connection) syncGroup(ctx context.Context, request *kmsg.SyncGroupRequest) (kmsg.Response, error) {
	var synced <-chan kmsg.SyncGroupResponse
	var response kmsg.SyncGroupResponse
	response.ErrorCode = c.updateGroup(ctx, request.Group, auth.RoleAppend, func(g *group, now time.Time) (errorCode int16) {
		synced, errorCode = g.syncMember(now, request)
		return errorCode
	})
	if response.ErrorCode == 0 {
		select {
		case response = <-synced:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	response.Version = request.Version
	return &response, nil
}

func (c *connection) renewSession(ctx context.Context, request *kmsg.HeartbeatRequest) kmsg.Response {
	response := request.ResponseKind().(*kmsg.HeartbeatResponse)
	response.ErrorCode = c.updateGroup(ctx, request.Group, auth.RoleAppend, func(g *group, now time.Time) int16 {
		return g.renewSession(now, memberKey{request.MemberID, request.InstanceID}, request.Generation)
	})
	return response
}

func (c *connection) leaveGroup(ctx context.Context, request *kmsg.LeaveGroupRequest) kmsg.Response {
	response := request.ResponseKind().(*kmsg.LeaveGroupResponse)
	response.ErrorCode = c.updateGroup(ctx, request.Group, auth.RoleAppend, func(g *group, now time.Time) int16 {
		if request.Version < 3 {
			return g.removeMember(now, memberKey{id: request.MemberID})
		}
		if len(request.Members) > maxGroupMembers {
			return kerr.InvalidRequest.Code
		}
		for _, leaving := range request.Members {
			errorCode := g.removeMember(now, memberKey{leaving.MemberID, leaving.InstanceID})
			response.Members = append(response.Members, kmsg.LeaveGroupResponseMember{MemberID: leaving.MemberID, InstanceID: leaving.InstanceID, ErrorCode: errorCode})
		}
		return 0
	})
	return response
}

// describeGroups omits repeated names, each of which would add all members to the response.
func (c *connection) describeGroups(ctx context.Context, request *kmsg.DescribeGroupsRequest) kmsg.Response {
	response := request.ResponseKind().(*kmsg.DescribeGroupsResponse)
	slices.Sort(request.Groups)
	for _, name := range slices.Compact(request.Groups) {
		described := kmsg.NewDescribeGroupsResponseGroup()
		errorCode := c.updateGroup(ctx, name, auth.RoleRead, func(g *group, _ time.Time) int16 {
			described = g.describeGroup()
			return 0
		})
		described.Group = name
		described.ErrorCode = errorCode
		response.Groups = append(response.Groups, described)
	}
	return response
}

// listGroups returns the readable groups that have members or offsets. Clients ask every broker, so only the coordinator has any.
func (c *connection) listGroups(ctx context.Context, request *kmsg.ListGroupsRequest) kmsg.Response {
	response := request.ResponseKind().(*kmsg.ListGroupsResponse)
	if _, errorCode := c.checkCoordinator(ctx); errorCode != 0 {
		return response
	}
	names, err := c.listStoredGroups(ctx)
	if err != nil && api.CodeOf(err) != api.CodePermissionDenied {
		response.ErrorCode = kerr.CoordinatorNotAvailable.Code
		return response
	}
	names = append(names, c.groups.listNames()...)
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if c.findPrincipal().Allows(auth.RoleRead, c.findGroupStream(name)) {
			response.Groups = append(response.Groups, kmsg.ListGroupsResponseGroup{Group: name, ProtocolType: consumerProtocol})
		}
	}
	return response
}

func (c *connection) listStoredGroups(ctx context.Context) (names []string, _ error) {
	ctx, endCall := c.startCall(ctx)
	defer endCall()
	request := api.ListStreamsRequest{Prefix: c.findGroupStream("")}
	for {
		list, err := c.config.Backend.ListStreams(ctx, request)
		for _, stream := range list.Streams {
			names = append(names, strings.TrimPrefix(stream.Stream, request.Prefix))
			request.After = stream.Stream
		}
		if err != nil || list.End {
			return names, err
		}
	}
}
