package api

import (
	"context"
	"time"
)

// MaxSiteMachines limits the enrolled machines of a site, and MaxSiteInvitations its unexpired invitations.
const (
	MaxSiteMachines    = 1000
	MaxSiteInvitations = 100
)

// Enrollment lets an admin of headquarters add machines to sites.
type Enrollment interface {
	// InviteSite returns a token for `realmlog join`. Headquarters keeps only its hash.
	InviteSite(ctx context.Context, request InviteRequest) (Invitation, error)
	// CancelInvitations invalidates all tokens of a site. The machines that have enrolled stay.
	CancelInvitations(ctx context.Context, request CancelInvitationsRequest) (CanceledInvitations, error)
	ListMachines(ctx context.Context, request MachineListRequest) (MachineList, error)
	// CreateIssuerKey and InstallIssuer give the answering node a new intermediate CA, whose private key never leaves it.
	CreateIssuerKey(ctx context.Context, request IssuerKeyRequest) (IssuerKey, error)
	InstallIssuer(ctx context.Context, request InstallIssuerRequest) (InstalledIssuer, error)
}

// InviteRequest says what a token permits.
type InviteRequest struct {
	Realm string `json:"realm"`
	// Nodes and Workers are the counts of machines that may join, besides those that take the place of Replace.
	Nodes    int32    `json:"nodes"`
	Workers  int32    `json:"workers"`
	Validity Duration `json:"validity"`
	// Replace names enrolled machines. Each is removed and revoked once a new machine has taken its place.
	Replace []string `json:"replace,omitempty"`
	// Restore replaces all nodes of the realm. The first new one stays empty until a restore or an init.
	Restore bool `json:"restore,omitempty"`
	// Peers are gRPC addresses of the realm's nodes, for a realm that was deployed without enrollment.
	Peers []string `json:"peers,omitempty"`
	// DNSNames are path.Match patterns of the names that a node may have in its certificate, besides IP addresses.
	DNSNames []string `json:"dns_names,omitempty"`
	// JobGrants are the grants of the workers' jobs. The default is read.
	JobGrants []string `json:"job_grants,omitempty"`
}

// Invitation is the result of InviteSite. Nodes and Workers include the replacements.
type Invitation struct {
	Realm   string    `json:"realm"`
	Token   string    `json:"token"`
	Nodes   int32     `json:"nodes"`
	Workers int32     `json:"workers"`
	Expires time.Time `json:"expires"`
}

// CancelInvitationsRequest names a site.
type CancelInvitationsRequest struct {
	Realm string `json:"realm"`
}

// CanceledInvitations counts the invitations that had not expired.
type CanceledInvitations struct {
	Count int32 `json:"count"`
}

// MachineListRequest selects one page of machines, ordered by realm and name.
type MachineListRequest struct {
	// Realm is empty for all sites.
	Realm string `json:"realm"`
	// After is the Next of the previous page.
	After string `json:"after"`
}

// MachineList is one page of machines. Next is empty on the last.
type MachineList struct {
	Machines []Machine `json:"machines"`
	Next     string    `json:"next,omitempty"`
}

// MachineRole is what a machine runs.
type MachineRole string

// Machine roles.
const (
	MachineNode   MachineRole = "node"
	MachineWorker MachineRole = "worker"
)

// Machine is an enrolled machine, as it last reported itself.
type Machine struct {
	Realm string      `json:"realm"`
	Name  string      `json:"name"`
	Role  MachineRole `json:"role"`
	// Address is the gRPC address of a node.
	Address string `json:"address,omitempty"`
	// Joined is false until a node votes in its realm, or until a worker has started.
	Joined  bool `json:"joined"`
	Revoked bool `json:"revoked"`
	// Invited, Serial and Expires are those of its certificate.
	Invited time.Time `json:"invited"`
	Serial  string    `json:"serial"`
	Expires time.Time `json:"expires"`
	// Root is the fingerprint of the root CA of its certificate, and Delegated the time of the `realmlog cert delegate` that created its issuer.
	Root      string    `json:"root"`
	Delegated time.Time `json:"delegated"`
	// TrustedRoots are the fingerprints of the roots that it accepts.
	TrustedRoots []string `json:"trusted_roots,omitempty"`
}

// IssuerKeyRequest has no parameters.
type IssuerKeyRequest struct{}

// IssuerKey is the public key of a node's next intermediate CA.
type IssuerKey struct {
	Realm string `json:"realm"`
	Node  string `json:"node"`
	// ExcludedRealms are the names of headquarters and its standby, which the name constraints must exclude.
	ExcludedRealms []string `json:"excluded_realms"`
	// PublicKey is a DER SubjectPublicKeyInfo.
	PublicKey []byte `json:"public_key"`
}

// InstallIssuerRequest has the PEM certificate for an IssuerKey, followed by the rest of its chain.
type InstallIssuerRequest struct {
	Chain string `json:"chain"`
}

// InstalledIssuer describes the intermediate CA of a node.
type InstalledIssuer struct {
	Node    string    `json:"node"`
	Root    string    `json:"root"`
	Expires time.Time `json:"expires"`
}
