package enrollment_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/enrollment"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
	"github.com/kolvana/realmlog/internal/join"
	"github.com/kolvana/realmlog/internal/transport"
)

// serveLinkPort returns the address of a link port with the certificate of authority.
func serveLinkPort(t *testing.T, authority *auth.Authority, serve func(context.Context, *tls.Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	endpoint := &transport.Endpoint{Security: authority.NodeSecurityWith(auth.AnonymousProtocol{Name: enrollment.ProtocolName, Serve: serve}, nil)}
	var server sync.WaitGroup
	server.Go(func() { _ = endpoint.Serve(t.Context(), listener) })
	t.Cleanup(server.Wait)
	return listener.Addr().String()
}

// serveNode returns the address of node, whose requests are ordered with advertiseAddress.
func (h *headquarters) serveNode(authority *auth.Authority, node *enrollment.Service) string {
	return serveLinkPort(h.t, authority, func(ctx context.Context, conn *tls.Conn) {
		h.settingsMutex.Lock()
		defer h.settingsMutex.Unlock()
		node.ServeConn(ctx, conn)
	})
}

// advertiseAddress makes address the only one that machines get.
func (h *headquarters) advertiseAddress(address string) {
	h.settingsMutex.Lock()
	defer h.settingsMutex.Unlock()
	h.settings.Addresses, h.settings.StandbyAddresses = []string{address}, nil
}

// listen serves and advertises the first node.
func (h *headquarters) listen() { h.advertiseAddress(h.serveNode(h.authority, h.nodes[0])) }

func enrollWorker(t *testing.T, token *enrollmentpb.Token) (*join.Machine, error) {
	key, _ := generateKey(t)
	machine, err := join.Open(t.TempDir(), key)
	require.NoError(t, err)
	text, err := enrollment.FormatToken(token)
	require.NoError(t, err)
	return machine, machine.Enroll(t.Context(), text, join.Options{Role: api.MachineWorker})
}

func TestTokenOfAnotherFleetIsRefusedBeforeItsSecretIsSent(t *testing.T) {
	token := newHeadquarters(t).invite(api.InviteRequest{Realm: "site-1", Workers: 1})
	var requestCount atomic.Int32
	token.Addresses = []string{serveLinkPort(t, newHeadquarters(t).authority, func(context.Context, *tls.Conn) { requestCount.Add(1) })}
	requireError(t, api.CodePermissionDenied, "another fleet")(enrollWorker(t, token))
	require.Zero(t, requestCount.Load())
}

func TestSiteCannotPoseAsHeadquarters(t *testing.T) {
	h := newHeadquarters(t)
	caller := enrollment.Caller{
		Headquarters: "hq", Addresses: []string{serveLinkPort(t, h.openAuthority("site-9", "site-9-1"), h.nodes[0].ServeConn)},
		SelectRoots: func([]*x509.Certificate) certs.Roots { return h.issuer.Roots() },
	}
	_, err := caller.Call(t.Context(), func(net.IP) (*enrollmentpb.Request, error) {
		t.Error("the request was sent")
		return &enrollmentpb.Request{}, nil
	})
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err))
}

func TestDamagedTokenIsRefusedWithoutBeingQuoted(t *testing.T) {
	text, err := enrollment.FormatToken(newHeadquarters(t).invite(api.InviteRequest{Realm: "site-1", Nodes: 1}))
	require.NoError(t, err)
	for length := range len(text) {
		_, err := enrollment.ParseToken(text[:length])
		require.Error(t, err, length)
		require.NotContains(t, err.Error(), text[:16])
	}
}

// renewUntilSettled repeats a request that a stalled host has timed out.
func renewUntilSettled(t *testing.T, machine *join.Machine) certs.Roots {
	var err error
	for range 10 {
		var isSettled bool
		if isSettled, err = machine.Renew(t.Context()); isSettled {
			roots, err := certs.ReadRoots(machine.LocateFile(certs.CAFileName))
			require.NoError(t, err)
			return roots
		}
	}
	require.FailNow(t, "the machine has not settled", err)
	return nil
}

func TestMachineTrustsOnlyARootThatItsRootHasSigned(t *testing.T) {
	h := newHeadquarters(t)
	h.listen()
	token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1, Workers: 1})
	h.enroll(token, "10.0.1.1")
	machine, err := enrollWorker(t, token)
	require.NoError(t, err)
	original := h.issuer.Roots()

	// The thief of a node has the key of an intermediate, which the root has signed too.
	intermediate, err := certs.ReadIntermediate(filepath.Join(h.directory, "hq-1", "issuer.pem"))
	require.NoError(t, err)
	template := &x509.Certificate{IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign, NotAfter: original[0].NotAfter}
	template.Subject.CommonName = "forged"
	der, err := x509.CreateCertificate(rand.Reader, template, template, intermediate.Key.Public(), intermediate.Key)
	require.NoError(t, err)
	forged, err := x509.ParseCertificate(der)
	require.NoError(t, err)
	caPath := filepath.Join(h.directory, certs.CAFileName)
	require.NoError(t, certs.WritePublicFile(caPath, certs.EncodeCertificates(original[0], forged)))
	require.NoError(t, h.authority.Reload())
	require.True(t, original.Equal(renewUntilSettled(t, machine)))

	require.NoError(t, h.issuer.StartRotation())
	h.issueNodeFiles("hq", "hq-1")
	require.NoError(t, h.authority.Reload())
	h.delegate(h.nodes...)
	require.True(t, h.issuer.Roots().Equal(renewUntilSettled(t, machine)))
	require.NoError(t, h.issuer.FinishRotation())
	require.NoError(t, h.authority.Reload())
	roots := renewUntilSettled(t, machine)
	require.True(t, h.issuer.Roots().Equal(roots))
	require.False(t, roots.SharesKey(original))
	for _, name := range []string{join.CertificateFileName, join.JobCertificateFileName} {
		chain, err := certs.ReadRoots(machine.LocateFile(name))
		require.NoError(t, err)
		_, err = h.authority.VerifyChain(chain)
		require.NoError(t, err)
	}
}

func TestMachineRefusesARevokedNodeOfHeadquarters(t *testing.T) {
	h := newHeadquarters(t)
	var requestCount atomic.Int32
	stolenAddress := serveLinkPort(t, h.openAuthority("hq", "hq-2"), func(context.Context, *tls.Conn) { requestCount.Add(1) })
	h.listen()
	token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1, Workers: 1})
	h.enroll(token, "10.0.1.1")
	machine, err := enrollWorker(t, token)
	require.NoError(t, err)

	h.authority.SetFleetRules(auth.FleetRules{Revocations: map[auth.RevocationTarget]time.Time{{Realm: "hq", Name: "hq-2"}: time.Now()}})
	h.advertiseAddress(stolenAddress)
	renewUntilSettled(t, machine)
	require.Equal(t, []string{stolenAddress}, machine.State().Settings.Addresses)
	renewUntilSettled(t, machine)
	require.Zero(t, requestCount.Load())
}

func TestMachineThatMissedARotationReturnsWithANewToken(t *testing.T) {
	h := newHeadquarters(t)
	h.listen()
	token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1, Workers: 1})
	h.enroll(token, "10.0.1.1")
	machine, err := enrollWorker(t, token)
	require.NoError(t, err)
	require.NoError(t, h.issuer.StartRotation())
	require.NoError(t, h.issuer.FinishRotation())
	h.issueNodeFiles("hq", "hq-1")
	require.NoError(t, h.authority.Reload())
	h.delegate(h.nodes...)
	_, err = machine.Renew(t.Context())
	require.Error(t, err)

	enrollAgain := func(realm string) error {
		text, err := enrollment.FormatToken(h.invite(api.InviteRequest{Realm: realm, Workers: 1}))
		require.NoError(t, err)
		return machine.Enroll(t.Context(), text, join.Options{})
	}
	require.ErrorContains(t, enrollAgain("site-2"), `belongs to site-1-worker-1 of realm "site-1"`)
	h.enroll(h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1}), "10.0.1.2")
	require.NoError(t, enrollAgain("site-1"))
	require.Equal(t, []string{"10.0.1.1:7401", "10.0.1.2:7401"}, machine.State().ListEndpoints())
	require.True(t, h.issuer.Roots().Equal(renewUntilSettled(t, machine)))
	require.Equal(t, []string{"site-1-node-1", "site-1-node-2", "site-1-worker-1"}, h.listMachineNames())
}

func TestNodeThatLacksTheNewRootUndoesNoRotation(t *testing.T) {
	h := newHeadquarters(t)
	// This node never reloads its files.
	lagging := h.config
	lagging.Authority = h.openAuthority("hq", "hq-2")
	laggingAddress := h.serveNode(lagging.Authority, enrollment.New(lagging))
	h.listen()
	token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1, Workers: 1})
	h.enroll(token, "10.0.1.1")
	machine, err := enrollWorker(t, token)
	require.NoError(t, err)
	require.NoError(t, h.issuer.StartRotation())
	require.NoError(t, h.authority.Reload())
	h.delegate(h.nodes...)

	// The machine gets its new certificate from the current node, and reports it to the other.
	currentAddress := h.settings.Addresses[0]
	for _, nextAddress := range []string{laggingAddress, currentAddress} {
		h.advertiseAddress(nextAddress)
		_, err = machine.Renew(t.Context())
		require.NoError(t, err)
		roots, err := certs.ReadRoots(machine.LocateFile(certs.CAFileName))
		require.NoError(t, err)
		require.True(t, h.issuer.Roots().Equal(roots))
	}
	renewUntilSettled(t, machine)
	list, err := h.nodes[0].ListMachines(t.Context(), api.MachineListRequest{})
	require.NoError(t, err)
	require.Equal(t, h.issuer.Roots().ListFingerprints(), list.Machines[1].TrustedRoots)
	require.Equal(t, list.Machines[1].TrustedRoots[0], list.Machines[1].Root)
}

func TestOpenLinkOfAForgedNodeEndsWithTheRevocationOfItsIssuingNode(t *testing.T) {
	h := newHeadquarters(t)
	issuer, err := certs.ReadIntermediate(filepath.Join(h.directory, "hq-2", "issuer.pem"))
	require.NoError(t, err)
	chain, err := issuer.Sign(certs.Leaf{Subject: certs.Subject{Realm: "site-1", Kind: certs.KindNode, Name: "forged"}, IssueTime: time.Now()}, issuer.Key.Public(), time.Now().Add(day))
	require.NoError(t, err)
	keyPair := tls.Certificate{PrivateKey: issuer.Key}
	for _, certificate := range chain {
		keyPair.Certificate = append(keyPair.Certificate, certificate.Raw)
	}
	connect := func() (net.Conn, error) {
		local, remote := net.Pipe()
		t.Cleanup(func() { _ = remote.Close() })
		go func() {
			_, _ = io.Copy(io.Discard, tls.Client(remote, &tls.Config{Certificates: []tls.Certificate{keyPair}, InsecureSkipVerify: true}))
		}()
		conn, _, err := h.authority.NodeSecurityWith(auth.AnonymousProtocol{}, h.nodes[0]).SecureServer(t.Context(), local)
		return conn, err
	}
	open, err := connect()
	require.NoError(t, err)
	require.NoError(t, h.revoke("hq/hq-2"))
	_, err = open.Write([]byte{0})
	require.ErrorIs(t, err, io.ErrClosedPipe)
	_, err = connect()
	require.ErrorContains(t, err, "only a recorded machine")

	h.lossPosition, h.lossTime = 1, time.Now()
	_, err = connect()
	require.NoError(t, err, "a restore may have lost the record")
}
