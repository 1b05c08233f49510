package enrollment_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
)

// simulatedInvitation is what its admin knows of a token, and the keys that have got a certificate with it.
type simulatedInvitation struct {
	*enrollmentpb.Token
	expires    time.Time
	isCanceled bool
	// limits and keys are by whether the machine is a node.
	limits map[bool]int
	keys   map[bool]map[string]bool
}

// simulation sends random requests to both nodes. A commit may fail, have an unknown
// outcome, or be overtaken by another request, which has then read the same record.
type simulation struct {
	*headquarters
	random      *rand.Rand
	invitations []*simulatedInvitation
	requests    []*enrollmentpb.JoinRequest
	// keysByName and initializers have what the answers have said, the latter by realm.
	keysByName, initializers map[string]string
	depth                    int
}

func (s *simulation) injectFault() (isApplied bool, err error) {
	switch choice := s.random.IntN(10); {
	case choice < 2:
		return choice == 0, api.Errorf(api.CodeOutcomeUnknown, "the leader has failed")
	case choice < 6 && s.depth < 3:
		s.depth++
		s.sendJoin()
		s.depth--
	}
	return true, nil
}

func (s *simulation) selectRealm() string { return fmt.Sprint("site-", s.random.IntN(3)) }

func (s *simulation) createInvitation() {
	request := api.InviteRequest{Realm: s.selectRealm(), Nodes: 1 + s.random.Int32N(3), Workers: s.random.Int32N(3)}
	s.log.injectFault = nil
	s.invitations = append(s.invitations, &simulatedInvitation{
		Token: s.invite(request), expires: time.Now().Add(day),
		limits: map[bool]int{true: int(request.Nodes), false: int(request.Workers)}, keys: map[bool]map[string]bool{true: {}, false: {}},
	})
	s.log.injectFault = s.injectFault
}

func (s *simulation) cancelInvitations() {
	realm := s.selectRealm()
	if _, err := s.nodes[1].CancelInvitations(s.t.Context(), api.CancelInvitationsRequest{Realm: realm}); err == nil {
		for _, invitation := range s.invitations {
			invitation.isCanceled = invitation.isCanceled || invitation.Realm == realm
		}
	}
}

// sendJoin sends the request of a new machine, or repeats an earlier one, with any of the latest tokens.
func (s *simulation) sendJoin() {
	invitation := s.invitations[len(s.invitations)-1-s.random.IntN(min(len(s.invitations), 3))]
	hosts := []string{fmt.Sprintf("10.1.%d.%d", len(s.requests)/256, len(s.requests)%256)}
	request := newJoinRequest(s.t, invitation.Token, hosts[:s.random.IntN(2)]...)
	if s.random.IntN(8) == 0 {
		request.Realm = s.selectRealm()
	}
	if s.requests = append(s.requests, request); s.random.IntN(3) == 0 {
		earlier := s.requests[len(s.requests)-1-s.random.IntN(min(len(s.requests), 4))]
		request.PublicKey, request.Hosts = earlier.PublicKey, earlier.Hosts
	}
	response, err := s.join(s.random.IntN(2), request)
	if err != nil {
		require.Contains(s.t, []api.Code{api.CodePermissionDenied, api.CodeUnavailable, api.CodeOutcomeUnknown}, api.CodeOf(err), err)
		return
	}
	leaf, err := s.verifyLeaf(response.Chain)
	require.NoError(s.t, err)
	require.Equal(s.t, invitation.Realm, leaf.Realm)
	require.True(s.t, !invitation.isCanceled && time.Now().Before(invitation.expires))
	key, isNode := string(request.PublicKey), len(request.Hosts) > 0
	invitation.keys[isNode][key] = true
	require.LessOrEqual(s.t, len(invitation.keys[isNode]), invitation.limits[isNode])
	s.recordOnce(s.keysByName, leaf.Name, key)
	if response.Admission.Initializes {
		s.recordOnce(s.initializers, leaf.Realm, key)
	}
}

func (s *simulation) recordOnce(values map[string]string, name, value string) {
	if earlier, found := values[name]; found {
		require.Equal(s.t, earlier, value, name)
	}
	values[name] = value
}

func TestInvitationsAdmitNoMoreThanTheyStateUnderFaults(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, h *headquarters) {
				s := &simulation{headquarters: h, random: rand.New(rand.NewPCG(seed, 0)), keysByName: map[string]string{}, initializers: map[string]string{}}
				s.createInvitation()
				for range 150 {
					switch choice := s.random.IntN(30); {
					case choice < 3:
						s.createInvitation()
					case choice == 3:
						s.cancelInvitations()
					case choice == 4:
						time.Sleep(day / 2)
					default:
						s.sendJoin()
					}
				}
				require.Greater(t, len(s.keysByName), 5)
			})
		})
	}
}
