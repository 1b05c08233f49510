package node

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The test changes a limit of the process, so it must not run in parallel.
func TestAllClientPortsLeaveAThirdOfTheDescriptors(t *testing.T) {
	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &original))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 900, Max: original.Max}))
	defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &original)) }()

	open := new(net.TCPListener)
	require.Equal(t, 300, listeners{http: open, grpc: open}.selectConnectionLimit())
	require.Equal(t, 200, listeners{http: open, grpc: open, mqtt: open}.selectConnectionLimit())
	require.Equal(t, 150, listeners{http: open, grpc: open, mqtt: open, kafka: open}.selectConnectionLimit())
}
