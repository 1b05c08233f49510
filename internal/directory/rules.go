package directory

import (
	"cmp"
	"log/slog"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/auth/published"
	pb "github.com/kolvana/realmlog/internal/directory/directorypb"
)

// enforceLocked rebuilds what changes affect.
func (d *Directory) enforceLocked(changes []*record) {
	if slices.ContainsFunc(changes, func(r *record) bool {
		return r.entry.GetRevocation() != nil || d.isLocalUser(r) || d.isEnforcedUser[r.key]
	}) {
		d.config.Credentials.SetFleetRules(d.buildRulesLocked())
	}
	if slices.ContainsFunc(changes, func(r *record) bool { return r.entry.GetLinkSetting() != nil }) {
		d.linkSettings.Store(d.buildLinkSettingsLocked())
	}
}

// isLocalUser treats the authority and its standby as one realm, so that the user who promotes is valid before and after.
func (d *Directory) isLocalUser(r *record) bool {
	patterns, config := r.entry.GetUser().GetRealms(), d.config
	if config.Standby != "" && (d.isAuthority() || config.Realm == config.Standby) {
		return api.MatchRealm(patterns, config.Authority) || api.MatchRealm(patterns, config.Standby)
	}
	return api.MatchRealm(patterns, config.Realm)
}

func (d *Directory) buildRulesLocked() auth.FleetRules {
	rules := auth.FleetRules{Revocations: map[auth.RevocationTarget]time.Time{}}
	d.isEnforcedUser = map[string]bool{}
	addRevocation := func(r *record) {
		revocation := r.entry.GetRevocation()
		target := auth.RevocationTarget{Realm: revocation.Realm, Name: revocation.Name, Serial: revocation.Serial}
		if revokedAt := time.Unix(0, r.entry.Version); revokedAt.After(rules.Revocations[target]) {
			rules.Revocations[target] = revokedAt
		}
	}
	for _, r := range d.stagedRevocations {
		addRevocation(r)
	}
	var clientRecords []*record
	for _, r := range d.records {
		if revocation := r.entry.GetRevocation(); revocation != nil {
			addRevocation(r)
			if d.concernsClients(revocation) {
				clientRecords = append(clientRecords, r)
			}
		}
		if user := r.entry.GetUser(); d.isLocalUser(r) {
			grants, err := parseGrants(user.Grants)
			if err != nil {
				slog.Error("a user from headquarters is ignored", "user", user.Name, "error", err)
				continue
			}
			d.isEnforcedUser[r.key] = true
			rules.Users.Users = append(rules.Users.Users, auth.User{
				Name: user.Name, Grants: grants, TokenSHA256: user.TokenSha256, PasswordBcrypt: r.passwordBcrypt, AdditionTime: time.Unix(0, user.AdditionTime),
			})
		}
	}
	if len(clientRecords) > 0 {
		slices.SortFunc(clientRecords, func(a, b *record) int { return cmp.Compare(a.key, b.key) })
		encoded, _ := proto.Marshal(encodeBatch(d.config.Authority, clientRecords)) // Its only text is a valid realm.
		rules.ForClients = published.NewBatch(encoded)
	}
	return rules
}

// concernsClients reports whether revocation can cover a certificate that a node of this realm has presented to its clients.
func (d *Directory) concernsClients(revocation *pb.Revocation) bool {
	_, isIssuer := certs.FindIssuerNode(revocation.Name)
	pair := []string{d.config.Authority, d.config.Standby}
	return revocation.Realm == d.config.Realm || isIssuer || slices.Contains(pair, d.config.Realm) && slices.Contains(pair, revocation.Realm)
}

func parseGrants(texts []string) ([]auth.Grant, error) {
	grants := make([]auth.Grant, len(texts))
	for index, text := range texts {
		if err := grants[index].UnmarshalText([]byte(text)); err != nil {
			return nil, err
		}
	}
	return grants, nil
}

// linkSettings is immutable.
type linkSettings struct {
	byRealm map[string]api.LinkSetting
	// patterns has the settings with wildcards, the longest first.
	patterns []api.LinkSetting
}

func hasWildcard(pattern string) bool { return strings.ContainsAny(pattern, `*?[\`) }

func describeLinkSetting(setting *pb.LinkSetting) api.LinkSetting {
	return api.LinkSetting{Realms: setting.Realms, UploadMbitPerSecond: setting.UploadMbitS, DownloadMbitPerSecond: setting.DownloadMbitS}
}

func (d *Directory) buildLinkSettingsLocked() *linkSettings {
	settings := &linkSettings{byRealm: map[string]api.LinkSetting{}}
	for _, r := range d.records {
		switch setting := r.entry.GetLinkSetting(); {
		case setting == nil || r.entry.IsRemoved:
		case hasWildcard(setting.Realms):
			settings.patterns = append(settings.patterns, describeLinkSetting(setting))
		default:
			settings.byRealm[setting.Realms] = describeLinkSetting(setting)
		}
	}
	slices.SortFunc(settings.patterns, func(a, b api.LinkSetting) int {
		return cmp.Or(cmp.Compare(len(b.Realms), len(a.Realms)), cmp.Compare(a.Realms, b.Realms))
	})
	return settings
}

// FindSendLimit returns the cap in Mbit/s, or 0 for none, on what this realm sends to the realm remote, if the authority has set one.
func (d *Directory) FindSendLimit(remote string) (mbitPerSecond float64, found bool) {
	switch settings := d.linkSettings.Load(); {
	case d.isAuthority():
		setting, found := settings.findSetting(remote)
		return setting.DownloadMbitPerSecond, found
	case remote == d.config.Authority:
		setting, found := settings.findSetting(d.config.Realm)
		return setting.UploadMbitPerSecond, found
	}
	return 0, false
}

func (s *linkSettings) findSetting(realm string) (api.LinkSetting, bool) {
	if setting, found := s.byRealm[realm]; found {
		return setting, true
	}
	for _, setting := range s.patterns {
		if api.MatchRealm([]string{setting.Realms}, realm) {
			return setting, true
		}
	}
	return api.LinkSetting{}, false
}
