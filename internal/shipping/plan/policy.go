// Package plan makes the decisions of shipping: which node dials, where each
// node copies a mirror from, which watermark to commit, how to route a
// forwarded append and how fast to catch up. It does no I/O and reads no clock,
// and equal inputs give equal results.
//
// The nodes of a realm exchange a Report each, and every node decides for itself
// from its View of those reports. Views may disagree for a moment. That can cost
// a second connection or a repeated block, but never a wrong result: only
// committed watermarks make events readable.
package plan

import (
	"fmt"
	"math"
	"net"
	"slices"

	"github.com/kolvana/realmlog/api"
)

// AllOrigins in Uplink.Mirrors selects every realm that the other end mirrors and may relay.
const AllOrigins = "*"

// Failover names a pair of data centres. It is zero in any other realm.
type Failover struct {
	Primary, Standby string
	// Addresses are the link addresses of the other data centre.
	Addresses []string
}

// Uplink is a realm to dial.
type Uplink struct {
	Realm string `yaml:"realm"`
	// Addresses are the link addresses of the nodes of Realm.
	Addresses []string `yaml:"addresses"`
	// StandbyAddresses are those of the other data centre, which serves Realm after a promotion.
	StandbyAddresses []string `yaml:"standby_addresses,omitempty"`
	// Mirrors are further realms to mirror through Realm, or AllOrigins.
	Mirrors []string `yaml:"mirrors,omitempty"`
	// UploadMbitPerSecond and DownloadMbitPerSecond cap log transfer; 0 is no cap.
	UploadMbitPerSecond   float64 `yaml:"upload_mbit_s,omitempty"`
	DownloadMbitPerSecond float64 `yaml:"download_mbit_s,omitempty"`
}

// Relay grants connected realms access to third realms. Every value is a path.Match pattern of realm names.
type Relay struct {
	// Realms are the connected realms that the rule applies to.
	Realms []string `yaml:"realms"`
	// Read are the origins that they may mirror from this realm.
	Read []string `yaml:"read,omitempty"`
	// Append are the owners to which this realm forwards their appends.
	Append []string `yaml:"append,omitempty"`
}

// Policy is what the configuration of Realm allows other realms to do.
type Policy struct {
	Realm   string
	Uplinks []Uplink
	Relays  []Relay
	// Exports are the streams of Realm that other realms get, besides what their builds need. Its uplinks get all.
	Exports  api.PrefixRules
	Failover Failover
}

// IsStandby reports whether Realm is a standby.
func (p *Policy) IsStandby() bool { return p.Realm == p.Failover.Standby }

// HasStandby reports whether Realm is the primary of a standby.
func (p *Policy) HasStandby() bool { return p.Realm == p.Failover.Primary }

// ExpectsStandby is HasStandby unless the realm has given its standby up. It then waits for none, but still fences one that returns.
func (p *Policy) ExpectsStandby() bool { return p.HasStandby() && len(p.Failover.Addresses) > 0 }

// IsOwnStandby reports whether remote is the standby of Realm. Its own log is not mirrored, because a promotion drops that.
func (p *Policy) IsOwnStandby(remote string) bool {
	return p.HasStandby() && remote == p.Failover.Standby
}

// IsStandbyCopy reports whether Realm mirrors origin as its primary does: whole, and placed if it is large.
func (p *Policy) IsStandbyCopy(origin string) bool {
	return p.IsStandby() && origin != p.Failover.Primary
}

// Validate returns an error that names the first invalid value.
func (p *Policy) Validate() error {
	for index, uplink := range p.Uplinks {
		if p.FindUplink(uplink.Realm) != &p.Uplinks[index] {
			return fmt.Errorf("uplinks lists realm %q twice", uplink.Realm)
		}
		if err := uplink.validate(p.Realm); err != nil {
			return fmt.Errorf("uplink %q: %w", uplink.Realm, err)
		}
	}
	for _, relay := range p.Relays {
		if err := api.ValidateRealmPatterns(slices.Concat(relay.Realms, relay.Read, relay.Append)); err != nil {
			return fmt.Errorf("relays: %w", err)
		}
	}
	if err := p.Exports.Validate(p.Realm); err != nil {
		return fmt.Errorf("exports: %w", err)
	}
	return nil
}

func (u *Uplink) validate(localRealm string) error {
	for _, realm := range u.ListOrigins() {
		if err := api.ValidateRealm(realm); err != nil {
			return err
		}
		if realm == localRealm {
			return fmt.Errorf("realm %q cannot mirror itself", realm)
		}
	}
	if len(u.Addresses) == 0 {
		return fmt.Errorf("addresses must list at least one node of realm %q", u.Realm)
	}
	for _, address := range slices.Concat(u.Addresses, u.StandbyAddresses) {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return err
		}
	}
	for _, limit := range []float64{u.UploadMbitPerSecond, u.DownloadMbitPerSecond} {
		if limit < 0 || math.IsNaN(limit) || math.IsInf(limit, 0) {
			return fmt.Errorf("bandwidth cap %v Mbit/s must be a positive number, or 0 for no cap", limit)
		}
	}
	return nil
}

// ListOrigins returns the realms that the uplink names.
func (u *Uplink) ListOrigins() []string {
	return append([]string{u.Realm}, slices.DeleteFunc(slices.Clone(u.Mirrors), func(origin string) bool { return origin == AllOrigins })...)
}

// relaysOrigin reports whether Mirrors selects origin.
func (u *Uplink) relaysOrigin(origin string) bool {
	return slices.Contains(u.Mirrors, origin) || origin != u.Realm && slices.Contains(u.Mirrors, AllOrigins)
}

// FindUplink returns the uplink to realm, or nil.
func (p *Policy) FindUplink(realm string) *Uplink {
	if index := slices.IndexFunc(p.Uplinks, func(uplink Uplink) bool { return uplink.Realm == realm }); index >= 0 {
		return &p.Uplinks[index]
	}
	return nil
}

// MayShip reports whether the log of origin is accepted from the linked realm remote.
func (p *Policy) MayShip(remote, origin string) bool {
	uplink := p.FindUplink(remote)
	return origin != p.Realm && !p.IsOwnStandby(origin) && (origin == remote || uplink != nil && uplink.relaysOrigin(origin))
}

// MayRead reports whether the linked realm remote may mirror origin from this realm.
func (p *Policy) MayRead(remote, origin string) bool {
	return origin == p.Realm || slices.ContainsFunc(p.Relays, func(relay Relay) bool {
		return api.MatchRealm(relay.Realms, remote) && api.MatchRealm(relay.Read, origin)
	})
}

// MayAppend reports whether the linked realm remote may send this realm an append for owner.
func (p *Policy) MayAppend(remote, owner string) bool {
	return owner == p.Realm || slices.ContainsFunc(p.Relays, func(relay Relay) bool {
		return api.MatchRealm(relay.Realms, remote) && api.MatchRealm(relay.Append, owner)
	})
}

// IsUpstream reports whether origin is mirrored over an uplink.
func (p *Policy) IsUpstream(origin string) bool {
	return p.FindUplink(origin) != nil || p.IsRelayed(origin)
}

// IsRelayed reports whether origin is configured to be mirrored through an uplink.
func (p *Policy) IsRelayed(origin string) bool {
	return origin != p.Realm && slices.ContainsFunc(p.Uplinks, func(uplink Uplink) bool { return uplink.relaysOrigin(origin) })
}
