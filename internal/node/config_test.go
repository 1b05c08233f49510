package node

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/auth"
)

const (
	plainConfig = `realm: hq
node: hq-1
data_dir: data
members:
  - {name: hq-1, grpc_address: "127.0.0.1:1", peer_address: "127.0.0.1:2", http_address: "127.0.0.1:3"}
`
	tlsConfig = plainConfig + "tls: {ca: /pki/ca.crt, certificate: node.crt, key: node.key}\nusers_file: users.yaml\n"
)

func loadText(t *testing.T, directory, text string) (Config, error) {
	path := filepath.Join(directory, "node.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return LoadConfig(path)
}

func TestPathsAreRelativeToConfigFile(t *testing.T) {
	directory := t.TempDir()
	for _, text := range []string{tlsConfig, "\ufeff" + strings.ReplaceAll(tlsConfig, "\n", " \r\n\r\n")} {
		config, err := loadText(t, directory, text)
		require.NoError(t, err)
		require.Equal(t, directory+"/data", config.DataDirectory)
		require.Equal(t, directory+"/users.yaml", config.UsersFile)
		require.Equal(t, &auth.TLSFiles{CA: "/pki/ca.crt", Certificate: directory + "/node.crt", Key: directory + "/node.key"}, config.TLS)
	}
}

func TestInvalidConfigErrorNamesCause(t *testing.T) {
	for expected, text := range map[string]string{
		`uplink "Region"`:                   plainConfig + "uplinks: [{realm: Region}]",
		"trusted_realms":                    plainConfig + "builds: {trusted_realms: ['hq[']}",
		"is empty":                          "",
		`unknown key "tsl"`:                 plainConfig + "tsl: {}",
		"tls needs ca, certificate and key": plainConfig + "tls: {ca: ca.crt}",
		"users_file requires tls":           plainConfig + "tls:\nusers_file: users.yaml",
		"data_dir is required":              strings.Replace(plainConfig, "data_dir: data", "", 1),
		`node "hq-2" is not in members`:     strings.Replace(plainConfig, "hq-1", "hq-2", 1),
		`realm "HQ"`:                        strings.Replace(plainConfig, "hq", "HQ", 1),
		`"127.0.0.1:1" appears twice`:       strings.Replace(plainConfig, ":2", ":1", 1),
		`but has "127.0.0.1"`:               strings.Replace(plainConfig, ":2", "", 1),
	} {
		_, err := loadText(t, t.TempDir(), text)
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, "node.yaml")
	}
}

func TestNodeWithoutTLSRefusesToListenBeyondLoopback(t *testing.T) {
	config, err := loadText(t, t.TempDir(), plainConfig)
	require.NoError(t, err)
	const loopback = "127.0.0.1:0"
	for _, host := range []string{"", "0.0.0.0", "::"} {
		for _, address := range []*string{&config.Listen.HTTP, &config.Listen.GRPC, &config.Listen.Peer, &config.Listen.Link} {
			config.Listen = Listen{HTTP: loopback, GRPC: loopback, Peer: loopback}
			*address = net.JoinHostPort(host, "0")
			require.ErrorContains(t, Run(t.Context(), config, Options{}), *address+": refusing to listen beyond loopback")
		}
	}
	require.NoDirExists(t, config.DataDirectory)
}

func TestNodeWithoutTLSRefusesToShipBeyondLoopback(t *testing.T) {
	config, err := loadText(t, t.TempDir(), plainConfig+`uplinks: [{realm: region, addresses: ["127.0.0.2:0", "localhost:0", "[::1]:0", "0.0.0.0:0"]}]`)
	require.NoError(t, err)
	config.Listen = Listen{HTTP: "127.0.0.1:0", GRPC: "127.0.0.1:0", Peer: "127.0.0.1:0"}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	require.ErrorContains(t, Run(stopped, config, Options{}), "0.0.0.0:0: refusing to ship beyond loopback")
	require.NoDirExists(t, config.DataDirectory)
}

func TestNodeWithMissingSecurityFilesDoesNotStart(t *testing.T) {
	config, err := loadText(t, t.TempDir(), tlsConfig)
	require.NoError(t, err)
	require.ErrorIs(t, Run(t.Context(), config, Options{Insecure: true}), os.ErrNotExist)
	require.NoDirExists(t, config.DataDirectory)
}
