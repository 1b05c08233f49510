package enrollment_test

import (
	"context"
	"crypto"
	"crypto/x509"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/enrollment"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
	"github.com/kolvana/realmlog/internal/transport"
)

const day = 24 * time.Hour

// memoryLog implements enrollment.Log.
type memoryLog struct {
	mutex       sync.Mutex
	lastEvents  map[string]api.Event
	commitCount int
	// injectFault, if set, runs before a commit. It returns whether that is applied, and an error that replaces its outcome.
	injectFault func() (isApplied bool, err error)
}

func (l *memoryLog) ReadStream(_ context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last, found := l.lastEvents[request.Stream]; found {
		return api.StreamPage{Events: []api.Event{last}}, nil
	}
	return api.StreamPage{}, api.Errorf(api.CodeNotFound, "stream %q", request.Stream)
}

// ReadLatest returns pages of two events.
func (l *memoryLog) ReadLatest(_ context.Context, request api.ReadLatestRequest) (page api.LatestPage, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, stream := range slices.Sorted(maps.Keys(l.lastEvents)) {
		if strings.HasPrefix(stream, request.StreamPrefix) && stream > request.After {
			page.Events = append(page.Events, l.lastEvents[stream])
		}
	}
	return api.LatestPage{Events: page.Events[:min(len(page.Events), 2)], End: len(page.Events) <= 2}, nil
}

func (l *memoryLog) Commit(_ context.Context, appends ...api.StreamAppend) (outcome error) {
	if l.injectFault != nil {
		var isApplied bool
		if isApplied, outcome = l.injectFault(); !isApplied {
			return outcome
		}
	}
	if err := api.ValidateAppend(appends); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	updated := maps.Clone(l.lastEvents)
	for _, part := range appends {
		version := api.NoStream
		if last, found := updated[part.Stream]; found {
			version = last.Version
		}
		if part.ExpectedVersion != api.AnyVersion && part.ExpectedVersion != version {
			return api.Errorf(api.CodeWrongExpectedVersion, "stream %q", part.Stream)
		}
		for _, added := range part.Events {
			updated[part.Stream] = api.Event{Stream: part.Stream, Version: version + 1, Position: api.Position(l.commitCount + 1), NewEvent: added}
		}
	}
	l.lastEvents = updated
	l.commitCount++
	return outcome
}

// headquarters has two nodes that share a log and the files of hq-1.
type headquarters struct {
	t         *testing.T
	directory string
	issuer    *certs.Issuer
	authority *auth.Authority
	log       *memoryLog
	settings  *enrollmentpb.Settings
	nodes     []*enrollment.Service
	// settingsMutex guards settings once a node serves a port.
	settingsMutex sync.Mutex
	// config is that of the last node.
	config enrollment.Config
	// mirrored has the realms of which it has events.
	mirrored map[string]bool
	// histories are those of log.
	histories    []api.HistoryID
	lossPosition api.Position
	lossTime     time.Time
}

func newHeadquarters(t *testing.T) *headquarters {
	h := &headquarters{t: t, directory: t.TempDir(), log: &memoryLog{lastEvents: map[string]api.Event{}}, mirrored: map[string]bool{}, histories: []api.HistoryID{2}}
	var err error
	h.issuer, err = certs.CreateIssuer(h.directory)
	require.NoError(t, err)
	h.authority = h.openAuthority("hq", "hq-1")
	settings := enrollment.Settings{Addresses: []string{"192.0.2.1:7403"}}
	h.settings, err = settings.DescribeForMachines("hq", []string{"dc2.example:7403"})
	require.NoError(t, err)
	for _, name := range []string{"hq-1", "hq-2"} {
		h.config = enrollment.Config{
			Realm: "hq", Node: name, ExcludedRealms: []string{"hq", "standby"}, Settings: settings, MachineSettings: h.settings, Directory: filepath.Join(h.directory, name),
			Log: h.log, Authority: h.authority, Now: time.Now, LoadRevocations: func(context.Context) error { return nil },
			ListMembers: func() []api.Member {
				return []api.Member{{Name: "hq-1"}, {Name: "hq-2", GRPCAddress: "10.0.0.12:7401"}}
			},
			ListHistories:    func() ([]api.HistoryID, error) { return h.histories, nil },
			FindLossPosition: func() (api.Position, error) { return h.lossPosition, nil },
			ReadCommitTime:   func(api.Position) (time.Time, error) { return h.lossTime, nil },
			IsMirrored:       func(realm string) bool { return h.mirrored[realm] },
			Revoke:           func(_ context.Context, realm, name string) error { return h.revoke(realm + "/" + name) },
		}
		h.nodes = append(h.nodes, enrollment.New(h.config))
	}
	h.delegate(h.nodes...)
	return h
}

func (h *headquarters) issueNodeFiles(realm, name string) certs.Files {
	files, err := h.issuer.Issue(certs.Subject{Realm: realm, Kind: certs.KindNode, Name: name}, []string{"events.example"}, certs.DefaultValidity)
	require.NoError(h.t, err)
	return files
}

func (h *headquarters) openAuthority(realm, name string) *auth.Authority {
	files := h.issueNodeFiles(realm, name)
	authority, err := auth.Open(auth.Config{
		Local: transport.Identity{Realm: realm, Node: name},
		TLS:   &auth.TLSFiles{CA: filepath.Join(h.directory, certs.CAFileName), Certificate: files.Certificate, Key: files.Key},
	})
	require.NoError(h.t, err)
	return authority
}

func (h *headquarters) revoke(name string) error {
	if err := h.issuer.Revoke(nil, name); err != nil {
		return err
	}
	return h.authority.Reload()
}

func (h *headquarters) delegate(nodes ...*enrollment.Service) {
	delegation := certs.Delegation{Realm: "hq", ExcludedRealms: []string{"standby"}, Time: time.Now()}
	for _, node := range nodes {
		_, err := node.InstallIssuer(h.t.Context(), h.signIssuer(node, h.issuer, delegation))
		require.NoError(h.t, err)
	}
}

func (h *headquarters) signIssuer(node *enrollment.Service, issuer *certs.Issuer, delegation certs.Delegation) api.InstallIssuerRequest {
	key, err := node.CreateIssuerKey(h.t.Context(), api.IssuerKeyRequest{})
	require.NoError(h.t, err)
	publicKey, err := x509.ParsePKIXPublicKey(key.PublicKey)
	require.NoError(h.t, err)
	chain, err := issuer.Delegate(delegation, key.Node, publicKey)
	require.NoError(h.t, err)
	return api.InstallIssuerRequest{Chain: string(certs.EncodeCertificates(chain...))}
}

// invite returns a token that is valid for a day.
func (h *headquarters) invite(request api.InviteRequest) *enrollmentpb.Token {
	request.Validity = api.Duration(day)
	invitation, err := h.nodes[0].InviteSite(h.t.Context(), request)
	require.NoError(h.t, err)
	token, err := enrollment.ParseToken(invitation.Token)
	require.NoError(h.t, err)
	return token
}

func generateKey(t *testing.T) (crypto.Signer, []byte) {
	key, err := certs.GenerateKey()
	require.NoError(t, err)
	public, err := x509.MarshalPKIXPublicKey(key.Public())
	require.NoError(t, err)
	return key, public
}

// newJoinRequest is that of a worker if hosts is empty.
func newJoinRequest(t *testing.T, token *enrollmentpb.Token, hosts ...string) *enrollmentpb.JoinRequest {
	_, key := generateKey(t)
	_, jobKey := generateKey(t)
	return &enrollmentpb.JoinRequest{Realm: token.Realm, Secret: token.Secret, PublicKey: key, JobPublicKey: jobKey, Hosts: hosts, GrpcPort: 7401}
}

func (h *headquarters) join(nodeIndex int, request *enrollmentpb.JoinRequest) (*enrollmentpb.Response, error) {
	return enrollment.AnswerRequest(h.nodes[nodeIndex], h.t.Context(), nil, &enrollmentpb.Request{Kind: &enrollmentpb.Request_Join{Join: request}})
}

func (h *headquarters) enroll(token *enrollmentpb.Token, hosts ...string) *enrollmentpb.Response {
	response, err := h.join(0, newJoinRequest(h.t, token, hosts...))
	require.NoError(h.t, err)
	return response
}

func (h *headquarters) renew(nodeIndex int, chain []byte, request *enrollmentpb.RenewRequest) (*enrollmentpb.Response, error) {
	presented, _ := certs.ParseCertificates(chain)
	return enrollment.AnswerRequest(h.nodes[nodeIndex], h.t.Context(), presented, &enrollmentpb.Request{Kind: &enrollmentpb.Request_Renew{Renew: request}})
}

// verifyLeaf returns the content of a chain that headquarters accepts.
func (h *headquarters) verifyLeaf(encoded []byte) (certs.Leaf, error) {
	chain, err := certs.ParseCertificates(encoded)
	require.NoError(h.t, err)
	if _, err := h.authority.VerifyChain(chain); err != nil {
		return certs.Leaf{}, err
	}
	return certs.ParseLeaf(chain[0])
}

func (h *headquarters) listMachineNames() (names []string) {
	for request := (api.MachineListRequest{}); ; {
		page, err := h.nodes[0].ListMachines(h.t.Context(), request)
		require.NoError(h.t, err)
		for _, listed := range page.Machines {
			names = append(names, listed.Name)
		}
		if request.After = page.Next; page.Next == "" {
			return names
		}
	}
}

func requireError(t *testing.T, code api.Code, message string) func(any, error) {
	return func(_ any, err error) {
		t.Helper()
		require.ErrorContains(t, err, message)
		require.Equal(t, code, api.CodeOf(err), err)
	}
}
