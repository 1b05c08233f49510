package plan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPolicyAllowsThirdRealmsOnlyAsConfigured(t *testing.T) {
	policy := Policy{
		Realm:   "region",
		Uplinks: []Uplink{{Realm: "hq", Mirrors: []string{"lab"}}},
		Relays:  []Relay{{Realms: []string{"site-*"}, Read: []string{"hq"}, Append: []string{"lab"}}},
	}
	require.True(t, policy.MayShip("site-1", "site-1"))
	require.True(t, policy.MayShip("hq", "lab"))
	require.False(t, policy.MayShip("site-1", "lab"))
	require.False(t, policy.MayShip("hq", "site-1"))
	require.False(t, policy.MayShip("hq", "region"))

	require.True(t, policy.MayRead("guest", "region"))
	require.True(t, policy.MayRead("site-1", "hq"))
	require.False(t, policy.MayRead("guest", "hq"))
	require.False(t, policy.MayRead("site-1", "lab"))

	require.True(t, policy.MayAppend("guest", "region"))
	require.True(t, policy.MayAppend("site-1", "lab"))
	require.False(t, policy.MayAppend("guest", "lab"))
	require.False(t, policy.MayAppend("site-1", "hq"))
}

func TestInvalidPolicyIsRefusedWithTheValueNamed(t *testing.T) {
	addresses := []string{"hq.example:7000"}
	for expected, policy := range map[string]Policy{
		`realm "hq" twice`:           {Uplinks: []Uplink{{Realm: "hq", Addresses: addresses}, {Realm: "hq", Addresses: addresses}}},
		`realm "site" cannot mirror`: {Uplinks: []Uplink{{Realm: "hq", Addresses: addresses, Mirrors: []string{"site"}}}},
		`realm "site-*" must match`:  {Uplinks: []Uplink{{Realm: "hq", Addresses: addresses, Mirrors: []string{"site-*"}}}},
		"addresses must list":        {Uplinks: []Uplink{{Realm: "hq"}}},
		"hq.example: missing port":   {Uplinks: []Uplink{{Realm: "hq", Addresses: []string{"hq.example"}}}},
		"bandwidth cap -2 Mbit/s":    {Uplinks: []Uplink{{Realm: "hq", Addresses: addresses, UploadMbitPerSecond: -2}}},
		`pattern "site-[": syntax`:   {Relays: []Relay{{Read: []string{"site-["}}}},
	} {
		policy.Realm = "site"
		require.ErrorContains(t, policy.Validate(), expected)
	}
}
