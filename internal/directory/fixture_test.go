package directory

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus"
	pb "github.com/kolvana/realmlog/internal/directory/directorypb"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/transport"
)

// testFleet has real certificates, and simulates disks, connections and the log of headquarters. It runs in virtual time.
type testFleet struct {
	*testing.T
	certificateDirectory string
	issuer               *certs.Issuer
	nodes                []*testNode
	sentBytes            atomic.Int64

	mutex  sync.Mutex
	events []api.Event
}

type testNode struct {
	*Directory
	identity  transport.Identity
	files     certs.Files
	authority *auth.Authority
	disk      *vfs.Memory
	ctx       context.Context
	stop      func()
}

func runFleetTest(t *testing.T, test func(*testFleet)) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		issuer, err := certs.CreateIssuer(directory)
		require.NoError(t, err)
		test(&testFleet{T: t, certificateDirectory: directory, issuer: issuer})
	})
}

func (f *testFleet) issueCertificate(realm, name string) certs.Files {
	files, err := f.issuer.Issue(certs.Subject{Realm: realm, Kind: certs.KindNode, Name: name}, nil, certs.DefaultValidity)
	require.NoError(f, err)
	return files
}

func (f *testFleet) addNode(realm, name string) *testNode {
	node := &testNode{identity: transport.Identity{Realm: realm, Node: name}, files: f.issueCertificate(realm, name), disk: vfs.NewMemory()}
	f.nodes = append(f.nodes, node)
	f.startNode(node)
	return node
}

// startNode makes hq-1 the leader of headquarters.
func (f *testFleet) startNode(node *testNode) {
	var err error
	node.authority, err = auth.Open(auth.Config{Local: node.identity, TLS: &auth.TLSFiles{
		CA: filepath.Join(f.certificateDirectory, certs.CAFileName), Certificate: node.files.Certificate, Key: node.files.Key,
	}})
	require.NoError(f, err)
	directory := Open(Config{
		Realm: node.identity.Realm, Node: node.identity.Node, Authority: "hq", Standby: "standby", Credentials: node.authority, FS: node.disk, Path: "/" + FileName,
	})
	status := consensus.Status{Bootstrapped: true, Confirmed: true, FormatVersion: format.V3, Members: []api.Member{{Name: "hq-1"}, {Name: "hq-2"}, {Name: "hq-3"}}}
	if node.identity.Node == "hq-1" {
		status.State = api.StateLeader
	}
	directory.SetRealm(Realm{
		ReadStream: f.readStream, Commit: f.commitAppends, Now: time.Now, IsMirrored: func(string) bool { return true },
		Status: func() consensus.Status { return status }, StatusChanged: func() <-chan struct{} { return nil },
	})
	node.Directory = directory
	node.ctx, node.stop = context.WithCancel(f.Context())
	go directory.Run(node.ctx) //nolint:errcheck // It returns only nil.
}

func (f *testFleet) readStream(_ context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	const pageSize = 7
	events := f.events[min(int(*request.From), len(f.events)):]
	return api.StreamPage{Events: slices.Clone(events[:min(pageSize, len(events))]), LastVersion: api.Version(len(f.events) - 1)}, nil
}

func (f *testFleet) commitAppends(_ context.Context, appends ...api.StreamAppend) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if appends[0].ExpectedVersion != api.Version(len(f.events)-1) {
		return api.Errorf(api.CodeWrongExpectedVersion, "the stream has %d events", len(f.events))
	}
	for _, added := range appends[0].Events {
		f.events = append(f.events, api.Event{NewEvent: added, Version: api.Version(len(f.events))})
	}
	return nil
}

func (f *testFleet) listEvents() []api.Event {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.events)
}

func (f *testFleet) truncateLog(eventCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.events = f.events[:eventCount]
}

// testStream is one end of a connection that has no buffer.
type testStream struct {
	ctx            context.Context
	cancel         func()
	input, output  chan []byte
	delay          time.Duration
	totalSentBytes *atomic.Int64
}

func (s testStream) WriteMessage(message []byte) error {
	select {
	case <-time.After(s.delay):
	case <-s.ctx.Done():
	}
	select {
	case s.output <- message:
		s.totalSentBytes.Add(int64(len(message)))
		return nil
	case <-s.ctx.Done():
		return io.ErrClosedPipe
	}
}

func (s testStream) ReadMessage(int) ([]byte, error) {
	select {
	case message := <-s.input:
		return message, nil
	case <-s.ctx.Done():
		return nil, io.EOF
	}
}

func (s testStream) Close() error {
	s.cancel()
	return nil
}

// connectNodes returns a function that cuts the connection, and a channel that is closed when dialer is synchronized.
func (f *testFleet) connectNodes(dialer, acceptor *testNode, delay time.Duration) (cut func(), synchronized <-chan struct{}) {
	ctx, cut := context.WithCancel(f.Context())
	upload, download, done := make(chan []byte), make(chan []byte), make(chan struct{})
	go dialer.Exchange(dialer.ctx, acceptor.identity, testStream{ctx, cut, download, upload, delay, &f.sentBytes}, func() { close(done) }) //nolint:errcheck // The cut ends it.
	go acceptor.Exchange(acceptor.ctx, dialer.identity, testStream{ctx, cut, upload, download, delay, &f.sentBytes}, func() {})            //nolint:errcheck // The cut ends it.
	return cut, done
}

func (f *testFleet) advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func (f *testFleet) revokeName(node *testNode, realm, name string) {
	f.advanceTime(time.Millisecond)
	_, err := node.RevokeCertificates(f.Context(), api.RevokeRequest{Realm: realm, Name: name})
	require.NoError(f, err)
}

// addUser is AddUser with a placeholder for the hash of a password, which bcrypt would take long to compute.
func (n *testNode) addUser(name, passwordBcrypt string, realms ...string) (*record, error) {
	user := &pb.User{Name: name, Realms: realms, PasswordCommitment: computeCommitment(passwordBcrypt)}
	return n.publishChanges(n.ctx, change{
		entry: &pb.Entry{Value: &pb.Entry_User{User: user}}, passwordBcrypt: passwordBcrypt,
		prepare: func(entry, previous *pb.Entry) error { return n.prepareUser(entry, previous, true) },
	})
}

func (f *testFleet) readChain(files certs.Files) []*x509.Certificate {
	pair, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	require.NoError(f, err)
	return []*x509.Certificate{pair.Leaf}
}

// checkNode returns the error with which node refuses the certificate of other.
func (f *testFleet) checkNode(node, other *testNode) error {
	return node.authority.CheckSigner(other.identity.Realm, f.readChain(other.files))
}

func (n *testNode) enforcesUser(key string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.isEnforcedUser[key]
}
