package enrollment

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
)

const (
	tokenPrefix = "rlj_"
	secretBytes = 16
	// MaxInvitationValidity leaves time to ship machines to a site.
	MaxInvitationValidity = 90 * 24 * time.Hour
	maxListItems          = 32
	maxListItemBytes      = 255
)

// ParseToken never quotes text in an error.
func ParseToken(text string) (*enrollmentpb.Token, error) {
	token := &enrollmentpb.Token{}
	encoded, hasPrefix := strings.CutPrefix(strings.TrimSpace(text), tokenPrefix)
	content, err := base64.RawURLEncoding.DecodeString(encoded)
	if !hasPrefix || err != nil || proto.Unmarshal(content, token) != nil || len(token.Secret) != secretBytes || len(token.Roots) == 0 || api.ValidateRealm(token.Realm) != nil {
		return nil, fmt.Errorf("the token is incomplete or damaged; `realmlog site invite` prints one that starts with %s", tokenPrefix)
	}
	return token, nil
}

// FormatToken is the inverse of ParseToken.
func FormatToken(token *enrollmentpb.Token) (string, error) {
	content, err := proto.Marshal(token)
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(content), err
}

func computeHash(content []byte) string {
	hash := sha256.Sum256(content)
	return hex.EncodeToString(hash[:16])
}

func validateInvite(request api.InviteRequest) error {
	validity := time.Duration(request.Validity)
	switch {
	case min(request.Nodes, request.Workers) < 0 || max(request.Nodes, request.Workers) > api.MaxSiteMachines:
		return fmt.Errorf("nodes %d and workers %d must be from 0 to %d", request.Nodes, request.Workers, api.MaxSiteMachines)
	case request.Nodes+request.Workers == 0 && len(request.Replace) == 0:
		return errors.New("nodes and workers are 0 and replace is empty, so the invitation would admit no machine")
	case validity <= 0 || validity > MaxInvitationValidity:
		return fmt.Errorf("validity %v must be positive and at most %v", validity, MaxInvitationValidity)
	case request.Restore && (request.Nodes == 0 || len(request.Peers) > 0 || len(request.Replace) > 0):
		return errors.New("restore replaces all nodes, so it needs nodes, and neither peers nor replace")
	}
	for _, list := range [][]string{request.Replace, request.Peers, request.DNSNames, request.JobGrants} {
		if len(list) > maxListItems || slices.ContainsFunc(list, func(item string) bool { return len(item) > maxListItemBytes }) {
			return fmt.Errorf("replace, peers, dns_names and job_grants are each limited to %d items of %d bytes", maxListItems, maxListItemBytes)
		}
	}
	for _, pattern := range request.DNSNames {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("dns_names %q: %w", pattern, err)
		}
	}
	grants, err := auth.ParseGrants(request.JobGrants)
	if slices.ContainsFunc(grants, func(grant auth.Grant) bool { return grant.Role == auth.RoleWorker }) {
		return errors.New("job_grants must not have the role worker, with which a job could report the results of its worker")
	}
	return errors.Join(err, validateAddresses(request.Peers))
}

// InviteSite implements api.Enrollment.
func (s *Service) InviteSite(ctx context.Context, request api.InviteRequest) (api.Invitation, error) {
	if err := validateInvite(request); err != nil {
		return api.Invitation{}, api.AsError(err, api.CodeInvalidArgument)
	}
	issuer, err := s.loadIssuer()
	if err != nil {
		return api.Invitation{}, err
	}
	if slices.Contains(s.config.ExcludedRealms, request.Realm) || issuer.ExcludesRealm(request.Realm) {
		return api.Invitation{}, api.Errorf(api.CodeInvalidArgument, "realm %q is not a site; only the root CA issues its certificates", request.Realm)
	}
	roots, _ := s.config.Authority.Trust()
	token := &enrollmentpb.Token{
		Realm: request.Realm, Secret: make([]byte, secretBytes), Headquarters: s.config.Realm,
		Addresses: ListAddresses(s.config.MachineSettings), Roots: roots.ListFingerprints(),
	}
	_, _ = rand.Read(token.Secret) // It never fails.
	now := s.config.Now()
	added := invitation{
		SecretHash: computeHash(token.Secret), Expires: now.Add(time.Duration(request.Validity)).UTC(),
		Remaining: map[api.MachineRole]int{api.MachineNode: int(request.Nodes), api.MachineWorker: int(request.Workers)},
		Replace:   slices.Compact(slices.Sorted(slices.Values(request.Replace))),
		Restore:   request.Restore, Peers: request.Peers, DNSNames: request.DNSNames, JobGrants: request.JobGrants,
	}
	result := api.Invitation{Realm: request.Realm, Expires: added.Expires}
	if result.Token, err = FormatToken(token); err != nil {
		return api.Invitation{}, err
	}
	err = s.updateSite(ctx, request.Realm, func(record *site) ([]api.StreamAppend, error) {
		if !request.Restore && len(request.Peers)+len(record.listPeers("")) == 0 && s.config.IsMirrored(request.Realm) {
			return nil, newExistingRealmError(request.Realm)
		}
		added.IssueTime = s.selectIssueTime(record, now)
		counts, err := record.addInvitation(added, now)
		result.Nodes, result.Workers = int32(counts[api.MachineNode]), int32(counts[api.MachineWorker])
		return nil, err
	})
	if err != nil {
		return api.Invitation{}, err
	}
	return result, nil
}

// selectIssueTime returns now, unless a revocation of the site or one of its machines would cover that time.
func (s *Service) selectIssueTime(record *site, now time.Time) time.Time {
	names := []string{""}
	for _, known := range record.Machines {
		names = append(names, known.Name)
	}
	for _, name := range names {
		if revokedAt := s.config.Authority.FindRevocationTime(record.Realm, name); !now.After(revokedAt) {
			now = revokedAt.Add(time.Nanosecond)
		}
	}
	return now.UTC()
}

func newExistingRealmError(realm string) error {
	return api.Errorf(api.CodePermissionDenied, "realm %q has events, but no other enrolled node; invite with --peer and the address of a running node, or with --restore if all are lost", realm)
}

// CancelInvitations implements api.Enrollment.
func (s *Service) CancelInvitations(ctx context.Context, request api.CancelInvitationsRequest) (result api.CanceledInvitations, err error) {
	err = s.updateSite(ctx, request.Realm, func(record *site) ([]api.StreamAppend, error) {
		record.removeExpired(s.config.Now())
		result.Count, record.Invitations = int32(len(record.Invitations)), nil
		record.awaitOnlyEnrolledNodes()
		return nil, nil
	})
	return result, err
}
