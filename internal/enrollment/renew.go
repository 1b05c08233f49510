package enrollment

import (
	"context"
	"crypto/x509"
	"log/slog"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
)

// renew answers the holder of the certificate chain. It reads the log only for a report.
func (s *Service) renew(ctx context.Context, chain []*x509.Certificate, request *enrollmentpb.RenewRequest) (*enrollmentpb.Response, error) {
	path, leaf, err := s.verifyEnrolled(chain)
	if err != nil {
		return nil, err
	}
	issuer, err := s.loadIssuer()
	if err != nil {
		return nil, err
	}
	response := &enrollmentpb.Response{}
	if response.Chain, err = s.renewIfDue(issuer, path, leaf); err != nil {
		return nil, err
	}
	// A job can overwrite its certificate, which must not keep the worker's from being renewed.
	jobChain, _ := certs.ParseCertificates(request.JobChain)
	if jobPath, jobLeaf, err := s.verifyEnrolled(jobChain); err == nil && jobLeaf.Subject == leaf.Subject {
		if response.JobChain, err = s.renewIfDue(issuer, jobPath, jobLeaf); err != nil {
			return nil, err
		}
	}
	// A machine with a new certificate reports that next. A node that lacks one of the machine's roots would record the wrong one.
	roots, _ := s.config.Authority.Trust()
	isUnknown := func(root string) bool { return !slices.Contains(roots.ListFingerprints(), root) }
	if request.Report != nil && response.Chain == nil && !slices.ContainsFunc(request.Report.TrustedRoots, isUnknown) {
		// A renewal must not depend on a majority of headquarters.
		ctx, cancel := context.WithTimeout(ctx, reportTimeout)
		defer cancel()
		err := s.recordReport(ctx, leaf.Subject, path, request.Report)
		if response.IsReportRecorded = err == nil; err != nil {
			slog.Warn("the report of a machine was not recorded", "site", leaf.Realm, "machine", leaf.Name, "error", err)
		}
	}
	return response, nil
}

const reportTimeout = 5 * time.Second

// verifyEnrolled accepts only a valid certificate that an intermediate has issued.
func (s *Service) verifyEnrolled(chain []*x509.Certificate) ([]*x509.Certificate, certs.Leaf, error) {
	path, err := s.config.Authority.VerifyChain(chain)
	if err != nil {
		return nil, certs.Leaf{}, api.Errorf(api.CodeUnauthenticated, "the certificate cannot be renewed: %v", err)
	}
	leaf, err := certs.ParseLeaf(path[0])
	if issuer, _ := certs.ParseSubject(path[1]); err != nil || issuer.Kind != certs.KindIssuer {
		return nil, leaf, api.Errorf(api.CodePermissionDenied, "the certificate of %q is not that of an enrolled machine", leaf.Name)
	}
	return path, leaf, nil
}

// renewIfDue returns a PEM chain if issuer is of a later delegation, or can extend the validity by the share renewalDivisor.
// It returns nil for an issuer of an earlier delegation, which may be about to be revoked.
func (s *Service) renewIfDue(issuer *certs.Intermediate, path []*x509.Certificate, leaf certs.Leaf) ([]byte, error) {
	validity := s.config.Settings.resolveValidity()
	extension := min(validity, time.Until(issuer.Chain[0].NotAfter)) - time.Until(path[0].NotAfter)
	order := certs.ParseIssueTime(issuer.Chain[0]).Compare(certs.ParseIssueTime(path[1]))
	if order < 0 || order == 0 && extension < validity/renewalDivisor {
		return nil, nil
	}
	_, encoded, err := s.signVerified(issuer, leaf, path[0].PublicKey)
	return encoded, err
}

// recordReport also completes the replacements of a machine that has joined.
func (s *Service) recordReport(ctx context.Context, subject certs.Subject, path []*x509.Certificate, report *enrollmentpb.Report) error {
	return s.updateSite(ctx, subject.Realm, func(record *site) (appends []api.StreamAppend, _ error) {
		reporter := record.findByName(subject.Name)
		// The key tells a worker from its jobs.
		if reporter == nil || reporter.KeyHash != computeHash(path[0].RawSubjectPublicKeyInfo) {
			return nil, api.Errorf(api.CodeNotFound, "realm %q has no enrolled machine %q with that key", subject.Realm, subject.Name)
		}
		reporter.HasJoined = reporter.HasJoined || report.HasJoined
		described := describeMachine(subject.Realm, reporter, path)
		roots, _ := s.config.Authority.Trust()
		// This bounds what a site can store, by dropping repetitions.
		described.TrustedRoots = slices.DeleteFunc(roots.ListFingerprints(), func(root string) bool { return !slices.Contains(report.TrustedRoots, root) })
		if isNew, err := s.differsFromRecord(ctx, described); err != nil {
			return nil, err
		} else if isNew {
			appends = append(appends, s.newMachineAppend(typeMachineReported, described))
		}
		if !reporter.HasJoined {
			return appends, nil
		}
		replaced := reporter.Replaces
		reporter.Replaces = nil
		for _, name := range replaced {
			if err := s.config.Revoke(ctx, subject.Realm, name); err != nil {
				return nil, err
			}
			appends = append(appends, s.newMachineAppend(typeMachineReplaced, api.Machine{Realm: subject.Realm, Name: name}))
		}
		record.Machines = slices.DeleteFunc(record.Machines, func(other machine) bool { return slices.Contains(replaced, other.Name) })
		return appends, nil
	})
}
