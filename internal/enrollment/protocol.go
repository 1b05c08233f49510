package enrollment

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
)

// ProtocolName selects enrollment in the TLS handshake on the link port, which is the only one that a site can dial.
const ProtocolName = "realmlog-enrollment/1"

const (
	maxRequestBytes = 32 << 10
	// maxResponseBytes holds the largest revocation lists that nodes exchange.
	maxResponseBytes = 17 << 20
	// requestTimeout ends a request before the deadline of its handshake, so that its error is sent.
	requestTimeout = 10 * time.Second
	dialTimeout    = 5 * time.Second
	callTimeout    = 30 * time.Second
)

// ServeConn answers one request.
func (s *Service) ServeConn(ctx context.Context, conn *tls.Conn) {
	request := &enrollmentpb.Request{}
	if err := (protodelim.UnmarshalOptions{MaxSize: maxRequestBytes}).UnmarshalFrom(bufio.NewReader(conn), request); err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := s.answerRequest(ctx, conn.ConnectionState().PeerCertificates, request)
	if err != nil {
		slog.Debug("an enrollment request has failed", "address", conn.RemoteAddr().String(), "error", err)
		refusal := api.AsError(err, api.CodeInternal)
		response = &enrollmentpb.Response{ErrorCode: string(refusal.Code), ErrorMessage: refusal.Message}
	}
	// The machine repeats a request without an answer.
	_, _ = protodelim.MarshalTo(conn, response)
}

func (s *Service) answerRequest(ctx context.Context, chain []*x509.Certificate, request *enrollmentpb.Request) (response *enrollmentpb.Response, err error) {
	if err := s.config.LoadRevocations(ctx); err != nil {
		return nil, err
	}
	switch kind := request.Kind.(type) {
	case *enrollmentpb.Request_Join:
		response, err = s.join(ctx, kind.Join)
	case *enrollmentpb.Request_Renew:
		response, err = s.renew(ctx, chain, kind.Renew)
	default:
		err = api.Errorf(api.CodeInvalidArgument, "node %s does not know the kind of the request", s.config.Node)
	}
	if err != nil {
		return nil, err
	}
	roots, revocations := s.config.Authority.Trust()
	response.Roots, response.Settings = certs.EncodeCertificates(roots...), s.config.MachineSettings
	if encoded := revocations.Encode(); !bytes.Equal(ComputeRevocationsDigest(encoded), request.GetRenew().GetRevocationsDigest()) {
		response.Revocations = encoded
	}
	for target, revokedAt := range s.config.Authority.SelectRevocations(s.config.Realm) {
		revocation := &enrollmentpb.Revocation{Name: target.Name, Serial: target.Serial, TimeNs: revokedAt.UnixNano()}
		response.HeadquartersRevocations = append(response.HeadquartersRevocations, revocation)
	}
	return response, nil
}

// MergeRevocations returns the sorted union of a and b, so that a node with fewer undoes none.
func MergeRevocations(a, b []*enrollmentpb.Revocation) []*enrollmentpb.Revocation {
	merged := slices.Concat(a, b)
	slices.SortFunc(merged, func(a, b *enrollmentpb.Revocation) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Serial, b.Serial), cmp.Compare(b.TimeNs, a.TimeNs))
	})
	return slices.CompactFunc(merged, func(a, b *enrollmentpb.Revocation) bool { return a.Name == b.Name && a.Serial == b.Serial })
}

// ComputeRevocationsDigest returns RenewRequest.RevocationsDigest for the content of Response.Revocations.
func ComputeRevocationsDigest(encoded []byte) []byte {
	digest := sha256.Sum256(encoded)
	return digest[:]
}

// Caller sends a machine's requests to headquarters.
type Caller struct {
	Headquarters string
	Addresses    []string
	// FallbackAddresses are tried after Addresses.
	FallbackAddresses []string
	// SelectRoots returns the trusted roots, which may be among the certificates that headquarters has presented.
	SelectRoots func(presented []*x509.Certificate) certs.Roots
	Revocations certs.Revocations
	// HeadquartersRevocations is a result of MergeRevocations.
	HeadquartersRevocations []*enrollmentpb.Revocation
	// KeyPair is empty for a JoinRequest.
	KeyPair tls.Certificate
}

// Answer is a response, and the certificates that its sender has presented.
type Answer struct {
	*enrollmentpb.Response
	Presented []*x509.Certificate
	// Address is where the sender was dialed.
	Address string
}

// ErrRefused is in the error of a Call that a node of headquarters has answered.
var ErrRefused = errors.New("headquarters has refused the request")

// errForeignCA is not an api.Error, because the next address may be that of the right fleet.
var errForeignCA = errors.New("its certificate is from another CA")

// Call tries the addresses in random order, until one answers. It passes a final refusal too, because an old headquarters
// that is not yet fenced lacks the latest invitations. An answer with an IssuerError is returned only if there is no other.
// It calls newRequest with the local address of each connection, once the other end has proven its realm.
func (c Caller) Call(ctx context.Context, newRequest func(local net.IP) (*enrollmentpb.Request, error)) (Answer, error) {
	var failures []error
	var withoutIssuer Answer
	var finalErr error
	for _, address := range slices.Concat(shuffleAddresses(c.Addresses), shuffleAddresses(c.FallbackAddresses)) {
		answer, err := c.callAddress(ctx, address, newRequest)
		switch {
		case err == nil && answer.IssuerError != "":
			withoutIssuer = answer
		case IsFinal(err):
			finalErr = cmp.Or(finalErr, err)
		case err == nil || ctx.Err() != nil:
			return answer, err
		default:
			failures = append(failures, fmt.Errorf("%s: %w", address, err))
		}
	}
	if withoutIssuer.Response != nil {
		return withoutIssuer, nil
	}
	if finalErr != nil {
		return Answer{}, finalErr
	}
	failure := errors.Join(failures...)
	unavailable := api.Errorf(api.CodeUnavailable, "no node of realm %q has served the request: %v", c.Headquarters, failure)
	switch {
	case errors.As(failure, new(*api.Error)):
		return Answer{}, fmt.Errorf("%w: %w", ErrRefused, unavailable)
	case errors.Is(failure, errForeignCA):
		return Answer{}, api.Errorf(api.CodePermissionDenied, "realm %q belongs to another fleet, or has replaced its CA: %v", c.Headquarters, failure)
	}
	return Answer{}, unavailable
}

func shuffleAddresses(addresses []string) []string {
	shuffled := slices.Clone(addresses)
	rand.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
	return shuffled
}

// IsFinal reports whether a repeated Call would get the error err again.
func IsFinal(err error) bool {
	return slices.Contains([]api.Code{api.CodePermissionDenied, api.CodeInvalidArgument}, api.CodeOf(err))
}

func (c Caller) callAddress(ctx context.Context, address string, newRequest func(net.IP) (*enrollmentpb.Request, error)) (Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return Answer{}, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	conn := tls.Client(socket, &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{ProtocolName},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.KeyPair, nil },
		// As between nodes, the realm in the certificate replaces the host name check.
		InsecureSkipVerify: true, VerifyConnection: c.verifyHeadquarters,
	})
	if err := conn.HandshakeContext(ctx); err != nil {
		return Answer{}, err
	}
	request, err := newRequest(socket.LocalAddr().(*net.TCPAddr).IP)
	if err != nil {
		return Answer{}, err
	}
	if _, err := protodelim.MarshalTo(conn, request); err != nil {
		return Answer{}, err
	}
	answer := Answer{Response: &enrollmentpb.Response{}, Presented: conn.ConnectionState().PeerCertificates, Address: address}
	if err := (protodelim.UnmarshalOptions{MaxSize: maxResponseBytes}).UnmarshalFrom(bufio.NewReader(conn), answer.Response); err != nil {
		return Answer{}, err
	}
	if answer.ErrorCode != "" {
		return Answer{}, &api.Error{Code: api.Code(answer.ErrorCode), Message: answer.ErrorMessage}
	}
	return answer, nil
}

func (c Caller) checkRevocation(certificate *x509.Certificate) error {
	rules := auth.FleetRules{Revocations: map[auth.RevocationTarget]time.Time{}}
	for _, revocation := range c.HeadquartersRevocations {
		rules.Revocations[auth.RevocationTarget{Realm: c.Headquarters, Name: revocation.Name, Serial: revocation.Serial}] = time.Unix(0, revocation.TimeNs)
	}
	return cmp.Or(c.Revocations.CheckCertificate(certificate), rules.CheckCertificate(certificate))
}

func (c Caller) verifyHeadquarters(state tls.ConnectionState) error {
	if state.NegotiatedProtocol != ProtocolName {
		return errors.New("its configuration lacks the key `enrollment`")
	}
	path, err := c.SelectRoots(state.PeerCertificates).Verify(state.PeerCertificates, c.checkRevocation)
	if errors.As(err, new(x509.UnknownAuthorityError)) {
		return errForeignCA
	} else if err != nil {
		return err
	}
	if subject, err := certs.ParseSubject(path[0]); err != nil || subject.Kind != certs.KindNode || subject.Realm != c.Headquarters {
		return fmt.Errorf("its certificate is that of %s %q of realm %q", subject.Kind, subject.Name, subject.Realm)
	}
	return nil
}
