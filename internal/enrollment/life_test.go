package enrollment_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/enrollment"
	"github.com/kolvana/realmlog/internal/join"
)

// fleetLife applies the operator's actions in random order. Each worker asks for changes only now and then, and is otherwise cut off.
type fleetLife struct {
	*headquarters
	random *rand.Rand
	// serving is the node behind every link port.
	serving atomic.Pointer[enrollment.Service]
	// address is the right link address. The port of an earlier one is closed once isClosed is set.
	address          string
	isClosed         *atomic.Bool
	workers, revoked []*join.Machine
}

func (l *fleetLife) openLinkPort() {
	isClosed := new(atomic.Bool)
	l.isClosed, l.address = isClosed, serveLinkPort(l.t, l.authority, func(ctx context.Context, conn *tls.Conn) {
		l.settingsMutex.Lock()
		defer l.settingsMutex.Unlock()
		if !isClosed.Load() {
			l.serving.Load().ServeConn(ctx, conn)
		}
	})
	l.advertiseAddress(l.address)
}

func (l *fleetLife) renewSome() {
	for _, worker := range l.workers {
		if l.random.IntN(2) == 0 {
			_, _ = worker.Renew(l.t.Context()) // Headquarters may be in the middle of a change.
		}
	}
}

func (l *fleetLife) renewAll() {
	for _, worker := range l.workers {
		renewUntilSettled(l.t, worker)
	}
}

func (l *fleetLife) addWorker(request api.InviteRequest) {
	request.Realm, request.Peers = "site-1", []string{"10.0.1.1:7401"}
	worker, err := enrollWorker(l.t, l.invite(request))
	require.NoError(l.t, err)
	renewUntilSettled(l.t, worker)
	l.workers = append(l.workers, worker)
}

func (l *fleetLife) removeWorker() (name string) {
	index := l.random.IntN(len(l.workers))
	removed := l.workers[index]
	renewUntilSettled(l.t, removed)
	l.workers, l.revoked = slices.Delete(l.workers, index, index+1), append(l.revoked, removed)
	return removed.State().Name
}

func (l *fleetLife) takeStep() {
	switch l.random.IntN(7) {
	case 0:
		l.addWorker(api.InviteRequest{Replace: []string{l.removeWorker()}})
	case 1:
		require.NoError(l.t, l.revoke("site-1/"+l.removeWorker()))
		l.addWorker(api.InviteRequest{Workers: 1})
	case 2: // A promotion to the data centre with either delegation.
		l.delegate(l.nodes[l.random.IntN(2)])
		l.serving.Store(l.nodes[l.random.IntN(2)])
	case 3: // A restore, which loses a machine and the intermediates.
		l.loseEvents(func() { l.addWorker(api.InviteRequest{Workers: 1}) })
		config := l.config
		config.Directory = l.t.TempDir()
		l.nodes[1] = enrollment.New(config)
		l.serving.Store(l.nodes[1])
		l.renewSome()
		l.delegate(l.nodes[1])
	case 4: // A mistake and its correction.
		l.advertiseAddress(serveLinkPort(l.t, l.authority, func(context.Context, *tls.Conn) {}))
		l.renewSome()
		l.renewSome()
		l.advertiseAddress(l.address)
	case 5:
		previous := l.isClosed
		l.openLinkPort()
		l.renewAll()
		previous.Store(true)
	case 6:
		if l.issuer.IsRotating() {
			l.renewAll()
			require.NoError(l.t, l.issuer.FinishRotation())
		} else {
			require.NoError(l.t, l.issuer.StartRotation())
			l.issueNodeFiles("hq", "hq-1")
		}
		require.NoError(l.t, l.authority.Reload())
		l.delegate(l.nodes...)
	}
}

func TestEveryMachineRenewsAndNoRevokedOneAfterARandomLife(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			l := &fleetLife{headquarters: newHeadquarters(t), random: rand.New(rand.NewPCG(seed, 0))}
			l.serving.Store(l.nodes[0])
			l.openLinkPort()
			for range 3 {
				l.addWorker(api.InviteRequest{Workers: 1})
			}
			for range 15 {
				l.takeStep()
				l.renewSome()
			}
			l.delegate(l.nodes...)
			l.renewAll()
			names := l.listMachineNames()
			for index, worker := range slices.Concat(l.workers, l.revoked) {
				chain, err := certs.ReadRoots(worker.LocateFile(join.CertificateFileName))
				require.NoError(t, err)
				_, verifyErr := l.authority.VerifyChain(chain)
				if index < len(l.workers) {
					require.NoError(t, verifyErr)
					require.Contains(t, names, worker.State().Name)
				} else {
					require.Error(t, verifyErr)
					_, err = worker.Renew(t.Context())
					require.Error(t, err)
				}
			}
		})
	}
}
