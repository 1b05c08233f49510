package directory

import (
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
)

// HasRevocationsInLog reports whether the log of this realm may revoke certificates that the node would otherwise accept.
func (d *Directory) HasRevocationsInLog() bool { return d.isAuthority() && d.security != nil }

// EnforceStagedRevocations enforces, until release, the revocations in a log that a restore has staged.
// They are neither saved nor sent, so a canceled restore leaves none. Calls must not overlap.
func (d *Directory) EnforceStagedRevocations(ctx context.Context, read ReadStreamFunc) (release func(), _ error) {
	var revocations []*record
	err := d.visitLog(ctx, read, 0, false, func(records []*record, _ api.Version) {
		revocations = append(revocations, slices.DeleteFunc(records, func(r *record) bool { return r.entry.GetRevocation() == nil })...)
	})
	if err != nil {
		return nil, err
	}
	d.setStagedRevocations(revocations)
	return func() { d.setStagedRevocations(nil) }, nil
}

func (d *Directory) setStagedRevocations(revocations []*record) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stagedRevocations = revocations
	d.config.Credentials.SetFleetRules(d.buildRulesLocked())
}
