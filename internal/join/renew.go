package join

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/enrollment"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
)

// maxSiteRequestInterval replaces a longer check interval while the machine waits for other nodes.
const maxSiteRequestInterval = time.Minute

// runRenewals asks headquarters for changes until ctx is done: at the start, after a signal on renewalDue, and once per check interval.
// After a failure the delay doubles up to that interval, so a fleet whose links return does not call all at once.
func (m *Machine) runRenewals(ctx context.Context) {
	for retryDelay := time.Second; ; {
		delay := max(time.Duration(m.State().Settings.CheckIntervalMs)*time.Millisecond, time.Second)
		isSettled, err := m.Renew(ctx)
		if err != nil && ctx.Err() == nil {
			slog.Warn("the certificate was not checked at headquarters; it stays in use", "error", err)
		}
		if err == nil && m.needsSite() {
			isSettled, delay = false, min(delay, maxSiteRequestInterval)
		}
		if isSettled {
			retryDelay = time.Second
		} else {
			delay = min(delay, retryDelay)
			retryDelay = 2 * delay
		}
		select {
		case <-ctx.Done():
			return
		case <-m.renewalDue:
		case <-time.After(delay/2 + rand.N(delay/2)):
		}
	}
}

// needsSite reports whether the machine cannot reach its realm or a member, or refuses appends until that has more voters.
func (m *Machine) needsSite() bool {
	state := m.State()
	return m.isIsolated.Load() || len(m.listUnreachable()) > 0 || state.Role == api.MachineNode && state.Admission.GetInitialNodeCount() > 0 && !m.hasHadVoters.Load()
}

// Renew makes one request and installs its answer. The result isSettled is true if headquarters has recorded the machine's current state.
func (m *Machine) Renew(ctx context.Context) (isSettled bool, _ error) { return m.renew(ctx, false) }

// renew takes enrollmentpb.SiteRequest.IsWaiting.
func (m *Machine) renew(ctx context.Context, isWaiting bool) (isSettled bool, _ error) {
	select {
	case m.requestSlot <- struct{}{}:
		defer func() { <-m.requestSlot }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	state := m.State()
	roots, err := certs.ReadRoots(m.LocateFile(certs.CAFileName))
	if err != nil {
		return false, err
	}
	chain, keyPair, err := m.readChain()
	if err != nil {
		return false, err
	}
	// Headquarters replaces a damaged list.
	encoded, _ := os.ReadFile(m.LocateFile(certs.RevocationsFileName))
	revocations, _ := certs.ParseRevocations(encoded, roots...)
	request := &enrollmentpb.RenewRequest{RevocationsDigest: enrollment.ComputeRevocationsDigest(encoded), AcceptsIssuerError: true}
	if isWaiting || m.needsSite() {
		request.Site = &enrollmentpb.SiteRequest{IsWaiting: isWaiting, Generation: state.Admission.Generation}
	}
	if state.Role == api.MachineWorker {
		jobChain, _ := certs.ReadRoots(m.LocateFile(JobCertificateFileName))
		request.JobChain = certs.EncodeCertificates(jobChain...)
	}
	report := &enrollmentpb.Report{TrustedRoots: roots.ListFingerprints(), HasJoined: state.HasJoined, Address: state.Self.GRPCAddress}
	reportHash := fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, chain[0].SerialNumber, report.TrustedRoots, report.HasJoined, state.History)))
	if reportHash != state.ReportHash {
		request.Report = report
	}
	caller := enrollment.Caller{
		Headquarters: state.Settings.Headquarters, Addresses: enrollment.ListAddresses(state.Settings), FallbackAddresses: state.FallbackAddresses,
		SelectRoots: func([]*x509.Certificate) certs.Roots { return roots }, KeyPair: keyPair,
		Revocations: revocations, HeadquartersRevocations: state.HeadquartersRevocations,
	}
	answer, err := caller.Call(ctx, func(net.IP) (*enrollmentpb.Request, error) {
		return &enrollmentpb.Request{Kind: &enrollmentpb.Request_Renew{Renew: request}}, nil
	})
	hasChanged := false
	if err == nil {
		hasChanged, err = m.installAnswer(ctx, roots, answer, reportHash, isWaiting)
	} else if !errors.Is(err, enrollment.ErrRefused) && !enrollment.IsFinal(err) {
		// The link of a cut-off site is reported otherwise.
		return false, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.renewalProblem = ""; err != nil {
		m.renewalProblem = err.Error()
	}
	return err == nil && !hasChanged && m.state.ReportHash == reportHash && m.state.History == state.History, err
}

// installAnswer reports whether the roots or the certificate have changed.
func (m *Machine) installAnswer(ctx context.Context, roots certs.Roots, answer enrollment.Answer, reportHash string, isWaiting bool) (hasChanged bool, err error) {
	if hasChanged, err = m.installFiles(roots, answer); err != nil {
		return false, err
	}
	err = m.updateState(func(state *State) {
		state.HeadquartersRevocations = enrollment.MergeRevocations(state.HeadquartersRevocations, answer.HeadquartersRevocations)
		state.History = cmp.Or(answer.History, state.History)
		if answer.IsReportRecorded {
			state.ReportHash = reportHash
		}
	})
	if err == nil && len(answer.Settings.GetAddresses()) > 0 {
		err = m.installSettings(answer)
	}
	if answer.Site != nil {
		needsRestart, hasRealmMoved := false, m.hasRealmMoved(ctx, answer.Site)
		siteErr := m.updateState(func(state *State) {
			needsRestart = state.applySite(answer.Site, isWaiting, hasRealmMoved, m.listUnreachable())
		})
		if err = errors.Join(err, siteErr); siteErr == nil && needsRestart {
			notify.Signal(m.restartDue)
		}
	}
	if answer.IssuerError != "" {
		err = errors.Join(err, errors.New(answer.IssuerError))
	}
	return hasChanged, err
}

// installSettings takes the addresses also from settings whose template this node cannot apply.
func (m *Machine) installSettings(answer enrollment.Answer) error {
	install := func(settings *enrollmentpb.Settings) error {
		return m.updateState(func(state *State) {
			state.setSettings(settings, answer.Address, state.Settings.Addresses, state.Settings.StandbyAddresses, state.FallbackAddresses)
		})
	}
	err := install(answer.Settings)
	if err != nil {
		settings := proto.CloneOf(answer.Settings)
		settings.NodeTemplate = m.State().Settings.NodeTemplate
		_ = install(settings) // The first error is reported.
	}
	return err
}

// installFiles writes the certificates, roots and revocations of answer, if together they leave the machine with a valid
// certificate. It reports whether the roots or the certificate have changed.
//
// Each write leaves the files consistent: the revocations are signed by a root that is both in trusted and in the new
// roots, and a new certificate comes with the cross certificate that leads to a root in trusted.
func (m *Machine) installFiles(trusted certs.Roots, answer enrollment.Answer) (hasChanged bool, _ error) {
	encodedChain, err := m.selectContent(answer.Chain, CertificateFileName)
	if err != nil {
		return false, err
	}
	encodedRevocations, err := m.selectContent(answer.Revocations, certs.RevocationsFileName)
	if err != nil {
		return false, err
	}
	chain, chainErr := certs.ParseCertificates(encodedChain)
	offered, rootsErr := certs.ParseCertificates(answer.Roots)
	if err := errors.Join(chainErr, rootsErr); err != nil {
		return false, fmt.Errorf("the answer of headquarters: %w", err)
	}
	roots := trusted.SelectSuccessors(offered, slices.Concat(answer.Presented, chain))
	// A node that has yet to get the new root accepts the certificate through the cross certificate, and offers only the previous one.
	if path, err := trusted.Verify(chain, certs.Revocations{}.CheckCertificate); err == nil && !roots.SharesKey(path[len(path)-1:]) {
		roots = trusted
	}
	if err := m.checkFiles(trusted, roots, chain, encodedRevocations); err != nil {
		return false, fmt.Errorf("the answer of headquarters was not installed: %w", err)
	}
	for _, file := range []struct {
		name    string
		content []byte
	}{
		{certs.RevocationsFileName, answer.Revocations},
		{JobCertificateFileName, answer.JobChain},
		{CertificateFileName, answer.Chain},
		{certs.CAFileName, certs.EncodeCertificates(roots...)},
	} {
		if len(file.content) == 0 {
			continue
		}
		isWritten, err := m.writeIfChanged(file.name, file.content)
		if err != nil {
			return false, err
		}
		hasChanged = hasChanged || isWritten && file.name != certs.RevocationsFileName
	}
	if hasChanged {
		slog.Info("installed certificates from headquarters", "expires", chain[0].NotAfter, "roots", roots.ListFingerprints())
	}
	return hasChanged, nil
}

// selectContent returns received, or the content of the file name if that is empty.
func (m *Machine) selectContent(received []byte, name string) ([]byte, error) {
	if len(received) > 0 {
		return received, nil
	}
	return os.ReadFile(m.LocateFile(name))
}

func (m *Machine) checkFiles(trusted, roots certs.Roots, chain []*x509.Certificate, encodedRevocations []byte) error {
	if !certs.MatchesKey(chain[0], m.key) {
		return errors.New("the certificate has another key")
	}
	for _, verifiers := range []certs.Roots{trusted, roots} {
		revocations, err := certs.ParseRevocations(encodedRevocations, verifiers...)
		if err != nil {
			return err
		}
		if _, err := verifiers.Verify(chain, revocations.CheckCertificate); err != nil {
			return err
		}
	}
	return nil
}
