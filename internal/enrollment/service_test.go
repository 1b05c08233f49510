package enrollment_test

import (
	"maps"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/enrollment"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
)

func runInVirtualTime(t *testing.T, run func(*testing.T, *headquarters)) {
	synctest.Test(t, func(t *testing.T) { run(t, newHeadquarters(t)) })
}

func TestExpiredReusedForeignCanceledAndRevokedInvitationsAreRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, h *headquarters) {
		requireDenied := func(message string, request *enrollmentpb.JoinRequest) {
			t.Helper()
			commitCount := h.log.commitCount
			requireError(t, api.CodePermissionDenied, message)(h.join(1, request))
			require.Equal(t, commitCount, h.log.commitCount)
		}
		token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1})
		request := newJoinRequest(t, token, "10.0.1.1")
		for nodeIndex := range h.nodes {
			response, err := h.join(nodeIndex, request)
			require.NoError(t, err)
			require.Equal(t, "site-1-node-1", response.Admission.Name)
		}
		requireDenied("admits no further node", newJoinRequest(t, token, "10.0.1.2"))
		requireDenied("admits no further worker", newJoinRequest(t, token))

		token = h.invite(api.InviteRequest{Realm: "site-2", Nodes: 5})
		for _, realm := range []string{"site-1", "site-3", "hq"} {
			foreign := newJoinRequest(t, token, "10.0.1.2")
			foreign.Realm = realm
			requireDenied("is not an invitation", foreign)
		}
		time.Sleep(day - time.Second)
		h.enroll(token, "10.0.2.1")
		time.Sleep(time.Second)
		requireDenied("expired", newJoinRequest(t, token, "10.0.2.2"))

		token = h.invite(api.InviteRequest{Realm: "site-2", Nodes: 5})
		canceled, err := h.nodes[1].CancelInvitations(t.Context(), api.CancelInvitationsRequest{Realm: "site-2"})
		require.NoError(t, err)
		require.EqualValues(t, 1, canceled.Count)
		requireDenied("canceled", newJoinRequest(t, token, "10.0.2.2"))

		token = h.invite(api.InviteRequest{Realm: "site-2", Nodes: 5})
		require.NoError(t, h.revoke("site-2"))
		time.Sleep(time.Second)
		requireDenied("revoked", newJoinRequest(t, token, "10.0.2.2"))
		h.enroll(h.invite(api.InviteRequest{Realm: "site-2", Nodes: 1}), "10.0.2.2")
	})
}

func TestInvalidInvitationsAreRefused(t *testing.T) {
	h := newHeadquarters(t)
	for message, change := range map[string]func(*api.InviteRequest){
		`"hq" is not a site`:      func(request *api.InviteRequest) { request.Realm = "hq" },
		`"standby" is not a site`: func(request *api.InviteRequest) { request.Realm = "standby" },
		"site-*":                  func(request *api.InviteRequest) { request.Realm = "site-*" },
		"nodes -1":                func(request *api.InviteRequest) { request.Nodes = -1 },
		"would admit no machine":  func(request *api.InviteRequest) { request.Nodes = 0 },
		"validity 2184h":          func(request *api.InviteRequest) { request.Validity = api.Duration(91 * day) },
		"role worker":             func(request *api.InviteRequest) { request.JobGrants = []string{"worker"} },
		`grant "write"`:           func(request *api.InviteRequest) { request.JobGrants = []string{"write"} },
		"HOST:PORT":               func(request *api.InviteRequest) { request.Peers = []string{"10.0.1.1"} },
	} {
		request := api.InviteRequest{Realm: "site-1", Nodes: 1, Validity: api.Duration(day)}
		change(&request)
		requireError(t, api.CodeInvalidArgument, message)(h.nodes[0].InviteSite(t.Context(), request))
	}
	require.Zero(t, h.log.commitCount)
}

func TestSiteGetsNoNameOrAddressOfHeadquarters(t *testing.T) {
	h := newHeadquarters(t)
	token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1, DNSNames: []string{"*.example"}})
	for _, host := range []string{"192.0.2.1", "10.0.0.12", "::ffff:10.0.0.12", "DC2.example", "events.example", "*.example", "bank.test"} {
		requireError(t, api.CodePermissionDenied, host)(h.join(0, newJoinRequest(t, token, "10.0.1.1", host)))
	}
	leaf, err := h.verifyLeaf(h.enroll(token, "10.0.1.1", "store.example").Chain)
	require.NoError(t, err)
	require.Equal(t, []string{"10.0.1.1", "store.example"}, leaf.Hosts)
}

func TestIntermediateSignsValidCertificatesOnlyForSites(t *testing.T) {
	h := newHeadquarters(t)
	intermediate, err := certs.ReadIntermediate(filepath.Join(h.directory, "hq-1", "issuer.pem"))
	require.NoError(t, err)
	for realm, isValid := range map[string]bool{"hq": false, "standby": false, "site-1": true, "hq-east": true, "north_7": true, "41": true} {
		for _, kind := range []certs.Kind{certs.KindNode, certs.KindClient} {
			key, _ := generateKey(t)
			chain, err := intermediate.Sign(certs.Leaf{Subject: certs.Subject{Realm: realm, Kind: kind, Name: "name"}}, key.Public(), time.Now().Add(day))
			require.NoError(t, err)
			_, err = h.authority.VerifyChain(chain)
			require.Equal(t, isValid, err == nil, "realm %s: %v", realm, err)
		}
	}
	_, err = h.authority.VerifyChain(intermediate.Chain)
	require.ErrorContains(t, err, "is a CA's")
}

func TestNodeInstallsOnlyAConstrainedIssuerOfItsRootAndKey(t *testing.T) {
	h := newHeadquarters(t)
	node, delegation := h.nodes[0], certs.Delegation{Realm: "hq", ExcludedRealms: []string{"standby"}, Time: time.Now()}
	foreign, err := certs.CreateIssuer(t.TempDir())
	require.NoError(t, err)
	requireError(t, api.CodeFailedPrecondition, "current ca.crt")(node.InstallIssuer(t.Context(), h.signIssuer(node, foreign, delegation)))
	requireError(t, api.CodeFailedPrecondition, "latest key")(node.InstallIssuer(t.Context(), h.signIssuer(h.nodes[1], h.issuer, delegation)))
	requireError(t, api.CodeInvalidArgument, "must exclude")(node.InstallIssuer(t.Context(), h.signIssuer(node, h.issuer, certs.Delegation{Realm: "hq"})))
	request := h.signIssuer(node, h.issuer, delegation)
	for range 2 {
		_, err := node.InstallIssuer(t.Context(), request)
		require.NoError(t, err)
	}
}

func TestRenewalExtendsOnlyTheValidityOfAValidCertificate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, h *headquarters) {
		token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1, Workers: 2, JobGrants: []string{"append:site-1/"}})
		node, worker, otherWorker := h.enroll(token, "10.0.1.1"), h.enroll(token), h.enroll(token)
		request := &enrollmentpb.RenewRequest{JobChain: worker.JobChain}
		time.Sleep(30 * day)
		renewed, err := h.renew(1, worker.Chain, request)
		require.NoError(t, err)
		require.Empty(t, renewed.Chain)

		// Renewals need no log.
		h.log.lastEvents = nil
		time.Sleep(day)
		renewed, err = h.renew(1, worker.Chain, request)
		require.NoError(t, err)
		renewedNode, err := h.renew(1, node.Chain, &enrollmentpb.RenewRequest{JobChain: otherWorker.JobChain})
		require.NoError(t, err)
		require.Empty(t, renewedNode.JobChain)
		for _, pair := range [][2][]byte{{worker.Chain, renewed.Chain}, {worker.JobChain, renewed.JobChain}, {node.Chain, renewedNode.Chain}} {
			expected, _ := h.verifyLeaf(pair[0])
			actual, err := h.verifyLeaf(pair[1])
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}

		time.Sleep(enrollment.DefaultValidity - 30*day)
		requireError(t, api.CodeUnauthenticated, "expired")(h.renew(0, node.Chain, request))
		_, err = h.renew(0, renewedNode.Chain, request)
		require.NoError(t, err)
		require.NoError(t, h.revoke("site-1/site-1-worker-1"))
		for _, chain := range [][]byte{renewed.Chain, renewed.JobChain} {
			requireError(t, api.CodeUnauthenticated, "revoked")(h.renew(0, chain, request))
		}
		requireError(t, api.CodeUnauthenticated, "no certificate")(h.renew(0, nil, request))
		own, err := certs.ReadRoots(h.issueNodeFiles("hq", "hq-2").Certificate)
		require.NoError(t, err)
		requireError(t, api.CodePermissionDenied, "not that of an enrolled machine")(h.renew(0, certs.EncodeCertificates(own...), request))
	})
}

func TestMachinesLeaveTheIntermediateOfAStolenNode(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, h *headquarters) {
		token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 2})
		request := newJoinRequest(t, token, "10.0.1.1")
		cutOff, err := h.join(0, request)
		require.NoError(t, err)
		connected := h.enroll(token, "10.0.1.2")
		time.Sleep(time.Second)
		h.delegate(h.nodes[1])
		moved, err := h.renew(1, connected.Chain, &enrollmentpb.RenewRequest{})
		require.NoError(t, err)
		time.Sleep(100 * day)
		kept, err := h.renew(0, moved.Chain, &enrollmentpb.RenewRequest{})
		require.NoError(t, err)
		require.Empty(t, kept.Chain, "the machine has returned to the earlier intermediate")

		token = h.invite(api.InviteRequest{Realm: "site-1", Replace: []string{"site-1-node-1"}})
		require.NoError(t, h.revoke("hq/issuer-hq-1"))
		_, err = h.verifyLeaf(moved.Chain)
		require.NoError(t, err)
		requireError(t, api.CodeUnauthenticated, "revoked")(h.renew(1, cutOff.Chain, &enrollmentpb.RenewRequest{}))
		request.Secret = token.Secret
		requireError(t, api.CodeFailedPrecondition, "cert delegate")(h.join(0, request))
		returned, err := h.join(1, request)
		require.NoError(t, err)
		require.Equal(t, "site-1-node-1", returned.Admission.Name)
		require.Empty(t, returned.Admission.Replaces)
	})
}

func TestOnlyTheFirstNodeOfANewRealmBootstrapsIt(t *testing.T) {
	h := newHeadquarters(t)
	token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 3, Workers: 1})
	requireError(t, api.CodeUnavailable, "no node")(h.join(0, newJoinRequest(t, token)))
	require.True(t, h.enroll(token, "10.0.1.1").Admission.Initializes)
	h.mirrored["site-1"] = true
	requireError(t, api.CodePermissionDenied, "--restore")(h.join(0, newJoinRequest(t, token, "10.0.1.1")))
	second := h.enroll(token, "10.0.1.2").Admission
	require.False(t, second.Initializes)
	require.Equal(t, []string{"10.0.1.1:7401"}, second.Peers)

	token = h.invite(api.InviteRequest{Realm: "site-1", Nodes: 2, Restore: true})
	first := h.enroll(token, "10.0.1.3").Admission
	require.False(t, first.Initializes)
	require.Empty(t, first.Peers)
	require.Equal(t, []string{"site-1-node-1", "site-1-node-2"}, first.Replaces)
	require.Equal(t, []string{"10.0.1.3:7401"}, h.enroll(token, "10.0.1.4").Admission.Peers)

	h.mirrored["by-hand"] = true
	request := api.InviteRequest{Realm: "by-hand", Nodes: 1, Validity: api.Duration(day)}
	requireError(t, api.CodePermissionDenied, "--peer")(h.nodes[0].InviteSite(t.Context(), request))
	request.Peers = []string{"10.0.2.1:7401"}
	require.Equal(t, request.Peers, h.enroll(h.invite(request), "10.0.2.2").Admission.Peers)
}

func TestReplacedMachineIsRevokedOnceItsSuccessorHasJoined(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, h *headquarters) {
		token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 2, Workers: 1})
		h.enroll(token, "10.0.1.1")
		oldNode, oldWorker := h.enroll(token, "10.0.1.2"), h.enroll(token)
		token = h.invite(api.InviteRequest{Realm: "site-1", Replace: []string{"site-1-node-2", "site-1-worker-1"}})
		node, worker := h.enroll(token, "10.0.1.3"), h.enroll(token)
		requireError(t, api.CodePermissionDenied, "no further node")(h.join(0, newJoinRequest(t, token, "10.0.1.4")))
		sendReport := func(chain []byte, hasJoined bool) bool {
			response, err := h.renew(1, chain, &enrollmentpb.RenewRequest{Report: &enrollmentpb.Report{HasJoined: hasJoined}})
			require.NoError(t, err)
			return response.IsReportRecorded
		}
		require.True(t, sendReport(node.Chain, false))
		require.False(t, sendReport(worker.JobChain, true))
		require.Len(t, h.listMachineNames(), 5)

		for successor, replaced := range map[*enrollmentpb.Response]*enrollmentpb.Response{node: oldNode, worker: oldWorker} {
			_, err := h.verifyLeaf(replaced.Chain)
			require.NoError(t, err)
			require.True(t, sendReport(successor.Chain, true))
			_, err = h.verifyLeaf(replaced.Chain)
			require.ErrorContains(t, err, "revoked")
		}
		require.Equal(t, []string{"site-1-node-1", "site-1-node-3", "site-1-worker-2"}, h.listMachineNames())
		commitCount := h.log.commitCount
		require.True(t, sendReport(node.Chain, true))
		require.Equal(t, commitCount, h.log.commitCount)

		require.NoError(t, h.revoke("site-1/site-1-node-1"))
		list, err := h.nodes[0].ListMachines(t.Context(), api.MachineListRequest{Realm: "site-1"})
		require.NoError(t, err)
		require.True(t, list.Machines[0].Revoked)
		list, err = h.nodes[0].ListMachines(t.Context(), api.MachineListRequest{Realm: "site-1", After: list.Next})
		require.NoError(t, err)
		require.False(t, list.Machines[0].Revoked)
	})
}

func TestNameIsNotGivenAgainAfterItsRecordIsLost(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, h *headquarters) {
		token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1, Workers: 1})
		backup := maps.Clone(h.log.lastEvents)
		var names []string
		for _, history := range []api.HistoryID{0x0abcde << 40, 0x123456 << 40, 0} {
			names = append(names, h.enroll(token, "10.0.1.1").Admission.Name, h.enroll(token).Admission.Name)
			h.log.lastEvents, h.histories = maps.Clone(backup), append(h.histories, history)
		}
		require.Equal(t, []string{
			"site-1-node-1", "site-1-worker-1", "site-1-node-1-0abcde", "site-1-worker-1-0abcde", "site-1-node-1-123456", "site-1-worker-1-123456",
		}, names)
	})
}
