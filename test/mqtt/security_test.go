package mqtt_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"testing"

	v5 "github.com/eclipse/paho.golang/packets"
	v3 "github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/test/harness"
)

func (f fixture) dialTLS(certificates ...tls.Certificate) net.Conn {
	ca, err := os.ReadFile(f.Certificates().AdminLogin().CA)
	require.NoError(f.t, err)
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1", Certificates: certificates}
	require.True(f.t, config.RootCAs.AppendCertsFromPEM(ca))
	return tls.Client(dial(f.t, f.address), config)
}

func (f fixture) logIn(user, password string) (v5Client, *v5.Connack) {
	return connectV5(f.t, f.dialTLS(), v5.Connect{CleanStart: true, UsernameFlag: true, Username: user, PasswordFlag: true, Password: []byte(password)})
}

func TestUsersAndGrantsApply(t *testing.T) {
	f := startFleet(t, harness.Options{TLS: true})
	users, err := auth.ReadUsersFile(f.Certificates().UsersPath())
	require.NoError(t, err)
	sensor := auth.User{Name: "sensor", Grants: []auth.Grant{{Role: auth.RoleAppend, Prefix: "hq/own/"}, {Role: auth.RoleRead, Prefix: "hq/commands/own"}}}
	reader := auth.User{Name: "reader", Grants: []auth.Grant{{Role: auth.RoleRead}}}
	require.NoError(t, sensor.SetPassword("secret"))
	sensorToken, readerToken := sensor.GenerateToken(), reader.GenerateToken()
	users.Users = append(users.Users, sensor, reader)
	require.NoError(t, users.Write(f.Certificates().UsersPath()))
	harness.WaitUntil(t, func(context.Context) error {
		if _, answer := f.logIn("$token", sensorToken); answer.ReasonCode != 0 {
			return errors.New(answer.Properties.ReasonString)
		}
		return nil
	})
	for _, login := range [][2]string{{"", ""}, {"sensor", "wrong"}, {"$token", "wrong"}} {
		refused, answer := f.logIn(login[0], login[1])
		require.EqualValues(t, 0x86, answer.ReasonCode)
		requireClosed(t, refused)
	}

	device, _ := f.logIn("sensor", "secret")
	require.Zero(t, device.publish("own/a", "1").ReasonCode)
	require.EqualValues(t, 0x87, device.publish("other/a", "1").ReasonCode)
	device.send(&v5.Subscribe{PacketID: 1, Subscriptions: []v5.SubOptions{{Topic: "other/#"}, {Topic: "#"}}})
	require.Equal(t, []byte{0x87, 0}, receiveV5[*v5.Suback](device).Reasons)
	f.appendPayloads("hq/commands/other", "hidden")
	f.appendPayloads("hq/commands/own", "visible")
	require.Equal(t, "visible", string(receiveV5[*v5.Publish](device).Payload))

	files, err := f.Certificates().IssueCertificate(certs.Subject{Kind: certs.KindClient, Realm: "hq", Name: "sensor"})
	require.NoError(t, err)
	certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	require.NoError(t, err)
	certified, _ := connectV3(t, f.dialTLS(certificate), newV3Connect("device", false))
	certified.send(newV3Publish("other/a", 2, 1, "denied"))
	receiveV3[*v3.PubrecPacket](certified)

	// Another user has another session with the same client ID. One without an append grant gets no dead letters.
	connect := newV3Connect("device", false)
	connect.UsernameFlag, connect.Username = true, "$token"
	connect.PasswordFlag, connect.Password = true, []byte(readerToken)
	readOnly, answer := connectV3(t, f.dialTLS(), connect)
	require.Zero(t, answer.ReturnCode)
	require.False(t, answer.SessionPresent)
	readOnly.send(newV3Publish("own/a", 1, 1, "never acknowledged"))
	requireClosed(t, readOnly)
	refusing, _ := f.logIn("$token", readerToken)
	require.EqualValues(t, 0x87, refusing.publish("own/a", "refused without a dead letter").ReasonCode)
	f.requirePayloads(deadLetterStream, "1", "denied")

	users.RemoveUser("sensor")
	require.NoError(t, users.Write(f.Certificates().UsersPath()))
	requireClosed(t, device)
	requireClosed(t, certified)
}
