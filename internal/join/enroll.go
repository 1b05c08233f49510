package join

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/enrollment"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
)

const (
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 10 * time.Second
)

// Options describe a machine that is not enrolled yet.
type Options struct {
	Role api.MachineRole
	// Hosts are for a node's certificate, and the first for its ports. The default is the address from which it reaches headquarters.
	Hosts                        []string
	GRPCPort, PeerPort, HTTPPort uint16
	WorkerFlags                  []string
}

// repeatUntilSuccess calls attempt until it succeeds, fails with an error for which isFinal is true, or ctx is done.
func repeatUntilSuccess(ctx context.Context, activity string, isFinal func(error) bool, attempt func() error) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := attempt()
		if err == nil || isFinal != nil && isFinal(err) || ctx.Err() != nil {
			return err
		}
		// The first failures are normal while other machines start.
		if delay > 4*minRetryDelay {
			slog.Warn("waiting to "+activity, "error", err)
		}
		if notify.Sleep(ctx, delay) != nil {
			return err
		}
	}
}

// Enroll gets the machine's certificates with tokenText, and waits while headquarters is unavailable. It does nothing if the
// machine has already used that token. With another token, an enrolled machine keeps its name, role and ports, and by default its hosts.
func (m *Machine) Enroll(ctx context.Context, tokenText string, options Options) error {
	token, err := enrollment.ParseToken(tokenText)
	if err != nil {
		return err
	}
	state, tokenHash := m.State(), fmt.Sprintf("%x", sha256.Sum256(token.Secret))
	isMoving := state.Name != "" && len(options.Hosts) > 0 && !slices.Equal(options.Hosts, state.Hosts)
	switch {
	case state.TokenHash == tokenHash && isMoving:
		return fmt.Errorf("%s has used this token with the hosts %q; to move it, invite with --replace %[1]s", state.Name, state.Hosts)
	case state.TokenHash == tokenHash:
		return nil
	case state.Name == "":
		state = State{Realm: token.Realm, Role: options.Role, WorkerFlags: options.WorkerFlags}
	case state.Realm != token.Realm:
		return fmt.Errorf("the token is for realm %q, but %s belongs to %s of realm %q", token.Realm, m.directory, state.Name, state.Realm)
	}
	if isMoving {
		state.Hosts, state.Self = options.Hosts, moveMember(state.Self, options.Hosts[0])
		state.recordMove(state.Name, options.Hosts[0])
		if err := checkPorts(state.Self); err != nil {
			return err
		}
	}
	request, err := m.newJoinRequest(token, state.Role)
	if err != nil {
		return err
	}
	selectPinned := func(certificates []*x509.Certificate) (roots certs.Roots) {
		for _, certificate := range certificates {
			if slices.Contains(token.Roots, certs.ComputeFingerprint(certificate)) {
				roots = append(roots, certificate)
			}
		}
		return roots
	}
	// A cross certificate has the fingerprint of the root that it signs, and serves as well as that.
	caller := enrollment.Caller{Headquarters: token.Headquarters, Addresses: token.Addresses, SelectRoots: selectPinned}
	var answer enrollment.Answer
	err = repeatUntilSuccess(ctx, "enroll at headquarters", enrollment.IsFinal, func() (err error) {
		answer, err = caller.Call(ctx, func(local net.IP) (*enrollmentpb.Request, error) {
			return &enrollmentpb.Request{Kind: &enrollmentpb.Request_Join{Join: request}}, addAddresses(request, &state, options, local)
		})
		if err == nil && isMoving {
			err = state.resolveAddressConflicts(answer.Site)
		}
		return err
	})
	if err != nil {
		return err
	}
	if answer.Admission == nil || answer.Settings == nil || len(answer.Chain) == 0 {
		return errors.New("the answer of headquarters is incomplete")
	}
	if state.Name != "" && state.Name != answer.Admission.Name {
		return fmt.Errorf("headquarters no longer knows this machine as %s; join again with an empty directory", state.Name)
	}
	if _, err := m.installFiles(selectPinned(answer.Presented), answer); err != nil {
		return err
	}
	state.setSettings(answer.Settings, answer.Address, token.Addresses)
	return m.saveEnrollment(state, tokenHash, answer)
}

func (m *Machine) newJoinRequest(token *enrollmentpb.Token, role api.MachineRole) (request *enrollmentpb.JoinRequest, err error) {
	request = &enrollmentpb.JoinRequest{Realm: token.Realm, Secret: token.Secret}
	if request.PublicKey, err = x509.MarshalPKIXPublicKey(m.key.Public()); err != nil || role == api.MachineNode {
		return request, err
	}
	jobKey, err := LoadKey(m.LocateFile(jobKeyFileName), true)
	if err != nil {
		return nil, err
	}
	request.JobPublicKey, err = x509.MarshalPKIXPublicKey(jobKey.Public())
	return request, err
}

// addAddresses completes request for a node. It first chooses the node's addresses, if state has none.
func addAddresses(request *enrollmentpb.JoinRequest, state *State, options Options, local net.IP) error {
	if state.Role != api.MachineNode {
		return nil
	}
	if state.Hosts == nil {
		if state.Hosts = options.Hosts; len(options.Hosts) == 0 {
			state.Hosts = []string{local.String()}
		}
		formatAddress := func(port uint16) string { return net.JoinHostPort(state.Hosts[0], strconv.Itoa(int(port))) }
		state.Self = api.Member{GRPCAddress: formatAddress(options.GRPCPort), PeerAddress: formatAddress(options.PeerPort), HTTPAddress: formatAddress(options.HTTPPort)}
		if err := checkPorts(state.Self); err != nil {
			return err
		}
	}
	_, portText, _ := net.SplitHostPort(state.Self.GRPCAddress)
	port, err := strconv.ParseUint(portText, 10, 16)
	request.Hosts, request.GrpcPort = state.Hosts, uint32(port)
	return err
}

// checkPorts keeps a node that could not start from using up the invitation, or from replacing the node that has its address.
func checkPorts(self api.Member) error {
	for _, address := range listAddresses(self) {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return api.Errorf(api.CodeInvalidArgument, "%v; choose the address with --host, --grpc-port, --peer-port and --http-port", err)
		}
		defer listener.Close()
	}
	return nil
}

func listAddresses(member api.Member) []string {
	return []string{member.GRPCAddress, member.PeerAddress, member.HTTPAddress}
}

func (m *Machine) saveEnrollment(state State, tokenHash string, answer enrollment.Answer) error {
	state.Name = answer.Admission.Name
	// The saved addresses may all be outdated, as after a restore on other machines. A node that has started keeps its own.
	if state.Role == api.MachineWorker || len(state.Members) == 0 {
		state.Admission, state.Members, state.HasJoined = answer.Admission, nil, state.Role == api.MachineWorker
	}
	if state.Role == api.MachineNode {
		state.Self.Name = state.Name
		if _, err := os.Stat(m.LocateFile(usersFileName)); errors.Is(err, fs.ErrNotExist) {
			if err := (auth.UsersFile{}).Write(m.LocateFile(usersFileName)); err != nil {
				return err
			}
		}
	}
	state.TokenHash, state.ReportHash = tokenHash, ""
	state.HeadquartersRevocations = enrollment.MergeRevocations(nil, answer.HeadquartersRevocations)
	return m.updateState(func(saved *State) { *saved = state })
}
