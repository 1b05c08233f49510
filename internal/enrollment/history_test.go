package enrollment_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"maps"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/enrollment"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
	"github.com/kolvana/realmlog/internal/join"
)

// loseEvents calls commit, and then starts a history that lacks its events, as an unplanned promotion or a restore can.
func (h *headquarters) loseEvents(commit func()) {
	keptEvents, position := maps.Clone(h.log.lastEvents), api.Position(h.log.commitCount)
	commit()
	h.settingsMutex.Lock()
	defer h.settingsMutex.Unlock()
	h.log.lastEvents, h.histories, h.lossPosition = keptEvents, append(h.histories, h.histories[len(h.histories)-1]+1<<40), position
	h.lossTime = time.Now()
}

func TestInvitationStaysCanceledOrUsedInANewHistory(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, h *headquarters) {
		canceled, used := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1}), h.invite(api.InviteRequest{Realm: "site-2", Nodes: 1})
		h.loseEvents(func() {
			_, err := h.nodes[0].CancelInvitations(t.Context(), api.CancelInvitationsRequest{Realm: "site-1"})
			require.NoError(t, err)
			h.enroll(used, "10.0.2.1")
		})
		current := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1})
		for _, token := range []*enrollmentpb.Token{canceled, used} {
			requireError(t, api.CodePermissionDenied, "restored or promoted")(h.join(0, newJoinRequest(t, token, "10.0.1.1")))
		}
		h.enroll(current, "10.0.1.1")
	})
}

func TestMachineIsListedAgainInANewHistory(t *testing.T) {
	h := newHeadquarters(t)
	h.listen()
	token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1, Workers: 1})
	var node *enrollmentpb.Response
	var worker *join.Machine
	h.loseEvents(func() {
		var err error
		node = h.enroll(token, "10.0.1.1")
		worker, err = enrollWorker(t, token)
		require.NoError(t, err)
		renewUntilSettled(t, worker)
	})
	report := func(chain []byte, address string) {
		_, err := h.renew(0, chain, &enrollmentpb.RenewRequest{Report: &enrollmentpb.Report{HasJoined: true, Address: address}})
		require.NoError(t, err)
	}
	jobChain, err := os.ReadFile(worker.LocateFile(join.JobCertificateFileName))
	require.NoError(t, err)
	report(jobChain, "")
	report(node.Chain, "10.0.1.2:7401")
	require.Empty(t, h.listMachineNames())

	report(node.Chain, "10.0.1.1:7401")
	renewUntilSettled(t, worker)
	require.Equal(t, []string{"site-1-node-1", "site-1-worker-1"}, h.listMachineNames())
	replacement := h.enroll(h.invite(api.InviteRequest{Realm: "site-1", Replace: []string{"site-1-node-1"}}), "10.0.1.2")
	require.Equal(t, []string{"10.0.1.1:7401"}, replacement.Admission.Peers)
}

func TestDataCentreWithAnEarlierDelegationRenewsTheMachinesOfTheOther(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, h *headquarters) {
		config := h.config
		config.Node, config.Directory = "dc2-1", filepath.Join(h.directory, "dc2-1")
		time.Sleep(time.Second)
		h.nodes = append(h.nodes, enrollment.New(config))
		h.delegate(h.nodes[2])
		enrolled, err := h.join(2, newJoinRequest(t, h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1}), "10.0.1.1"))
		require.NoError(t, err)
		time.Sleep(31 * day)
		renewed, err := h.renew(0, enrolled.Chain, &enrollmentpb.RenewRequest{})
		require.NoError(t, err)
		require.NotEmpty(t, renewed.Chain)
	})
}

func TestCertificateThatAThiefHasIssuedIsNotRenewed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, h *headquarters) {
		enrolled, err := h.join(1, newJoinRequest(t, h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1}), "10.0.1.1"))
		require.NoError(t, err)
		stolen, err := certs.ReadIntermediate(filepath.Join(h.directory, "hq-2", "issuer.pem"))
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.NoError(t, h.revoke("hq/hq-2"))
		time.Sleep(time.Second)
		h.delegate(h.nodes[0])
		for _, name := range []string{"site-1-node-1", "site-1-node-9"} {
			key, _ := generateKey(t)
			forged, err := stolen.Sign(certs.Leaf{Subject: certs.Subject{Realm: "site-1", Kind: certs.KindNode, Name: name}, IssueTime: time.Now()}, key.Public(), time.Now().Add(day))
			require.NoError(t, err)
			requireError(t, api.CodeUnavailable, "only for a recorded machine")(h.renew(0, certs.EncodeCertificates(forged...), &enrollmentpb.RenewRequest{}))
		}
		moved, err := h.renew(0, enrolled.Chain, &enrollmentpb.RenewRequest{})
		require.NoError(t, err)
		require.NotEmpty(t, moved.Chain)

		// The machine has yet to report its new certificate.
		require.NoError(t, h.revoke("hq/issuer-hq-2"))
		list, err := h.nodes[0].ListMachines(t.Context(), api.MachineListRequest{})
		require.NoError(t, err)
		require.True(t, list.Machines[0].Revoked)
		require.NoError(t, h.nodes[0].CheckIssuer())
		require.ErrorContains(t, h.nodes[1].CheckIssuer(), "cert delegate")
	})
}

func TestMachineKeepsTheAddressThatWorks(t *testing.T) {
	h := newHeadquarters(t)
	h.listen()
	token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1, Workers: 1})
	h.enroll(token, "10.0.1.1")
	machine, err := enrollWorker(t, token)
	require.NoError(t, err)
	for range 2 {
		h.advertiseAddress(serveLinkPort(t, h.openAuthority("site-9", "site-9-1"), func(context.Context, *tls.Conn) {}))
		renewUntilSettled(t, machine)
		renewUntilSettled(t, machine)
	}

	restored := h.config
	restored.Directory = t.TempDir()
	restoredAddress := h.serveNode(h.authority, enrollment.New(restored))
	h.advertiseAddress(restoredAddress)
	renewUntilSettled(t, machine)
	renewUntilSettled(t, machine)
	require.Empty(t, machine.ListProblems(), "another node has an intermediate")
	require.NotEmpty(t, machine.State().FallbackAddresses)
}

func TestRestoredHeadquartersSendsSettingsAndTheMachineReportsTheMissingIssuer(t *testing.T) {
	h := newHeadquarters(t)
	var serving atomic.Pointer[enrollment.Service]
	serving.Store(h.nodes[0])
	h.advertiseAddress(serveLinkPort(t, h.authority, func(ctx context.Context, conn *tls.Conn) { serving.Load().ServeConn(ctx, conn) }))
	token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1, Workers: 1})
	h.enroll(token, "10.0.1.1")
	machine, err := enrollWorker(t, token)
	require.NoError(t, err)

	config := h.config
	config.Directory, config.MachineSettings = t.TempDir(), proto.CloneOf(h.settings)
	config.MachineSettings.CheckIntervalMs++
	restored := enrollment.New(config)
	serving.Store(restored)
	_, err = machine.Renew(t.Context())
	require.ErrorContains(t, err, "cert delegate")
	require.Contains(t, machine.ListProblems()[0].Message, "cert delegate")
	require.Equal(t, config.MachineSettings.CheckIntervalMs, machine.State().Settings.CheckIntervalMs)
	h.delegate(restored)
	renewUntilSettled(t, machine)
	require.Empty(t, machine.ListProblems())
}

func TestMachineWhoseRecordIsLostRenewsAfterItsLostIssuerIsRevoked(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, h *headquarters) {
		token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1})
		var chain []byte
		h.loseEvents(func() {
			enrolled, err := h.join(1, newJoinRequest(t, token, "10.0.1.1"))
			require.NoError(t, err)
			chain = enrolled.Chain
			time.Sleep(time.Second)
		})
		time.Sleep(time.Second)
		require.NoError(t, h.revoke("hq/hq-2"))
		time.Sleep(time.Second)
		h.delegate(h.nodes...)
		report := &enrollmentpb.Report{HasJoined: true, Address: "10.0.1.1:7401"}
		for step, report := range []*enrollmentpb.Report{nil, report, nil} {
			response, err := h.renew(0, chain, &enrollmentpb.RenewRequest{AcceptsIssuerError: true, Report: report})
			require.NoError(t, err)
			require.EqualValues(t, h.histories[1], response.History)
			require.Equal(t, step >= 1, len(h.listMachineNames()) == 1)
			require.Equal(t, step == 2, response.Chain != nil, "only a listed machine is renewed")
		}

		// The log has every machine of an intermediate that follows the restore.
		stolen, err := certs.ReadIntermediate(filepath.Join(h.directory, "hq-2", "issuer.pem"))
		require.NoError(t, err)
		require.NoError(t, h.revoke("hq/hq-2"))
		key, _ := generateKey(t)
		leaf := certs.Leaf{Subject: certs.Subject{Realm: "site-1", Kind: certs.KindNode, Name: "site-1-node-9"}, Hosts: []string{"10.0.1.1"}, IssueTime: time.Now()}
		forged, err := stolen.Sign(leaf, key.Public(), time.Now().Add(day))
		require.NoError(t, err)
		request := &enrollmentpb.RenewRequest{AcceptsIssuerError: true, Report: report}
		requireError(t, api.CodeUnavailable, "only for a recorded machine")(h.renew(0, certs.EncodeCertificates(forged...), request))
	})
}

func TestNoNameIsGivenAgainAfterAnotherInitOfHeadquarters(t *testing.T) {
	h := newHeadquarters(t)
	token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 2})
	silent, reporting := h.enroll(token, "10.0.1.1"), h.enroll(token, "10.0.1.2")
	clear(h.log.lastEvents)
	h.histories = []api.HistoryID{1 << 60}
	h.fetchAdmission(reporting, &enrollmentpb.SiteRequest{}, &enrollmentpb.Report{HasJoined: true, Address: "10.0.1.2:7401"})
	token = h.invite(api.InviteRequest{Realm: "site-1", Nodes: 2})
	for _, host := range []string{"10.0.1.3", "10.0.1.4"} {
		require.NotContains(t, []string{silent.Admission.Name, reporting.Admission.Name}, h.enroll(token, host).Admission.Name)
	}
}

func TestCallPassesAnOldHeadquartersThatLacksTheInvitation(t *testing.T) {
	h := newHeadquarters(t)
	outdated := h.config
	outdated.Log = &memoryLog{}
	token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1})
	caller := enrollment.Caller{
		Headquarters: "hq", SelectRoots: func([]*x509.Certificate) certs.Roots { return h.issuer.Roots() },
		Addresses: []string{h.serveNode(h.authority, enrollment.New(outdated))},
	}
	request := &enrollmentpb.Request{Kind: &enrollmentpb.Request_Join{Join: newJoinRequest(t, token, "10.0.1.1")}}
	newRequest := func(net.IP) (*enrollmentpb.Request, error) { return request, nil }
	_, err := caller.Call(t.Context(), newRequest)
	require.True(t, enrollment.IsFinal(err), err)
	caller.FallbackAddresses = []string{h.serveNode(h.authority, h.nodes[0])}
	_, err = caller.Call(t.Context(), newRequest)
	require.NoError(t, err)
}

func TestRevokedIssuerThatPrecedesAnotherInitNeedsNoRecord(t *testing.T) {
	h := newHeadquarters(t)
	chain, err := certs.ParseCertificates(h.enroll(h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1}), "10.0.1.1").Chain)
	require.NoError(t, err)
	clear(h.log.lastEvents)
	require.Error(t, h.nodes[0].CheckKey(t.Context(), chain))
	h.lossTime = time.Now()
	require.NoError(t, h.nodes[0].CheckKey(t.Context(), chain))
}
