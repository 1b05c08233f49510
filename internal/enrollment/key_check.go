package enrollment

import (
	"context"
	"crypto/x509"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
)

var _ auth.KeyChecker = (*Service)(nil)

// NeedsKeyCheck implements auth.KeyChecker. It is true below the intermediate of a revoked node.
func (s *Service) NeedsKeyCheck(path []*x509.Certificate) bool {
	issuer, _ := certs.ParseSubject(path[1])
	return issuer.Kind == certs.KindIssuer && s.isOfRevokedNode(path[1])
}

// CheckKey implements auth.KeyChecker. It refuses a key that headquarters has not recorded, unless that record may be lost.
func (s *Service) CheckKey(ctx context.Context, path []*x509.Certificate) error {
	// A node without a realm links only to search for the later events of a restore.
	if histories, err := s.config.ListHistories(); err == nil && len(histories) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	if err := s.findRecordedKey(ctx, path[0]); err != nil && (api.CodeOf(err) != api.CodeNotFound || !s.mayHaveLostRecords(path[1])) {
		return fmt.Errorf("the certificate is from a revoked node of headquarters, so only a recorded machine may link with it: %w", err)
	}
	return nil
}

// findRecordedKey returns api.CodeNotFound unless the site of certificate has a machine with its name and key.
func (s *Service) findRecordedKey(ctx context.Context, certificate *x509.Certificate) error {
	subject, err := certs.ParseSubject(certificate)
	if err != nil {
		return err
	}
	return s.updateSite(ctx, subject.Realm, func(record *site) ([]api.StreamAppend, error) {
		_, err := record.findByKey(subject.Name, computeHash(certificate.RawSubjectPublicKeyInfo))
		return nil, err
	})
}
