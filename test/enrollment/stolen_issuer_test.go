package enrollment_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/transport"
	"github.com/kolvana/realmlog/test/harness"
)

// forgeNode returns an endpoint whose certificate the intermediate of the node issuerName has signed without an invitation.
func (f fixture) forgeNode(issuerName string, identity transport.Identity) *transport.Endpoint {
	issuer, err := certs.ReadIntermediate(filepath.Join(f.Node(issuerName).DataDirectory, "issuer", "issuer.pem"))
	require.NoError(f.t, err)
	key, err := certs.GenerateKey()
	require.NoError(f.t, err)
	leaf := certs.Leaf{Subject: certs.Subject{Realm: identity.Realm, Kind: certs.KindNode, Name: identity.Node}, IssueTime: time.Now()}
	chain, err := issuer.Sign(leaf, key.Public(), time.Now().Add(time.Hour))
	require.NoError(f.t, err)
	files := &auth.TLSFiles{CA: f.Certificates().AdminLogin().CA, Certificate: filepath.Join(f.t.TempDir(), "node.crt"), Key: filepath.Join(f.t.TempDir(), "node.key")}
	require.NoError(f.t, errors.Join(certs.WritePublicFile(files.Certificate, certs.EncodeCertificates(chain...)), certs.WriteKeys(files.Key, key)))
	authority, err := auth.Open(auth.Config{Local: identity, TLS: files})
	require.NoError(f.t, err)
	return &transport.Endpoint{Local: identity, Security: authority.NodeSecurity()}
}

func TestHeadquartersLinksOnlyWithTheRecordedMachinesOfARevokedNode(t *testing.T) {
	f := startHeadquarters(t, harness.Shape{HQNodes: 1})
	member := f.startNewNode(f.invite("--nodes", "1"))
	name := f.waitForMachines(1)[0].Name
	running := f.startLoad(f.connect(member))
	f.waitForReplay(running)
	forged := f.forgeNode("hq-1", transport.Identity{Realm: site, Node: name})
	dial := func(ctx context.Context) error {
		conn, err := forged.Dial(ctx, f.Node("hq-1").LinkAddress, transport.Identity{Realm: "hq"}, "link-control")
		if err != nil {
			return err
		}
		return conn.Close()
	}
	harness.WaitUntil(t, dial)

	// Without another delegation, the site keeps the certificate of that intermediate.
	f.Kill("hq-1")
	f.runCert("revoke", "hq/hq-1", "--yes")
	f.runCert("node", "hq-1", "--realm", "hq", "--host", "127.0.0.1")
	f.Restart("hq-1")
	f.waitForReplay(running)
	require.Error(t, dial(t.Context()))
}

func TestSiteShipsAndRenewsAfterAnotherInitOfARevokedHeadquarters(t *testing.T) {
	f := startHeadquarters(t, harness.Shape{HQNodes: 1})
	member := f.startNewNode(f.invite("--nodes", "1"))
	before := f.waitForMachines(1)[0]
	f.Wipe("hq-1")
	f.runCert("revoke", "hq/hq-1", "--yes")
	f.runCert("node", "hq-1", "--realm", "hq", "--host", "127.0.0.1")
	f.Restart("hq-1")
	harness.WaitUntil(t, func(ctx context.Context) error {
		// That code means that an earlier attempt has succeeded.
		if err := f.headquarters.Init(ctx); api.CodeOf(err) != api.CodeFailedPrecondition {
			return err
		}
		return nil
	})
	f.delegate("hq")
	f.waitForReplay(f.startLoad(f.connect(member)))
	f.waitForMachines(1, func(listed api.Machine) bool { return listed.Serial != before.Serial })
}
