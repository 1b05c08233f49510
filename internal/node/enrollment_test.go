package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
)

const enrollingConfig = `
realm: hq
node: hq-1
data_dir: data
members: [{name: hq-1, grpc_address: "a:1", peer_address: "a:2", http_address: "a:3"}]
listen: {link: "a:4"}
tls: {ca: ca.crt, certificate: node.crt, key: node.key}
failover: {primary: hq, standby: standby, addresses: ["b:4"], certificate: other.crt, key: other.key}
enrollment:
  addresses: ["a:4"]
`

func loadEnrollingConfig(t *testing.T, enrollmentKeys string) (Config, error) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	require.NoError(t, os.WriteFile(path, []byte(enrollingConfig+"  "+enrollmentKeys+"\n"), 0o600))
	return LoadConfig(path)
}

func TestEnrolledNodeGetsTheTemplateTheStandbyAndItsOverrides(t *testing.T) {
	headquarters, err := loadEnrollingConfig(t, `site: {remote_appends: [{realms: [hq], prefixes: ["{site}/"]}], `+
		`uplinks: [{realm: hq, upload_mbit_s: 2}], retention: {max_bytes: 150000000000, max_age: 1h}}`)
	require.NoError(t, err)
	settings, err := headquarters.describeEnrollment()
	require.NoError(t, err)
	identity := Config{Realm: "site-1", Node: "hq-1", Members: headquarters.Members, TLS: headquarters.TLS, DataDirectory: "data"}
	config, err := NewEnrolledConfig(identity, settings, []byte("data_dir: /disk\nretention: {max_age: 2h}"))
	require.NoError(t, err)
	require.Equal(t, []Uplink{{Realm: "hq", Addresses: []string{"a:4"}, StandbyAddresses: []string{"b:4"}, UploadMbitPerSecond: 2}}, config.Uplinks)
	require.Equal(t, api.PrefixRules{{Realms: []string{"hq"}, Prefixes: []string{"site-1/"}}}, config.RemoteAppends)
	require.Equal(t, []string{"hq"}, config.Builds.TrustedRealms)
	require.EqualValues(t, 150000000000, config.Retention.MaxBytes)
	require.Equal(t, "2h0m0s", config.Retention.MaxAge.String())
	require.Equal(t, "/disk", config.DataDirectory)
}

func TestInvalidEnrollmentIsRefusedAtHeadquarters(t *testing.T) {
	for keys, expected := range map[string]string{
		`site: {retension: {}}`:                                           "retension",
		`site: {users_file: other.yaml}`:                                  "cannot be given",
		`site: {remote_appends: [{realms: [hq], prefixes: ["site-1/"]}]}`: "must start with",
		`validity: 2h`: "at least 24 times",
	} {
		_, err := loadEnrollingConfig(t, keys)
		require.ErrorContains(t, err, expected, keys)
	}
}

func TestTemplateMayNameTheEnrolledSiteAmongItsMirrors(t *testing.T) {
	member := api.Member{Name: "a", GRPCAddress: "10.0.2.1:1", PeerAddress: "10.0.2.1:2", HTTPAddress: "10.0.2.1:3"}
	settings := &enrollmentpb.Settings{Headquarters: "hq", Addresses: []string{"10.0.0.1:7403"}, NodeTemplate: "uplinks: [{realm: hq, mirrors: [site-02, site-03]}]"}
	config, err := NewEnrolledConfig(Config{Realm: "site-02", Node: "a", Members: []api.Member{member}, DataDirectory: "data"}, settings, nil)
	require.NoError(t, err)
	require.Equal(t, []string{"site-03"}, config.Uplinks[0].Mirrors)
}

func TestUplinkDoesNotManageARealmThatEnrollsSites(t *testing.T) {
	config, err := loadEnrollingConfig(t, "")
	require.NoError(t, err)
	config.Failover, config.Uplinks = nil, []Uplink{{Realm: "site-1"}}
	require.Equal(t, "hq", config.resolveAuthority())
	config.Enrollment = nil
	require.Equal(t, "site-1", config.resolveAuthority())
}
