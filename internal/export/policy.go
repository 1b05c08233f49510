package export

import (
	"slices"

	"github.com/kolvana/realmlog/api"
)

// Policy is the data of an event of ORIGIN/$exports. A log without one is not restricted.
type Policy struct {
	Rules api.PrefixRules `json:"rules"`
	// Legacy lists the realms that were linked before the first policy and have not subscribed
	// since. Their copies continue with the part that they have received unfiltered.
	Legacy []string `json:"legacy,omitempty"`

	version api.Version
}

// IsLegacy reports whether realm may have an unfiltered prefix of the log. Without a policy, any realm may.
func (p *Policy) IsLegacy(realm string) bool { return p == nil || slices.Contains(p.Legacy, realm) }

// HasEverRestricted reports whether a policy up to position limit exports less than the whole log to realm.
func (l *Log) HasEverRestricted(realm string, limit api.Position) (bool, error) {
	policy, err := l.ReadPolicy(limit)
	if policy == nil {
		return false, err
	}
	for version := policy.version - 1; policy.Rules.Allows(realm, l.realm+"/"); version-- {
		if version < 0 {
			return false, nil
		}
		policy = new(Policy)
		if _, err := l.readRecord(l.realm+policyName, version, limit, policy); err != nil {
			return false, err
		}
	}
	return true, nil
}

// ReadPolicy returns the last policy up to position limit, or nil. The result must not be modified.
func (l *Log) ReadPolicy(limit api.Position) (*Policy, error) {
	head, err := l.events.Head(l.realm+policyName, limit)
	if err != nil || head.Version == api.NoStream {
		return nil, err
	}
	if cached := l.policy.Load(); cached != nil && cached.version == head.Version {
		return cached, nil
	}
	policy := &Policy{version: head.Version}
	if _, err := l.readRecord(l.realm+policyName, head.Version, limit, policy); err != nil {
		return nil, err
	}
	l.policy.Store(policy)
	return policy, nil
}
