package cli

import (
	"context"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/enrollment"
	"github.com/kolvana/realmlog/internal/fleet"
)

// devCheckInterval lets a renewal or a rotation be watched.
const devCheckInterval = 5 * time.Second

// newDevEnrollment opens an enrolled site to remote appends, as the fleet's own sites are.
func newDevEnrollment() *enrollment.Settings {
	return &enrollment.Settings{CheckInterval: devCheckInterval, Site: map[string]any{"remote_appends": api.NewOpenRules("{site}")}}
}

// delegateToLocalFleet is `realmlog cert delegate` for the data centres of a fleet with TLS.
func delegateToLocalFleet(ctx context.Context, local *fleet.Fleet) error {
	if local.Certificates() == "" {
		return nil
	}
	issuer, err := certs.OpenIssuer(string(local.Certificates()))
	if err != nil {
		return err
	}
	var members []api.Member
	for _, realm := range local.Realms() {
		if slices.Contains(defaultExcludedRealms, realm.Name) {
			for _, node := range realm.Nodes {
				members = append(members, api.Member{Name: node.Name, GRPCAddress: node.GRPCAddress})
			}
		}
	}
	_, err = delegateToMembers(ctx, issuer, members, defaultExcludedRealms, local.Credentials().NewClient)
	return err
}
