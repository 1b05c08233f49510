package kurrentapi

import (
	"context"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/gossip"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/serverfeatures"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/shared"
	"google.golang.org/grpc/metadata"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/internal/server/service"
)

// protocolVersion is the KurrentDB release from which clients infer the protocol's features.
const protocolVersion = "24.10.0"

// ListDiscoveryMethods returns the methods that clients call without credentials.
func ListDiscoveryMethods() []string {
	return []string{gossip.Gossip_Read_FullMethodName, serverfeatures.ServerFeatures_GetSupportedMethods_FullMethodName}
}

type featuresServer struct {
	serverfeatures.UnimplementedServerFeaturesServer
}

func (featuresServer) GetSupportedMethods(context.Context, *shared.Empty) (*serverfeatures.SupportedMethods, error) {
	return &serverfeatures.SupportedMethods{EventStoreServerVersion: protocolVersion, Methods: []*serverfeatures.SupportedMethod{
		{ServiceName: "event_store.client.gossip.gossip", MethodName: "read"},
		{ServiceName: "event_store.client.streams.streams", MethodName: "read"},
		{ServiceName: "event_store.client.streams.streams", MethodName: "append"},
		{ServiceName: "event_store.client.streams.streams", MethodName: "batchappend"},
	}}, nil
}

type gossipServer struct {
	gossip.UnimplementedGossipServer
	backend service.Backend
}

// Read reports a member as alive if it is serving. The answering node always is alive, so that a client has a member to select.
// An anonymous caller learns only the address that it has dialed, and finds other nodes through its other seeds.
func (s gossipServer) Read(ctx context.Context, _ *shared.Empty) (*gossip.ClusterInfo, error) {
	status, err := s.backend.BriefStatus(ctx)
	if auth.IsAnonymous(ctx) {
		status.Members = selectDialedMember(ctx, status)
	}
	cluster := &gossip.ClusterInfo{}
	for _, member := range status.Members {
		host, portText, _ := net.SplitHostPort(member.GRPCAddress)
		if port, err := strconv.ParseUint(portText, 10, 16); err == nil {
			cluster.Members = append(cluster.Members, &gossip.MemberInfo{
				InstanceId: &shared.UUID{Value: &shared.UUID_String_{String_: toUUID(status.Realm + "/" + member.Name).String()}},
				TimeStamp:  toTicks(time.Now()),
				State:      selectMemberState(status, member), IsAlive: member.Serving || member.Name == status.Node,
				HttpEndPoint: &gossip.EndPoint{Address: host, Port: uint32(port)},
			})
		}
	}
	return cluster, protoconv.ToStatusError(err)
}

// selectDialedMember returns the answering node, at the authority of the call if that has a port.
func selectDialedMember(ctx context.Context, status api.Status) []api.Member {
	members := slices.DeleteFunc(slices.Clone(status.Members), func(member api.Member) bool { return member.Name != status.Node })
	for _, authority := range metadata.ValueFromIncomingContext(ctx, ":authority") {
		if _, _, err := net.SplitHostPort(authority); err == nil && len(members) > 0 {
			members[0].GRPCAddress = authority
		}
	}
	return members
}

func selectMemberState(status api.Status, member api.Member) gossip.MemberInfo_VNodeState {
	switch {
	case member.Name == status.Leader:
		return gossip.MemberInfo_Leader
	case member.Learner, member.Name == status.Node && status.State == api.StateRecovering:
		return gossip.MemberInfo_CatchingUp
	default:
		return gossip.MemberInfo_Follower
	}
}
