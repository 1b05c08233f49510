package harness

import (
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/client"
)

// NewClient returns a client for all nodes of realm. It is closed at the end of the test.
func (f *Fleet) NewClient(realm string) *client.Client {
	return f.OpenClient(client.Config{Endpoints: f.Realm(realm).Endpoints(), RetryTimeout: clientRetryTimeout})
}

// NewNodeClient returns a client that sends every request to the named node.
func (f *Fleet) NewNodeClient(nodeName string) *client.Client {
	return f.OpenClient(client.Config{Endpoints: []string{f.Node(nodeName).GRPCAddress}, DisableDiscovery: true, RetryTimeout: clientRetryTimeout})
}

// OpenClient returns a client with config and the credentials of an admin. It is closed at the end of the test.
func (f *Fleet) OpenClient(config client.Config) *client.Client {
	opened, err := f.Credentials().NewClient(config)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = opened.Close() })
	return opened
}
