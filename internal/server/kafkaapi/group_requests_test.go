package kafkaapi

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestAbandonedFirstJoinLeavesNoMember(t *testing.T) {
	connect := startServer(t, newTestServer(newGeneratedBackend(1, 0), nil))
	timeoutMillis := int32(maxGroupTimeout / time.Millisecond)
	join := &kmsg.JoinGroupRequest{
		Version: 5, Group: "billing", SessionTimeoutMillis: timeoutMillis, RebalanceTimeoutMillis: timeoutMillis,
		ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
	}
	abandoned := connect()
	abandoned.sendBytes(encodeRequest(join))
	require.NoError(t, abandoned.Conn.(*net.TCPConn).CloseWrite())
	joined := abandoned.receiveResponse(join).(*kmsg.JoinGroupResponse)
	require.Zero(t, joined.ErrorCode)
	heartbeat := &kmsg.HeartbeatRequest{Group: join.Group, Generation: joined.Generation, MemberID: joined.MemberID}
	require.Equal(t, kerr.UnknownMemberID.Code, connect().callServer(heartbeat).(*kmsg.HeartbeatResponse).ErrorCode)
}
