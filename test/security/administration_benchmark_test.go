package security_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/harness"
)

// BenchmarkRevocationDelay measures the time until every node of a site refuses a certificate, from the request at
// headquarters or from the end of a cut. The link has 2 Mbit/s and 600 ms, and a backlog in both directions.
func BenchmarkRevocationDelay(b *testing.B) {
	const site = "site-01"
	local := harness.Start(b, harness.Options{TLS: true, Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 3}})
	local.SetLink(site, linkproxy.Settings{UploadMbitPerSecond: 2, DownloadMbitPerSecond: 2, RTTMilliseconds: 600})
	for _, realm := range []string{"hq", site} {
		appendRandomMebibytes(b, local.NewClient(realm), realm+"/backlog", 100)
	}
	hq := local.NewClient("hq")
	for _, isCut := range []bool{false, true} {
		b.Run(fmt.Sprintf("cut=%v", isCut), func(b *testing.B) {
			var delays []float64
			for b.Loop() {
				name := rand.Text()
				files, err := local.Certificates().IssueCertificate(certs.Subject{Realm: site, Kind: certs.KindNode, Name: name})
				require.NoError(b, err)
				thief, err := login.Load(login.Settings{CA: local.Certificates().AdminLogin().CA, Identity: login.Identity{Certificate: files.Certificate}})
				require.NoError(b, err)
				waitForSiteLogin(b, local.Realm(site), thief, "")
				time.Sleep(8 * time.Second) // The transfers fill the queues of the link.
				start := time.Now()
				if isCut {
					local.Cut(site)
				}
				_, err = hq.RevokeCertificates(b.Context(), api.RevokeRequest{Realm: site, Name: name, AllowUnknownRealm: true})
				require.NoError(b, err)
				if isCut {
					time.Sleep(5 * time.Second)
					local.Heal(site)
					start = time.Now()
				}
				waitForSiteLogin(b, local.Realm(site), thief, api.CodeUnauthenticated)
				delays = append(delays, time.Since(start).Seconds())
			}
			require.NotZero(b, fleet.FindLinkStatus(local.FetchStatus("hq-1"), site).Backlog)
			b.ReportMetric(slices.Min(delays), "min-s")
			b.ReportMetric(slices.Max(delays), "max-s")
		})
	}
}

func appendRandomMebibytes(b *testing.B, store api.Store, stream string, mebibyteCount int) {
	for range mebibyteCount {
		request := api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion, Events: make([]api.NewEvent, 256)}
		for index := range request.Events {
			request.Events[index] = api.NewEvent{ID: api.NewID(), Type: "Reading", Data: make([]byte, 4<<10)}
			_, _ = rand.Read(request.Events[index].Data)
		}
		_, err := store.Append(b.Context(), request)
		require.NoError(b, err)
	}
}

func waitForSiteLogin(b *testing.B, site *fleet.Realm, credentials login.Credentials, expected api.Code) {
	httpClient := credentials.NewHTTPClient(&http.Transport{})
	defer httpClient.CloseIdleConnections()
	harness.WaitUntil(b, func(ctx context.Context) error {
		errs := make([]error, len(site.Nodes))
		var requests sync.WaitGroup
		for index, node := range site.Nodes {
			requests.Go(func() {
				if err := fleet.CallJSON(ctx, httpClient, http.MethodGet, node.URL("/v1/status"), nil, nil); api.CodeOf(err) != expected {
					errs[index] = fmt.Errorf("expected code %q: %w", expected, err)
				}
			})
		}
		requests.Wait()
		return errors.Join(errs...)
	})
}
