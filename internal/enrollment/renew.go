package enrollment

import (
	"context"
	"crypto/x509"
	"log/slog"
	"math"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
)

// renew answers the holder of the certificate chain. It needs the log only for a report, and after the revocation of a node of headquarters.
func (s *Service) renew(ctx context.Context, chain []*x509.Certificate, request *enrollmentpb.RenewRequest) (*enrollmentpb.Response, error) {
	path, leaf, err := s.verifyEnrolled(chain)
	if err != nil {
		return nil, err
	}
	// A renewal must not depend on a majority of headquarters.
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	keyHash := computeHash(path[0].RawSubjectPublicKeyInfo)
	var issuerErr error
	if s.isOfRevokedNode(path[1]) {
		err := s.findRecordedKey(ctx, path[0])
		const format = "the certificate is from a revoked node of headquarters, so it is renewed only for a recorded machine: %v"
		switch {
		case api.CodeOf(err) == api.CodeNotFound && request.AcceptsIssuerError && s.mayHaveLostRecords(path[1]):
			// The machine learns of the new history and reports, which restores its record for the next request.
			issuerErr = api.Errorf(api.CodeFailedPrecondition, format, err)
		case err != nil:
			return nil, api.Errorf(api.CodeUnavailable, format, err)
		}
	}
	response := &enrollmentpb.Response{}
	if issuerErr == nil {
		issuerErr = s.renewCertificates(path, leaf, request, response)
	}
	if request.AcceptsIssuerError && api.CodeOf(issuerErr) == api.CodeFailedPrecondition {
		// The machine still needs the settings.
		response.IssuerError = api.AsError(issuerErr, api.CodeInternal).Message
	} else if issuerErr != nil {
		return nil, issuerErr
	}
	if histories, _ := s.config.ListHistories(); len(histories) > 0 {
		response.History = uint64(histories[len(histories)-1])
	}
	// A machine with a new certificate reports that next. A node that lacks one of the machine's roots would record the wrong one.
	roots, _ := s.config.Authority.Trust()
	isUnknown := func(root string) bool { return !slices.Contains(roots.ListFingerprints(), root) }
	if request.Report != nil && response.Chain == nil && !slices.ContainsFunc(request.Report.TrustedRoots, isUnknown) {
		err := s.recordReport(ctx, leaf, path, request.Report)
		if response.IsReportRecorded = err == nil; err != nil {
			slog.Warn("the report of a machine was not recorded", "site", leaf.Realm, "machine", leaf.Name, "error", err)
		}
	}
	if request.Site != nil {
		// The machine asks again.
		response.Site, _ = s.describeSite(ctx, leaf.Subject, keyHash, request.Site)
	}
	return response, nil
}

const reportTimeout = 5 * time.Second

// mayHaveLostRecords reports whether intermediate precedes the latest `init`, restore or unplanned promotion.
// A missing record is then no evidence that a certificate of it is forged.
func (s *Service) mayHaveLostRecords(intermediate *x509.Certificate) bool {
	position, err := s.config.FindLossPosition()
	if err != nil {
		return false
	}
	historyStart, err := s.config.ReadCommitTime(position + 1)
	return err == nil && certs.ParseIssueTime(intermediate).Before(historyStart)
}

// renewCertificates sets the chains of response that are due.
func (s *Service) renewCertificates(path []*x509.Certificate, leaf certs.Leaf, request *enrollmentpb.RenewRequest, response *enrollmentpb.Response) error {
	issuer, err := s.loadIssuer()
	if err != nil {
		return err
	}
	if response.Chain, err = s.renewIfDue(issuer, path, leaf); err != nil {
		return err
	}
	// A job can overwrite its certificate, which must not keep the worker's from being renewed.
	jobChain, _ := certs.ParseCertificates(request.JobChain)
	if jobPath, jobLeaf, jobErr := s.verifyEnrolled(jobChain); jobErr == nil && jobLeaf.Subject == leaf.Subject {
		response.JobChain, err = s.renewIfDue(issuer, jobPath, jobLeaf)
	}
	return err
}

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
//
// An issuer of an earlier delegation may be about to be revoked, so it leaves a machine to the member that has a later one,
// until half of the validity has passed. The other data centre has its own delegations, whose order means nothing here.
func (s *Service) renewIfDue(issuer *certs.Intermediate, path []*x509.Certificate, leaf certs.Leaf) ([]byte, error) {
	validity := s.config.Settings.resolveValidity()
	extension := min(validity, time.Until(issuer.Chain[0].NotAfter)) - time.Until(path[0].NotAfter)
	minExtension := validity / renewalDivisor
	holder, own := findHolder(path[1]), findHolder(issuer.Chain[0])
	isHolder := func(member api.Member) bool { return member.Name == holder.Name }
	switch order := certs.ParseIssueTime(issuer.Chain[0]).Compare(certs.ParseIssueTime(path[1])); {
	case order > 0, s.isOfRevokedNode(path[1]) && !s.isOfRevokedNode(issuer.Chain[0]):
		minExtension = math.MinInt64
	case order < 0 && holder.Realm == own.Realm && holder != own && slices.ContainsFunc(s.config.ListMembers(), isHolder):
		minExtension = validity / 2
	}
	if extension < minExtension {
		return nil, nil
	}
	_, encoded, err := s.signVerified(issuer, leaf, path[0].PublicKey)
	return encoded, err
}

// recordReport also completes the replacements of a machine that has joined.
func (s *Service) recordReport(ctx context.Context, leaf certs.Leaf, path []*x509.Certificate, report *enrollmentpb.Report) error {
	subject, keyHash := leaf.Subject, computeHash(path[0].RawSubjectPublicKeyInfo)
	return s.updateSite(ctx, subject.Realm, func(record *site) (appends []api.StreamAppend, _ error) {
		record.restoreMachine(leaf, keyHash, report.Address)
		reporter, err := record.findByKey(subject.Name, keyHash)
		if err != nil {
			return nil, err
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
			appends = append(appends, s.newMachineAppend(typeMachineReplaced, machineRecord{Machine: api.Machine{Realm: subject.Realm, Name: name}}))
		}
		record.Machines = slices.DeleteFunc(record.Machines, func(other machine) bool { return slices.Contains(replaced, other.Name) })
		record.finishFormation()
		return appends, nil
	})
}

// restoreMachine adds the machine with the valid certificate leaf if a restore or promotion has lost its entry, or its move.
// It takes the address of a node only if the certificate has that host.
func (s *site) restoreMachine(leaf certs.Leaf, keyHash, address string) {
	restored := machine{Name: leaf.Name, applicant: applicant{Role: api.MachineWorker, KeyHash: keyHash}}
	isMachine := slices.Contains(leaf.Grants, string(auth.RoleWorker))
	if leaf.Kind == certs.KindNode {
		host, port, _ := net.SplitHostPort(address)
		_, portErr := strconv.ParseUint(port, 10, 16)
		isMachine = portErr == nil && slices.ContainsFunc(leaf.Hosts, func(other string) bool { return isSameHost(host, other) })
		restored.Role, restored.Address = api.MachineNode, address
	}
	switch known := s.findByName(leaf.Name); {
	case !isMachine:
	case known == nil && len(s.Machines) < api.MaxSiteMachines:
		s.Machines, s.HasLostRecords = append(s.Machines, restored), true
	case known != nil && known.KeyHash == keyHash:
		known.Address = restored.Address
	}
}
