package node

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/shipping/health"
)

// Supervisor is what `realmlog join` adds to the configuration of an enrolled node.
type Supervisor interface {
	// RecordStart is called once the node has its ports and its data.
	RecordStart()
	// FindUplink returns the uplink to realm with its current addresses, or nil.
	FindUplink(realm string) *Uplink
	// CheckVoters returns the refusal of appends while a new realm has too few voters. It precedes every append.
	CheckVoters(listMembers func() []api.Member) error
	// GetInitialNodeCount returns the count of invited nodes from which CheckVoters derives its requirement.
	GetInitialNodeCount() uint32
	ListProblems() []api.HealthProblem
}

// certificateCheckInterval spaces the reads of the node's other certificate and of its intermediate CA.
const certificateCheckInterval = time.Second

// certificateCheck has what a node has last found out about the certificates that it does not present.
type certificateCheck struct {
	mutex     sync.Mutex
	checkedAt time.Time
	problems  []api.HealthProblem
	// otherExpiry is zero unless the certificate for the other realm name is valid.
	otherExpiry time.Time
}

func (n *node) findCurrentUplink(realm string) *Uplink {
	if n.config.Supervisor == nil {
		return nil
	}
	return n.config.Supervisor.FindUplink(realm)
}

func (n *node) checkVoters() error {
	if n.config.Supervisor == nil {
		return nil
	}
	return n.config.Supervisor.CheckVoters(func() []api.Member { return listCommittedMembers(n.store.Consensus().Status()) })
}

// listCommittedMembers returns nil for a node without a realm, whose status has the configured members as voters.
func listCommittedMembers(status consensus.Status) []api.Member {
	if !status.Bootstrapped {
		return nil
	}
	return status.DurableMembers
}

func (n *node) checkCertificates() (problems []api.HealthProblem, otherExpiry time.Time) {
	check := &n.certificateCheck
	check.mutex.Lock()
	defer check.mutex.Unlock()
	if time.Since(check.checkedAt) < certificateCheckInterval {
		return check.problems, check.otherExpiry
	}
	if n.enrollment != nil {
		if err := n.enrollment.CheckIssuer(); err != nil {
			problems = append(problems, api.HealthProblem{Kind: health.IssuerInvalid, Message: "renews no enrolled machine: " + api.AsError(err, api.CodeInternal).Message})
		}
	}
	if other := n.fileConfig.ForRealm(n.config.findOtherRealm()); other.Failover != nil && other.TLS != nil {
		var err error
		if otherExpiry, err = n.authority.CheckKeyPair(auth.Config{Local: other.identity(), TLS: other.TLS}); err != nil {
			problems = append(problems, api.HealthProblem{Kind: health.FailoverCertificateInvalid, Message: fmt.Sprintf("cannot serve realm %q after a promotion: %v", other.Realm, err)})
		}
	}
	check.checkedAt, check.problems, check.otherExpiry = time.Now(), slices.Clip(problems), otherExpiry
	return check.problems, otherExpiry
}

// findCertificateExpiry returns the earlier expiry of the node's certificates for its two realm names.
func (n *node) findCertificateExpiry() time.Time {
	expiry := n.authority.CertificateExpiry()
	if _, other := n.checkCertificates(); !other.IsZero() && other.Before(expiry) {
		return other
	}
	return expiry
}

func (n *node) listProblems() []api.HealthProblem {
	const maxMessageLength = 300
	checked, _ := n.checkCertificates()
	problems := slices.Clone(checked)
	if n.config.Supervisor != nil {
		problems = append(problems, n.config.Supervisor.ListProblems()...)
	}
	if err := n.checkVoters(); err != nil {
		problems = append(problems, api.HealthProblem{
			Kind: health.AwaitingNodes, Message: api.AsError(err, api.CodeInternal).Message, InvitedNodeCount: n.config.Supervisor.GetInitialNodeCount(),
		})
	}
	for index, problem := range problems {
		problems[index].Message = fmt.Sprintf("%.*s", maxMessageLength, problem.Message)
	}
	return problems
}
