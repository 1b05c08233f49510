package traffic

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
)

// maxShortAttempts bounds the appends that follow each other because of failures.
const maxShortAttempts = 4

// maxConcurrentConnects keeps the setup from taking one scheduling delay per client and round trip.
const maxConcurrentConnects = 16

func (s *Session) connectSeparateClients(local *realm, config client.Config) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	var connections errgroup.Group
	connections.SetLimit(maxConcurrentConnects)
	for range s.workload.SeparateClients {
		opened, err := s.credentials.NewClient(config)
		if err != nil {
			return err
		}
		local.separateClients = append(local.separateClients, opened)
		connections.Go(func() error {
			// Connect makes a single attempt, which a loaded host can delay beyond its timeout.
			return fleet.Poll(ctx, func() error { return opened.Connect(ctx) })
		})
	}
	return connections.Wait()
}

// sendWithShortTimeouts appends again at once after each failure. The group then often repeats a failed append.
func (s *Session) sendWithShortTimeouts(ctx context.Context, random *rand.Rand, local *realm) {
	target := endpoint{store: grpcStore{ChooseItem(random, local.separateClients...)}, name: "separate", hasRetries: true}
	timeout := ChooseItem(random, 100*time.Millisecond, 500*time.Millisecond)
	for range maxShortAttempts {
		attempt, cancel := context.WithTimeout(ctx, timeout)
		needsRetry := s.sendAppend(attempt, random, local, local, target)
		cancel()
		if !needsRetry || ctx.Err() != nil {
			break
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	s.readStream(ctx, random, local, target)
}
