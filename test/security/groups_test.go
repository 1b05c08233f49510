package security_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/test/harness"
)

func TestGrantsApplyToConsumerGroups(t *testing.T) {
	f := startFleet(t, harness.Options{})
	user := f.addUser("warehouse", "read:hq/open/", "read:hq/consumer/group/stock", "append:hq/consumer/group/stock")
	observer := f.addUser("observer", "read:hq/")
	require.NoError(t, extractError(f.NewClient("hq").Append(t.Context(), newAppend("hq/private", "Reading"), newAppend("hq/open/a", "Reading"))))
	store := f.connectClient(user, "hq")
	requireDenied(t, extractError(client.JoinGroup(t.Context(), store, "other", client.GroupOptions{})),
		f.callHTTP(user, "hq", "POST /v1/groups/stock/members", map[string]any{"stream_prefix": "hq/private"}))

	member, err := client.JoinGroup(t.Context(), store, "stock", client.GroupOptions{GroupSettings: api.GroupSettings{StreamPrefix: "hq/open/"}})
	require.NoError(t, err)
	var delivered []string
	for page, err := range member.ReadPages(t.Context()) {
		require.NoError(t, err)
		for _, event := range page.Events {
			delivered = append(delivered, event.Stream)
			member.Acknowledge(event)
		}
	}
	require.Equal(t, []string{"hq/open/a"}, delivered)
	require.NoError(t, f.callHTTP(observer, "hq", "GET /v1/groups/stock", nil))
	requireDenied(t, f.callHTTP(observer, "hq", "POST /v1/groups/stock/members", map[string]any{"stream_prefix": "hq/open/"}), f.callHTTP(observer, "hq", "DELETE /v1/groups/stock", nil),
		f.callHTTP(observer, "hq", "POST /v1/groups/stock/members/"+member.ID()+"/leave", nil),
		f.callHTTP(observer, "hq", "POST /v1/groups/stock/reset", map[string]any{"to": "start"}))
	require.NoError(t, member.Close())
}
