package kafka

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/server/access"
	"github.com/kolvana/realmlog/test/harness"
)

func (f fixture) newTLSConfig() *tls.Config {
	authority, err := os.ReadFile(f.Certificates().AdminLogin().CA)
	require.NoError(f.t, err)
	config := &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12}
	require.True(f.t, config.RootCAs.AppendCertsFromPEM(authority))
	return config
}

func (f fixture) newLogin(user, password string) []kgo.Opt {
	return []kgo.Opt{kgo.DialTLSConfig(f.newTLSConfig()), kgo.SASL(plain.Auth{User: user, Pass: password}.AsMechanism())}
}

// addUser returns the token of a user once the node accepts it.
func (f fixture) addUser(name string, grants ...string) string {
	path := filepath.Join(f.t.TempDir(), "token")
	arguments := []string{"user", "add", name, "--file", f.Certificates().UsersPath(), "--write-token", path}
	for _, grant := range grants {
		arguments = append(arguments, "--grant", grant)
	}
	require.Zero(f.t, harness.RunCommand(f.t, arguments...).ExitCode)
	content, err := os.ReadFile(path)
	require.NoError(f.t, err)
	token := strings.TrimSpace(string(content))
	harness.WaitUntil(f.t, func(context.Context) error { return f.requestMetadata(f.newLogin(access.TokenUser, token)...) })
	return token
}

// requestMetadata makes one attempt on a new connection.
func (f fixture) requestMetadata(options ...kgo.Opt) error {
	client := f.connectConsumer(append(options, kgo.RequestRetries(0))...)
	defer client.Close()
	_, err := client.SeedBrokers()[0].Request(f.newContext(), kmsg.NewPtrMetadataRequest())
	return err
}

func TestUsersAndGrantsApply(t *testing.T) {
	local := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, TLS: true})
	local.appendEvents("hq/orders/a", "own", 2)
	secret := local.appendEvents("site-01/orders/secret", "secret", 2)
	granted := local.appendEvents("site-01/orders/open", "open", 2)
	token := local.addUser("reader", "read:site-01/orders/open")

	t.Run("logins", func(t *testing.T) {
		f := local.withTest(t)
		password, err := os.ReadFile(f.Certificates().PasswordPath())
		require.NoError(t, err)
		require.NoError(t, f.requestMetadata(f.newLogin("admin", strings.TrimSpace(string(password)))...))
		require.ErrorIs(t, f.requestMetadata(f.newLogin("admin", "wrong")...), kerr.SaslAuthenticationFailed)
		require.Error(t, f.requestMetadata(kgo.DialTLSConfig(f.newTLSConfig())))
		require.Error(t, f.requestMetadata())

		files, err := f.Certificates().IssueCertificate(certs.Subject{Kind: certs.KindNode, Realm: "hq", Name: "tool"}, "localhost")
		require.NoError(t, err)
		certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
		require.NoError(t, err)
		config := f.newTLSConfig()
		config.Certificates = []tls.Certificate{certificate}
		require.NoError(t, f.requestMetadata(kgo.DialTLSConfig(config)))
	})
	t.Run("kcat", func(t *testing.T) {
		output := local.withTest(t).runKcat("-X", "security.protocol=SASL_SSL", "-X", "sasl.mechanism=PLAIN", "-X", "sasl.username="+access.TokenUser,
			"-X", "sasl.password="+token, "-X", "ssl.ca.location="+local.Certificates().AdminLogin().CA, "-C", "-t", allTopic, "-c", "2", "-f", "%s\n")
		require.Equal(t, "\"open-0\"\n\"open-1\"\n", output)
	})
	t.Run("grants", func(t *testing.T) {
		f := local.withTest(t)
		reader := f.connectConsumer(append(f.newLogin(access.TokenUser, token), kgo.ConsumeTopics(allTopic))...)
		require.Equal(t, granted, listIDs(f.pollRecords(reader, len(granted))))
		login := f.newLogin(access.TokenUser, f.addUser("member", "read:site-01/", "read:hq/consumer/kafka/mine", "append:hq/consumer/kafka/mine"))
		member := f.joinGroup("mine", allTopic, login...)
		var records []*kgo.Record
		for !slices.Contains(listIDs(records), granted[1]) {
			records = append(records, f.pollRecords(member, 1)...)
		}
		expected := slices.Concat(secret, granted)
		received := slices.DeleteFunc(listIDs(records), func(id string) bool { return !slices.Contains(expected, id) })
		require.Equal(t, expected, received)
		for _, record := range records {
			require.True(t, strings.HasPrefix(string(record.Key), "site-01/"), "%s", record.Key)
		}
		response, err := member.Request(f.newContext(), &kmsg.ListOffsetsRequest{ReplicaID: -1, Topics: []kmsg.ListOffsetsRequestTopic{{
			Topic: allTopic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{CurrentLeaderEpoch: -1, Timestamp: -1}},
		}}})
		require.NoError(t, err)
		require.Zero(t, response.(*kmsg.ListOffsetsResponse).Topics[0].Partitions[0].Offset, "the grants of a group leave partition 0 empty")
		require.NoError(t, member.CommitRecords(f.newContext(), records...))
		require.ErrorIs(t, f.commitOffset(f.connectConsumer(login...), "other", 1, 0), kerr.GroupAuthorizationFailed)
		writer := f.newLogin(access.TokenUser, f.addUser("writer", "append"))
		f.requireRefusal(f.connectConsumer(append(writer, kgo.ConsumeTopics(allTopic))...), kerr.TopicAuthorizationFailed)
	})
	t.Run("a removed user loses its connection", func(t *testing.T) {
		f := local.withTest(t)
		broker := f.connectConsumer(f.newLogin(access.TokenUser, token)...).SeedBrokers()[0]
		_, err := broker.Request(f.newContext(), kmsg.NewPtrMetadataRequest())
		require.NoError(t, err)
		require.Zero(t, harness.RunCommand(t, "user", "remove", "reader", "--yes", "--file", f.Certificates().UsersPath()).ExitCode)
		require.Eventually(t, func() bool {
			_, err := broker.Request(t.Context(), kmsg.NewPtrMetadataRequest())
			return err != nil
		}, harness.Timeout, pollInterval)
	})
}

func TestGroupStopsBeforeAnEventThatItsUserCannotRead(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 1}, TLS: true})
	first := f.appendEvents("hq/orders/open", "first", 1)
	remaining := append(f.appendEvents("hq/orders/secret", "secret", 1), f.appendEvents("hq/orders/open", "later", 1)...)
	groupGrants := []string{"read:hq/consumer/kafka/billing", "append:hq/consumer/kafka/billing"}
	member := f.joinGroup("billing", orderTopic, f.newLogin(access.TokenUser, f.addUser("narrow", append(groupGrants, "read:hq/orders/open")...))...)
	records := f.pollRecords(member, 1)
	require.Equal(t, first, listIDs(records))
	require.NoError(t, member.CommitRecords(f.newContext(), records...))
	f.requireRefusal(member, kerr.TopicAuthorizationFailed)
	require.NoError(t, member.CommitUncommittedOffsets(f.newContext()))
	member.Close()
	member = f.joinGroup("billing", orderTopic, f.newLogin(access.TokenUser, f.addUser("wide", append(groupGrants, "read:hq/orders/")...))...)
	require.Equal(t, remaining, listIDs(f.pollRecords(member, len(remaining))))
}
