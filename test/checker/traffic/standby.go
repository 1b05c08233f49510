package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/kolvana/realmlog/internal/fleet"
)

// connectStandby connects the nodes that will serve headquarters after a switch.
func (s *Session) connectStandby(ctx context.Context) error {
	hq := s.realmsByName[fleet.HQ]
	for _, address := range s.standbyHTTPAddresses {
		status, err := s.fetchReadyStatus(ctx, address)
		if err == nil {
			err = s.addNodeClients(&hq.standby, hq.Name, address, status)
		}
		if err != nil {
			return fmt.Errorf("node at %s: %w", address, err)
		}
	}
	return nil
}

// SwitchDataCentres calls promote, and then directs the clients of single nodes of headquarters to the other data centre.
// Meanwhile their writers continue, and their readers wait: unlike the Go client, those cannot tell that a node serves another realm.
func (s *Session) SwitchDataCentres(promote func() error) error {
	hq := s.realmsByName[fleet.HQ]
	hq.switchGate.Lock()
	defer hq.switchGate.Unlock()
	if err := promote(); err != nil {
		return err
	}
	defer s.PauseChains()()
	hq.dataCentre, hq.standby = hq.standby, hq.dataCentre
	return nil
}

// acquireNode returns the HTTP API and the gRPC address of a random node, which serves the realm until release is called.
func (r *realm) acquireNode(random *rand.Rand) (_ httpStore, grpcAddress string, release func()) {
	r.switchGate.RLock()
	index := random.IntN(len(r.grpcAddresses))
	return r.nodeHTTPAPIs[index], r.grpcAddresses[index], r.switchGate.RUnlock
}
