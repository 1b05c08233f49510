package enrollment_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/enrollment"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
)

func (h *headquarters) fetchAdmission(enrolled *enrollmentpb.Response, request *enrollmentpb.SiteRequest, report *enrollmentpb.Report) *enrollmentpb.Admission {
	response, err := h.renew(1, enrolled.Chain, &enrollmentpb.RenewRequest{Site: request, Report: report})
	require.NoError(h.t, err)
	return response.Site.Admission
}

func TestMajorityOfTheInitialVotersIsOneOfTheInvitedNodes(t *testing.T) {
	for nodeCount := 1; nodeCount <= 9; nodeCount++ {
		voterCount := enrollment.CountInitialVoters(uint32(nodeCount))
		require.LessOrEqual(t, voterCount, nodeCount)
		require.Equal(t, nodeCount/2+1, voterCount/2+1)
	}
}

func TestNewOrRestoredSiteAwaitsItsInvitedNodesOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, h *headquarters) {
		for round, isRestore := range []bool{false, true} {
			token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 5, Restore: isRestore})
			for index, expected := range []uint32{5, 5, 5, 0, 0} {
				enrolled := h.enroll(token, fmt.Sprintf("10.1.%d.%d", round, index))
				admission := h.fetchAdmission(enrolled, &enrollmentpb.SiteRequest{}, &enrollmentpb.Report{HasJoined: true})
				require.Equal(t, &expected, admission.InitialNodeCount, "node %d", index)
			}
		}
		first := h.enroll(h.invite(api.InviteRequest{Realm: "site-2", Nodes: 5}), "10.2.0.1")
		require.EqualValues(t, 5, first.Admission.GetInitialNodeCount())
		_, err := h.nodes[0].CancelInvitations(t.Context(), api.CancelInvitationsRequest{Realm: "site-2"})
		require.NoError(t, err)
		require.Equal(t, new(uint32(0)), h.fetchAdmission(first, &enrollmentpb.SiteRequest{}, nil).InitialNodeCount)
	})
}

func TestAnotherNodeBootstrapsOnlyOnceAllHaveLeftTheReplacedOne(t *testing.T) {
	for _, hasFirstRun := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T, h *headquarters) {
			token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 2})
			request := newJoinRequest(t, token, "10.0.1.1")
			first, err := h.join(0, request)
			require.NoError(t, err)
			second := h.enroll(token, "10.0.1.2")
			repeated, err := h.join(1, request)
			require.NoError(t, err)
			require.True(t, repeated.Admission.Initializes, "the first answer may have been lost")
			wait := func(enrolled *enrollmentpb.Response, generation uint32) *enrollmentpb.Admission {
				return h.fetchAdmission(enrolled, &enrollmentpb.SiteRequest{IsWaiting: true, Generation: generation}, nil)
			}
			require.Zero(t, wait(second, 0).Generation)

			third := h.enroll(h.invite(api.InviteRequest{Realm: "site-1", Replace: []string{"site-1-node-1"}}), "10.0.1.3")
			require.Equal(t, []string{"10.0.1.2:7401"}, wait(third, 0).Peers)
			require.False(t, wait(third, 1).Initializes)
			require.False(t, wait(second, 0).Initializes)
			if hasFirstRun {
				h.fetchAdmission(first, &enrollmentpb.SiteRequest{}, &enrollmentpb.Report{HasJoined: true})
			}
			require.Equal(t, !hasFirstRun, wait(second, 1).Initializes)
			last := wait(third, 1)
			require.False(t, last.Initializes)
			require.Equal(t, hasFirstRun, len(last.Peers) == 2)
		})
	}
}

func TestNodeMovesOnlyWithAnInvitationThatReplacesIt(t *testing.T) {
	h := newHeadquarters(t)
	token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 3})
	peer, request := h.enroll(token, "10.0.1.1"), newJoinRequest(t, token, "10.0.1.2")
	_, err := h.join(0, request)
	require.NoError(t, err)
	request.Hosts = []string{"10.0.2.2"}
	requireError(t, api.CodePermissionDenied, "--replace site-1-node-2")(h.join(0, request))
	request.Secret = h.invite(api.InviteRequest{Realm: "site-1", Replace: []string{"site-1-node-2"}}).Secret
	moved, err := h.join(0, request)
	require.NoError(t, err)
	require.Equal(t, "site-1-node-2", moved.Admission.Name)
	require.Equal(t, "10.0.1.1:7401", moved.Site.GetNodeAddresses()["site-1-node-1"])
	response, err := h.renew(0, peer.Chain, &enrollmentpb.RenewRequest{Site: &enrollmentpb.SiteRequest{}})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"site-1-node-2": "10.0.2.2:7401"}, response.Site.NodeAddresses)
}

func TestAbandonedRestoreReplacesNoRunningNode(t *testing.T) {
	for _, laterHost := range []string{"10.0.1.8", "10.0.1.9"} {
		runInVirtualTime(t, func(t *testing.T, h *headquarters) {
			running := h.enroll(h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1}), "10.0.1.1")
			h.fetchAdmission(running, &enrollmentpb.SiteRequest{}, &enrollmentpb.Report{HasJoined: true})
			h.mirrored["site-1"] = true
			h.enroll(h.invite(api.InviteRequest{Realm: "site-1", Nodes: 3, Restore: true}), "10.0.1.9")
			later := h.enroll(h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1}), laterHost)
			require.Contains(t, later.Admission.Peers, "10.0.1.1:7401")
			require.NotContains(t, later.Admission.Replaces, "site-1-node-1")
			h.fetchAdmission(later, &enrollmentpb.SiteRequest{}, &enrollmentpb.Report{HasJoined: true})
			_, err := h.verifyLeaf(running.Chain)
			require.NoError(t, err)
		})
	}
}

func TestFirstNodeOfARestoreKeepsItsPartAfterALostAnswerOrDisk(t *testing.T) {
	h := newHeadquarters(t)
	h.enroll(h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1}), "10.0.1.1")
	h.mirrored["site-1"] = true
	token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 3, Restore: true})
	request := newJoinRequest(t, token, "10.0.1.2")
	_, err := h.join(0, request)
	require.NoError(t, err)
	h.enroll(token, "10.0.1.3")
	repeated, err := h.join(1, request)
	require.NoError(t, err)
	require.Empty(t, repeated.Admission.Peers)
	wiped := h.enroll(token, "10.0.1.2").Admission
	require.Empty(t, wiped.Peers)
	require.ElementsMatch(t, []string{"site-1-node-1", "site-1-node-2"}, wiped.Replaces)
}

func TestCancellationDoesNotMakeARunningSiteAwaitNodes(t *testing.T) {
	h := newHeadquarters(t)
	// As in a record of format version 3, no node has started this realm by its invitation.
	token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 2, Peers: []string{"10.0.1.9:7401"}})
	first := h.enroll(token, "10.0.1.1")
	h.enroll(token, "10.0.1.2")
	_, err := h.nodes[0].CancelInvitations(t.Context(), api.CancelInvitationsRequest{Realm: "site-1"})
	require.NoError(t, err)
	require.Nil(t, h.enroll(h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1}), "10.0.1.3").Admission.InitialNodeCount)
	require.EqualValues(t, 2, h.fetchAdmission(first, &enrollmentpb.SiteRequest{}, nil).GetInitialNodeCount(), "a node only lowers its count")
}

func TestNewOrRestoredSiteAwaitsTheNodesOfAllItsOpenInvitations(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, h *headquarters) {
		inviteNodes := func(count int32, isRestore bool) *enrollmentpb.Token {
			time.Sleep(time.Second)
			return h.invite(api.InviteRequest{Realm: "site-1", Nodes: count, Restore: isRestore})
		}
		inviteNodes(8, false)
		time.Sleep(day - time.Minute)
		tokens := []*enrollmentpb.Token{inviteNodes(1, false), inviteNodes(2, false), inviteNodes(2, false)}
		time.Sleep(time.Minute)
		require.EqualValues(t, 5, h.enroll(tokens[1], "10.0.1.1").Admission.GetInitialNodeCount())
		h.enroll(tokens[0], "10.0.1.2")
		h.enroll(tokens[2], "10.0.1.3")

		// Neither the rest of those invitations nor a repeated one for the restore adds a node.
		inviteNodes(1, true)
		inviteNodes(2, false)
		require.EqualValues(t, 3, h.enroll(inviteNodes(1, true), "10.0.2.1").Admission.GetInitialNodeCount())

		h.invite(api.InviteRequest{Realm: "site-2", Nodes: 3})
		require.NoError(t, h.revoke("site-2"))
		require.EqualValues(t, 1, h.enroll(h.invite(api.InviteRequest{Realm: "site-2", Nodes: 1}), "10.0.3.1").Admission.GetInitialNodeCount())
	})
}

func TestExpiryOfARepeatedInvitationLowersTheCountButNotToOneNode(t *testing.T) {
	for nodeCount, expected := range map[int32]uint32{3: 3, 1: 2} {
		runInVirtualTime(t, func(t *testing.T, h *headquarters) {
			request := api.InviteRequest{Realm: "site-1", Nodes: nodeCount}
			h.invite(request)
			first := h.enroll(h.invite(request), "10.0.1.1")
			// A restore ends the invitations, but nobody has decided against their nodes.
			h.loseEvents(func() {})
			require.EqualValues(t, 2*nodeCount, h.fetchAdmission(first, &enrollmentpb.SiteRequest{}, nil).GetInitialNodeCount())
			time.Sleep(day)
			require.Equal(t, expected, h.fetchAdmission(first, &enrollmentpb.SiteRequest{}, nil).GetInitialNodeCount())
		})
	}
}
