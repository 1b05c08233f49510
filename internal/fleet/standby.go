package fleet

import (
	"context"
	"encoding/json"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
)

// Standby is the name of the realm that Shape.HasStandby adds, and of the link between the two data centres.
// The name of a Realm and of its processes stays when a promotion changes the realm that they serve.
const Standby = "standby"

func isDataCentre(realm string) bool { return realm == HQ || realm == Standby }

// selectOtherDataCentre requires isDataCentre(realm).
func selectOtherDataCentre(realm string) string {
	if realm == HQ {
		return Standby
	}
	return HQ
}

// findChangedRole returns RealmDescription.ServedRealm.
func (r *Realm) findChangedRole() string {
	if !isDataCentre(r.Name) {
		return ""
	}
	for _, member := range r.Nodes {
		if served, err := store.ReadServedRealm(new(vfs.OS), member.DataDirectory, r.Name); err == nil && served != r.Name && member.IsActive() {
			return served
		}
	}
	return ""
}

// Promote runs `realmlog promote` with flags against the nodes of r.
func (r *Realm) Promote(ctx context.Context, flags ...string) (promotion api.Promotion, _ error) {
	admin := r.certificates.AdminLogin()
	arguments := []string{"promote", "--yes", "--json", "--endpoint=" + strings.Join(r.Endpoints(), ","), "--ca=" + admin.CA, "--token-file=" + admin.TokenFile}
	output, err := r.Nodes[0].runCommand(ctx, append(arguments, flags...)...)
	if err == nil {
		err = json.Unmarshal(output, &promotion)
	}
	return promotion, err
}

// configureFailover pairs the data centre of config with the other one.
func (p *provisioner) configureFailover(realm *Realm, config *node.Config) (err error) {
	other := selectOtherDataCentre(realm.Name)
	if realm.failoverRoutes == nil {
		if p.namedLinks[Standby] == nil {
			p.namedLinks[Standby] = p.createLink()
		}
		if realm.failoverRoutes, err = addRoutes(p.namedLinks[Standby], "", p.layout.listLinkAddresses(other)); err != nil {
			return err
		}
	}
	config.Failover = &node.Failover{Primary: HQ, Standby: Standby, Addresses: realm.failoverRoutes}
	files, err := p.options.CertificateDirectory.issueLocalNodeFiles(other, config)
	if files != nil {
		config.Failover.Certificate, config.Failover.Key = files.Certificate, files.Key
	}
	return err
}
