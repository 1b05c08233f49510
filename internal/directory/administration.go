package directory

import (
	"cmp"
	"context"
	"math/big"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	pb "github.com/kolvana/realmlog/internal/directory/directorypb"
)

const (
	maxPatternBytes = 255
	// maxSerialDigits is the length of the longest X.509 serial number.
	maxSerialDigits = 40
	// maxFormerRealms bounds pb.User.FormerRealms. Beyond it, every realm counts as a former one.
	maxFormerRealms = 1000
	// A cap below minMbitPerSecond would keep a link from sending its keepalives.
	minMbitPerSecond, maxMbitPerSecond = 0.01, 1e6
)

var _ api.Administration = (*Directory)(nil)

func (d *Directory) requireTLS() error {
	if d.security == nil {
		return api.Errorf(api.CodeFailedPrecondition, "realm %q has no tls in its configuration, so it has no users or certificates", d.config.Realm)
	}
	return d.checkPublisher()
}

func validateName(name string) error {
	if err := certs.ValidateName(name); err != nil {
		return api.Errorf(api.CodeInvalidArgument, "%.400v", err)
	}
	return nil
}

func validatePattern(pattern string) error {
	if !hasWildcard(pattern) {
		return api.ValidateRealm(pattern)
	}
	if err := cmp.Or(api.ValidateText("realms", pattern, maxPatternBytes), api.ValidateRealmPatterns([]string{pattern})); err != nil {
		return api.AsError(err, api.CodeInvalidArgument)
	}
	return nil
}

// RevokeCertificates implements api.Administration.
func (d *Directory) RevokeCertificates(ctx context.Context, request api.RevokeRequest) (api.Revocation, error) {
	revocation := &pb.Revocation{Realm: request.Realm, Name: request.Name}
	err := cmp.Or(d.requireTLS(), api.ValidateRealm(request.Realm))
	if err == nil && request.Name != "" {
		err = validateName(request.Name)
	}
	if err == nil && request.Serial != "" {
		revocation.Serial, err = normalizeSerial(request.Serial)
	}
	var lastIssueTime time.Time
	if err == nil && d.log.FindEnrolledTarget != nil {
		var name string
		name, lastIssueTime, err = d.log.FindEnrolledTarget(ctx, auth.RevocationTarget{Realm: request.Realm, Name: request.Name, Serial: revocation.Serial})
		// All certificates of an enrolled machine have one key.
		if name != "" {
			revocation.Name, revocation.Serial = name, ""
		}
	}
	if err != nil {
		return api.Revocation{}, err
	}
	revocations := []*pb.Revocation{revocation}
	// A node of either data centre has a certificate for each of the two realm names.
	if pair := []string{d.config.Realm, d.config.Standby}; request.Serial == "" && slices.Contains(pair, request.Realm) && d.config.Standby != "" {
		revocations = append(revocations, &pb.Revocation{Realm: pair[1-slices.Index(pair, request.Realm)], Name: request.Name})
	}
	changes := make([]change, len(revocations))
	for index, revocation := range revocations {
		changes[index].entry = &pb.Entry{RequestId: request.ID, Value: &pb.Entry_Revocation{Revocation: revocation}}
		changes[index].prepare = func(entry, previous *pb.Entry) error {
			if lastIssueTime.After(time.Unix(0, entry.Version)) {
				entry.Version = lastIssueTime.UnixNano()
			}
			d.limitIssuerRevocation(entry, previous)
			return d.checkRevocationTarget(request)
		}
	}
	published, err := d.publishChanges(ctx, changes...)
	if err != nil {
		return api.Revocation{}, err
	}
	return describeRevocation(published), nil
}

// limitIssuerRevocation ends the revocation of issuer-NODE at the latest of NODE, here or in the CA's list, if there is one.
// The later intermediates belong to a replacement with the same name.
func (d *Directory) limitIssuerRevocation(entry, previous *pb.Entry) {
	revocation := entry.GetRevocation()
	node, isIssuer := certs.FindIssuerNode(revocation.Name)
	if !isIssuer || revocation.Serial != "" || revocation.Realm != d.config.Realm && revocation.Realm != d.config.Standby {
		return
	}
	key := formatKey(&pb.Entry{Value: &pb.Entry_Revocation{Revocation: &pb.Revocation{Realm: revocation.Realm, Name: node}}})
	var revokedAt int64
	if revoked := d.findRecord(key); revoked != nil {
		revokedAt = revoked.entry.Version
	}
	if listed := d.config.Credentials.FindRevocationTime(revocation.Realm, node); !listed.IsZero() {
		revokedAt = max(revokedAt, listed.UnixNano())
	}
	if revokedAt != 0 {
		entry.Version = max(revokedAt, previous.GetVersion()+1)
	}
}

func normalizeSerial(text string) (string, error) {
	if len(strings.TrimLeft(text, "0")) <= maxSerialDigits {
		if serial, isValid := new(big.Int).SetString(text, 16); isValid && serial.Sign() > 0 {
			return serial.Text(16), nil
		}
	}
	return "", api.Errorf(api.CodeInvalidArgument, "serial %.80q must be a hexadecimal number of at most %d digits", text, maxSerialDigits)
}

func (d *Directory) checkRevocationTarget(request api.RevokeRequest) error {
	switch isLocal := request.Realm == d.config.Realm || request.Realm == d.config.Standby; {
	case isLocal && request.Name == "" && request.Serial == "":
		return api.Errorf(api.CodeInvalidArgument, "revoking all of realm %q would revoke every node of realm %q, and disconnect every site; name one node or user", request.Realm, d.config.Realm)
	case !isLocal && !request.AllowUnknownRealm && !d.log.IsMirrored(request.Realm):
		return api.Errorf(api.CodeUnknownRealm, "realm %q has never connected to realm %q; if its name is right, set allow_unknown_realm (--allow-unknown-realm)", request.Realm, d.config.Realm)
	}
	return nil
}

func describeRevocation(r *record) api.Revocation {
	revocation := r.entry.GetRevocation()
	return api.Revocation{Realm: revocation.Realm, Name: revocation.Name, Serial: revocation.Serial, Time: time.Unix(0, r.entry.Version).UTC()}
}

func validateUser(request api.AddUserRequest) error {
	if len(request.Realms) == 0 || max(len(request.Realms), len(request.Grants)) > api.MaxUserRules {
		return api.Errorf(api.CodeInvalidArgument, "the user has %d realms and %d grants; realms is required, and the limit of each is %d", len(request.Realms), len(request.Grants), api.MaxUserRules)
	}
	err := validateName(request.Name)
	for _, pattern := range request.Realms {
		err = cmp.Or(err, validatePattern(pattern))
	}
	if _, grantErr := parseGrants(request.Grants); err == nil && grantErr != nil {
		err = api.Errorf(api.CodeInvalidArgument, "%.800v", grantErr)
	}
	isShared := len(request.Realms) > 1 || hasWildcard(request.Realms[0])
	if length := utf8.RuneCountInString(request.Password); err == nil && isShared && length > 0 && length < api.MinSharedPasswordLength {
		err = api.Errorf(api.CodeInvalidArgument, "a password for several realms needs at least %d characters, because it can be guessed from the hash on a stolen node", api.MinSharedPasswordLength)
	}
	return err
}

// AddUser implements api.Administration.
func (d *Directory) AddUser(ctx context.Context, request api.AddUserRequest) (api.User, error) {
	var hashes auth.User
	err := cmp.Or(d.requireTLS(), validateUser(request))
	if err == nil && request.Token != "" {
		err = hashes.SetToken(request.Token)
	}
	if err == nil && request.Password != "" {
		err = hashes.SetPassword(request.Password)
	}
	if err != nil {
		return api.User{}, api.AsError(err, api.CodeInvalidArgument)
	}
	user := &pb.User{Name: request.Name, Realms: request.Realms, Grants: request.Grants, TokenSha256: hashes.TokenSHA256}
	if hashes.PasswordBcrypt != "" {
		user.PasswordCommitment = computeCommitment(hashes.PasswordBcrypt)
	}
	published, err := d.publishChanges(ctx, change{
		entry: &pb.Entry{RequestId: request.ID, Value: &pb.Entry_User{User: user}}, passwordBcrypt: hashes.PasswordBcrypt,
		prepare: func(entry, previous *pb.Entry) error { return d.prepareUser(entry, previous, request.Replace) },
	})
	if err != nil {
		return api.User{}, err
	}
	return describeUser(published), nil
}

func (d *Directory) prepareUser(entry, previous *pb.Entry, mayReplace bool) error {
	user := entry.GetUser()
	user.AdditionTime, user.FormerRealms = entry.Version, listFormerRealms(previous.GetUser())
	if previous != nil && !previous.IsRemoved {
		if !mayReplace && !isSameRequest(entry, previous) {
			return api.Errorf(api.CodeFailedPrecondition, "the fleet already has user %q; set replace (--replace) to replace its realms, grants, token and password", user.Name)
		}
		user.AdditionTime = previous.GetUser().AdditionTime
	}
	for _, r := range d.listRecords() {
		if other := r.entry.GetUser(); user.TokenSha256 != "" && other.GetTokenSha256() == user.TokenSha256 && other.Name != user.Name {
			return api.Errorf(api.CodeInvalidArgument, "users %q and %q would have the same token", other.Name, user.Name)
		}
	}
	return nil
}

// listFormerRealms returns the patterns of previous and of its predecessors.
func listFormerRealms(previous *pb.User) []string {
	former := slices.Concat(previous.GetRealms(), previous.GetFormerRealms())
	slices.Sort(former)
	if former = slices.Compact(former); len(former) > maxFormerRealms {
		return []string{"*"}
	}
	return former
}

// RemoveUser implements api.Administration.
func (d *Directory) RemoveUser(ctx context.Context, request api.RemoveUserRequest) (api.User, error) {
	if err := cmp.Or(d.requireTLS(), validateName(request.Name)); err != nil {
		return api.User{}, err
	}
	published, err := d.publishChanges(ctx, change{
		entry: &pb.Entry{RequestId: request.ID, IsRemoved: true, Value: &pb.Entry_User{User: &pb.User{Name: request.Name}}},
		prepare: func(entry, previous *pb.Entry) error {
			if previous == nil || previous.IsRemoved {
				return api.Errorf(api.CodeNotFound, "the fleet has no user %q; a user of a users file is removed there", request.Name)
			}
			entry.GetUser().FormerRealms = listFormerRealms(previous.GetUser())
			return nil
		},
	})
	if err != nil {
		return api.User{}, err
	}
	return describeUser(published), nil
}

func describeUser(r *record) api.User {
	user := r.entry.GetUser()
	return api.User{Name: user.Name, Realms: slices.Clone(user.Realms), Grants: slices.Clone(user.Grants), HasToken: user.TokenSha256 != "", HasPassword: r.passwordBcrypt != ""}
}

// SetLinkSetting implements api.Administration.
func (d *Directory) SetLinkSetting(ctx context.Context, request api.SetLinkRequest) (api.LinkSetting, error) {
	err := validatePattern(request.Realms)
	for _, limit := range []float64{request.UploadMbitPerSecond, request.DownloadMbitPerSecond} {
		if isValid := limit == 0 || limit >= minMbitPerSecond && limit <= maxMbitPerSecond; err == nil && !isValid {
			err = api.Errorf(api.CodeInvalidArgument, "bandwidth cap %v Mbit/s must be between %v and %.0f, or 0 for no cap", limit, minMbitPerSecond, maxMbitPerSecond)
		}
	}
	if err != nil {
		return api.LinkSetting{}, err
	}
	setting := &pb.LinkSetting{Realms: request.Realms, UploadMbitS: request.UploadMbitPerSecond, DownloadMbitS: request.DownloadMbitPerSecond}
	_, err = d.publishChanges(ctx, change{
		entry: &pb.Entry{RequestId: request.ID, IsRemoved: request.Remove, Value: &pb.Entry_LinkSetting{LinkSetting: setting}},
		prepare: func(_, previous *pb.Entry) error {
			if request.Remove && (previous == nil || previous.IsRemoved) {
				return api.Errorf(api.CodeNotFound, "no link setting has the pattern %q; see `realmlog link list`", request.Realms)
			}
			return nil
		},
	})
	if err != nil {
		return api.LinkSetting{}, err
	}
	return request.LinkSetting, nil
}

// ListRevocations implements api.Administration.
func (d *Directory) ListRevocations(ctx context.Context, request api.PageRequest) (list api.RevocationList, err error) {
	list.Revocations, list.Next, err = listPage(ctx, d, revocationPrefix, request, describeRevocation)
	if err == nil && request.After == "" {
		list.ConfirmedRealms = d.listConfirmedRealms()
	}
	return list, err
}

// listConfirmedRealms returns the other realms of which a node has saved all that this node has for it.
func (d *Directory) listConfirmedRealms() (realms []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for open := range d.sessions {
		if !open.isPeer() && open.hasSavedAll() {
			realms = append(realms, open.remote.Realm)
		}
	}
	slices.Sort(realms)
	return slices.Compact(realms)
}

// ListUsers implements api.Administration.
func (d *Directory) ListUsers(ctx context.Context, request api.PageRequest) (list api.UserList, err error) {
	list.Users, list.Next, err = listPage(ctx, d, userPrefix, request, describeUser)
	return list, err
}

// ListLinkSettings implements api.Administration.
func (d *Directory) ListLinkSettings(ctx context.Context, request api.PageRequest) (list api.LinkSettingList, err error) {
	describe := func(r *record) api.LinkSetting { return describeLinkSetting(r.entry.GetLinkSetting()) }
	list.LinkSettings, list.Next, err = listPage(ctx, d, linkSettingPrefix, request, describe)
	return list, err
}

// isForeignUser reports whether r is a user of other realms, which a site keeps only to return it to the authority.
func (d *Directory) isForeignUser(r *record) bool {
	return r.entry.GetUser() != nil && !d.isAuthority() && d.config.Realm != d.config.Standby && !d.isLocalUser(r)
}

// listPage is linearizable at the authority.
func listPage[Item any](ctx context.Context, d *Directory, prefix string, request api.PageRequest, describe func(*record) Item) (items []Item, next string, err error) {
	limit, err := api.ResolvePageLimit(request.Limit)
	if err == nil && d.isAuthority() {
		err = d.withLog(ctx, false, nil)
	}
	if err != nil {
		return nil, "", err
	}
	after := prefix + request.After
	records := slices.DeleteFunc(d.listRecords(), func(r *record) bool {
		return r.entry.IsRemoved || !strings.HasPrefix(r.key, prefix) || r.key <= after || d.isForeignUser(r)
	})
	slices.SortFunc(records, func(a, b *record) int { return cmp.Compare(a.key, b.key) })
	if len(records) > limit {
		records, next = records[:limit], records[limit-1].key[len(prefix):]
	}
	items = make([]Item, len(records))
	for index, r := range records {
		items[index] = describe(r)
	}
	return items, next, nil
}
