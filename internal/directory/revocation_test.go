package directory

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/auth/published"
	pb "github.com/kolvana/realmlog/internal/directory/directorypb"
)

// enrollNode returns the chain of a node of site-1, from a new intermediate of the node issuerNode.
func (f *testFleet) enrollNode(issuerNode, name string) []*x509.Certificate {
	f.advanceTime(time.Second)
	key, err := certs.GenerateKey()
	require.NoError(f, err)
	chain, err := f.issuer.Delegate(certs.Delegation{Realm: "hq", Time: time.Now()}, issuerNode, key.Public())
	require.NoError(f, err)
	leaf := certs.Leaf{Subject: certs.Subject{Realm: "site-1", Kind: certs.KindNode, Name: name}, IssueTime: time.Now()}
	chain, err = (&certs.Intermediate{Chain: chain, Key: key}).Sign(leaf, key.Public(), time.Now().Add(time.Hour))
	require.NoError(f, err)
	return chain
}

func TestClientRefusesANodeThatOnlyHeadquartersHasRevoked(t *testing.T) {
	stateDirectory := t.TempDir()
	t.Setenv("STATE_DIRECTORY", stateDirectory)
	runFleetTest(t, func(f *testFleet) {
		hq, peer, stolen := f.addNode("hq", "hq-1"), f.addNode("site-1", "a"), f.addNode("site-1", "b")
		enrolled := f.enrollNode("hq-2", "c")
		config, err := client.LoadTLS(client.TLSFiles{CA: filepath.Join(f.certificateDirectory, certs.CAFileName)})
		require.NoError(f, err)
		verify := func(chain []*x509.Certificate) error {
			return config.VerifyConnection(tls.ConnectionState{PeerCertificates: chain})
		}
		learn := func(batch published.Batch) {
			require.NoError(f, published.Save(batch, f.readChain(peer.files), f.issuer.Roots()[0]))
		}

		entry, err := proto.Marshal(&pb.Entry{Version: time.Now().UnixNano(), Value: &pb.Entry_Revocation{Revocation: &pb.Revocation{Realm: "site-1"}}})
		require.NoError(f, err)
		forged, _ := stolen.signRecord(record{encoded: entry}, time.Now())
		encoded, err := proto.Marshal(encodeBatch("site-1", []*record{forged}))
		require.NoError(f, err)
		learn(published.NewBatch(encoded))
		require.NoError(f, verify(f.readChain(stolen.files)))

		f.connectNodes(peer, hq, 0)
		f.revokeName(hq, "site-1", "b")
		f.revokeName(hq, "hq", "issuer-hq-2")
		f.advanceTime(time.Second)
		learn(peer.authority.GetClientRevocations())
		require.ErrorIs(f, verify(f.readChain(stolen.files)), certs.ErrRevoked)
		require.ErrorIs(f, verify(enrolled), certs.ErrRevoked)
		require.NoError(f, verify(f.readChain(peer.files)))
		require.NoError(f, verify(f.readChain(f.issueCertificate("site-1", "b"))))
		saved, err := os.ReadDir(filepath.Join(stateDirectory, "published", certs.ComputeFingerprint(f.issuer.Roots()[0])))
		require.NoError(f, err)
		require.Len(f, saved, 3, "the issuer is revoked under both names of headquarters")

		// The CA's list undoes what a stolen node of headquarters has signed, unless a valid node enforces that.
		require.NoError(f, f.issuer.Revoke(nil, "hq/hq-1"))
		require.ErrorIs(f, verify(enrolled), certs.ErrRevoked)
		require.NoError(f, f.issuer.Revoke(nil, "site-1/a"))
		require.NoError(f, verify(enrolled))
	})
}

func TestIssuerRevocationSparesTheIntermediatesOfAReplacementWithTheSameName(t *testing.T) {
	runFleetTest(t, func(f *testFleet) {
		hq := f.addNode("hq", "hq-1")
		before := f.enrollNode("hq-2", "a")
		f.revokeName(hq, "hq", "hq-2")
		after := f.enrollNode("hq-2", "b")
		for range 2 {
			f.revokeName(hq, "hq", "issuer-hq-2")
			require.ErrorContains(f, hq.authority.CheckSigner("site-1", before), "is revoked")
			require.NoError(f, hq.authority.CheckSigner("site-1", after))
		}
		f.revokeName(hq, "hq", "hq-2")
		f.revokeName(hq, "hq", "issuer-hq-2")
		require.ErrorContains(f, hq.authority.CheckSigner("site-1", after), "is revoked")
	})
}

func TestRevocationBySerialCoversEveryCertificateOfAnEnrolledMachine(t *testing.T) {
	runFleetTest(t, func(f *testFleet) {
		hq := f.addNode("hq", "hq-1")
		first, renewed := f.enrollNode("hq-1", "a"), f.enrollNode("hq-1", "a")
		hq.stop()
		f.advanceTime(0)
		// The clock that gave the certificates their issue time was ahead.
		lastIssueTime := time.Now()
		hq.log.Now = func() time.Time { return time.Now().Add(-time.Hour) }
		hq.log.FindEnrolledTarget = func(context.Context, auth.RevocationTarget) (string, time.Time, error) {
			return "a", lastIssueTime, nil
		}
		_, err := hq.RevokeCertificates(f.Context(), api.RevokeRequest{Realm: "site-1", Serial: first[0].SerialNumber.Text(16)})
		require.NoError(f, err)
		require.ErrorContains(f, hq.authority.CheckSigner("site-1", renewed), "is revoked")
	})
}

func TestSiteConfirmsAChangeOnlyOnceItHasSavedIt(t *testing.T) {
	runFleetTest(t, func(f *testFleet) {
		hq := f.addNode("hq", "hq-1")
		f.connectNodes(f.addNode("site-1", "a"), hq, 0)
		f.connectNodes(f.addNode("site-2", "a"), hq, time.Minute)
		f.advanceTime(time.Hour)
		f.revokeName(hq, "site-3", "a")
		for _, expected := range [][]string{{"site-1"}, {"site-1", "site-2"}} {
			f.advanceTime(time.Second)
			list, err := hq.ListRevocations(f.Context(), api.PageRequest{})
			require.NoError(f, err)
			require.Equal(f, expected, list.ConfirmedRealms)
			f.advanceTime(time.Hour)
		}
	})
}

func TestIssuerRevocationFollowsTheLatestRevocationOfItsNodeInTheListOfTheCA(t *testing.T) {
	for _, hasEarlierRevocation := range []bool{false, true} {
		runFleetTest(t, func(f *testFleet) {
			hq := f.addNode("hq", "hq-1")
			if hasEarlierRevocation {
				f.revokeName(hq, "hq", "hq-2")
			}
			stolen := f.enrollNode("hq-2", "a")
			require.NoError(f, f.issuer.Revoke(nil, "hq/hq-2"))
			require.NoError(f, hq.authority.Reload())
			replacement := f.enrollNode("hq-2", "b")
			f.revokeName(hq, "hq", "issuer-hq-2")
			require.ErrorContains(f, hq.authority.CheckSigner("site-1", stolen), "is revoked")
			require.NoError(f, hq.authority.CheckSigner("site-1", replacement))
		})
	}
}

func TestClientKeepsTheRevocationsOfARevokedSignerThatAnotherNodeHasSentBefore(t *testing.T) {
	for _, isRelayedBefore := range []bool{false, true} {
		t.Setenv("STATE_DIRECTORY", t.TempDir())
		runFleetTest(t, func(f *testFleet) {
			signer, stolen, relay := f.addNode("hq", "hq-1"), f.addNode("hq", "hq-3"), f.issueCertificate("hq", "hq-2")
			config, err := client.LoadTLS(client.TLSFiles{CA: filepath.Join(f.certificateDirectory, certs.CAFileName)})
			require.NoError(f, err)
			callNode := func(files certs.Files) error {
				if err := config.VerifyConnection(tls.ConnectionState{PeerCertificates: f.readChain(files)}); err != nil {
					return err
				}
				return published.Save(signer.authority.GetClientRevocations(), f.readChain(files), f.issuer.Roots()[0])
			}
			f.revokeName(signer, "hq", "hq-3")
			require.NoError(f, callNode(signer.files))
			require.NoError(f, callNode(f.issueCertificate("standby", "hq-1")))
			if isRelayedBefore {
				require.NoError(f, callNode(relay))
			}
			require.NoError(f, f.issuer.Revoke(nil, "hq/hq-1"))
			require.NoError(f, callNode(relay))
			require.Equal(f, isRelayedBefore, errors.Is(callNode(stolen.files), certs.ErrRevoked))
		})
	}
}

func TestStagedRevocationsEndWithTheRestoreAndAreNotSaved(t *testing.T) {
	runFleetTest(t, func(f *testFleet) {
		lost, stolen := f.addNode("hq", "hq-2"), f.addNode("site-1", "a")
		f.revokeName(lost, "site-1", "a")
		lost.stop()
		f.advanceTime(0)
		backup := &testFleet{events: f.listEvents()}
		f.truncateLog(0)

		empty := f.addNode("hq", "hq-1")
		release, err := empty.EnforceStagedRevocations(f.Context(), backup.readStream)
		require.NoError(f, err)
		f.advanceTime(time.Minute)
		require.ErrorContains(f, f.checkNode(empty, stolen), "is revoked")
		release()
		require.NoError(f, f.checkNode(empty, stolen))
		require.Empty(f, f.listEvents())
	})
}
