// Package join enrolls a machine in a site, adds its node to the realm, and keeps its certificates and configuration current.
package join

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"go.yaml.in/yaml/v3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
	"github.com/kolvana/realmlog/internal/node"
)

// Names within a machine's directory.
const (
	KeyFileName            = "machine.key"
	CertificateFileName    = "machine.crt"
	JobCertificateFileName = "job.crt"
	ConfigFileName         = "node.yaml"
	jobKeyFileName         = "job.key"
	stateFileName          = "machine.json"
	// overridesFileName and usersFileName belong to the operator.
	overridesFileName = "local.yaml"
	usersFileName     = "users.yaml"
	dataDirectoryName = "data"
)

// State is the content of stateFileName. It is written last, so a machine that has it has all other files.
type State struct {
	Realm string          `json:"realm"`
	Name  string          `json:"name"`
	Role  api.MachineRole `json:"role"`
	// TokenHash identifies the last token that headquarters has accepted.
	TokenHash string `json:"token_hash"`
	// Hosts and Self are those of a node, and WorkerFlags those of a worker.
	Hosts       []string   `json:"hosts,omitempty"`
	Self        api.Member `json:"self,omitzero"`
	WorkerFlags []string   `json:"worker_flags,omitempty"`

	Admission *enrollmentpb.Admission `json:"admission"`
	Settings  *enrollmentpb.Settings  `json:"settings"`
	// FallbackAddresses has the addresses at which headquarters has last answered, if Settings lacks the one that was dialed.
	FallbackAddresses []string `json:"fallback_addresses,omitempty"`
	// StartedTemplate is the Settings.NodeTemplate with which the node has last started, if that is known.
	StartedTemplate *string `json:"started_template,omitempty"`
	// MovedHosts has, by name, the hosts of the members that have enrolled again at another one.
	MovedHosts map[string]string `json:"moved_hosts,omitempty"`
	// History is that of headquarters in its last answer.
	History uint64 `json:"history,omitempty"`
	// HeadquartersRevocations keeps a stolen node of headquarters from changing Settings.
	HeadquartersRevocations []*enrollmentpb.Revocation `json:"headquarters_revocations,omitempty"`
	// Members is the last known membership. It is empty until a node knows the realm that it joins.
	Members []api.Member `json:"members,omitempty"`
	// HasJoined ends the bootstrap and the changes of the membership for good, so that an emptied data directory repeats neither.
	HasJoined bool `json:"has_joined,omitempty"`
	// ReportHash identifies the last report that headquarters has recorded.
	ReportHash string `json:"report_hash,omitempty"`
}

// Machine is the directory of a machine. Its methods are safe for concurrent use.
type Machine struct {
	directory string
	key       crypto.Signer

	// renewalDue and restartDue are signals for Run.
	renewalDue, restartDue chan struct{}
	// requestSlot is a mutex for a request to headquarters and the installation of its answer.
	requestSlot chan struct{}
	// hasHadVoters is true once the realm has had the voters for its first append.
	hasHadVoters atomic.Bool
	// isIsolated is true while no known node of the realm has a leader.
	isIsolated atomic.Bool
	// unreachable has the members that the node has last failed to reach, with the addresses that it uses.
	unreachable atomic.Pointer[[]api.Member]

	mutex sync.Mutex
	state State
	// config is the content of ConfigFileName, and template the Settings.NodeTemplate in it.
	config   node.Config
	template string
	// failedStart is nil unless the node runs with State.StartedTemplate because it could not start with a later one.
	failedStart *failedStart
	// loadedTemplate is that of the last LoadConfig, and hasStarted whether the node has started since.
	loadedTemplate string
	hasStarted     bool
	// renewalProblem is the last refusal of headquarters, or empty.
	renewalProblem string
}

// Open reads the state in directory, which may have none. The key is the result of LoadKey.
func Open(directory string, key crypto.Signer) (*Machine, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	m := &Machine{directory: directory, key: key, renewalDue: make(chan struct{}, 1), restartDue: make(chan struct{}, 1), requestSlot: make(chan struct{}, 1)}
	content, err := os.ReadFile(m.LocateFile(stateFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return m, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, &m.state); err != nil || m.state.Admission == nil || m.state.Settings == nil {
		return nil, fmt.Errorf("%s is damaged; join with a new invitation and an empty directory", m.LocateFile(stateFileName))
	}
	return m, nil
}

// IsEnrolled reports whether directory has the state of a machine.
func IsEnrolled(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, stateFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// LoadKey reads the key at path. If there is none and mayCreate is set, it creates one.
func LoadKey(path string, mayCreate bool) (crypto.Signer, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && mayCreate {
		key, err := certs.GenerateKey()
		if err != nil {
			return nil, err
		}
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return nil, err
		}
		return key, certs.WriteKeys(path, key)
	} else if err != nil {
		return nil, err
	}
	keys, err := certs.ParseKeys(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return keys[0], nil
}

// LocateFile returns the absolute path of name in the machine's directory.
func (m *Machine) LocateFile(name string) string { return filepath.Join(m.directory, name) }

// State returns the current state. Its Name is empty before the enrollment.
func (m *Machine) State() State {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

// updateState saves the state with change applied, and the node's configuration that follows from it.
// The function change must replace slices and messages instead of modifying them. After an error, nothing has changed.
func (m *Machine) updateState(change func(*State)) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	changed := m.state
	change(&changed)
	changed.Members = changed.applyMoves(changed.Members)
	if err := m.writeConfig(changed); err != nil {
		return err
	}
	content, err := json.MarshalIndent(changed, "", "  ")
	if err != nil {
		return err
	}
	if _, err := m.writeIfChanged(stateFileName, content); err != nil {
		return err
	}
	m.state = changed
	return nil
}

func (m *Machine) writeIfChanged(name string, content []byte) (hasChanged bool, _ error) {
	if stored, err := os.ReadFile(m.LocateFile(name)); err == nil && string(stored) == string(content) {
		return false, nil
	}
	return true, certs.WritePublicFile(m.LocateFile(name), content)
}

func (m *Machine) writeConfig(state State) error {
	if state.Role != api.MachineNode || len(state.Members) == 0 {
		return nil
	}
	overrides, err := os.ReadFile(m.LocateFile(overridesFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	settings := state.copySettingsWithFallback()
	if m.failedStart != nil && m.failedStart.template == settings.NodeTemplate {
		settings.NodeTemplate = *state.StartedTemplate
	}
	config, err := node.NewEnrolledConfig(node.Config{
		Realm: state.Realm, Node: state.Name, Members: state.Members, DataDirectory: dataDirectoryName, UsersFile: usersFileName,
		TLS: &auth.TLSFiles{CA: certs.CAFileName, Certificate: CertificateFileName, Key: KeyFileName},
	}, settings, overrides)
	if err != nil {
		return fmt.Errorf("the configuration from enrollment.site at headquarters and %s: %w", m.LocateFile(overridesFileName), err)
	}
	content, err := yaml.Marshal(config)
	if err != nil {
		return err
	}
	header := fmt.Sprintf("# `realmlog join` overwrites this file. Put this node's own keys in %s.\n", overridesFileName)
	if _, err = m.writeIfChanged(ConfigFileName, append([]byte(header), content...)); err == nil {
		m.config, m.template = config, settings.NodeTemplate
	}
	return err
}

// Login returns the credentials of the machine in its realm.
func (m *Machine) Login() (login.Settings, error) {
	key, err := certs.EncodeKeys(m.key)
	identity := login.Identity{Certificate: m.LocateFile(CertificateFileName), KeyPEM: string(key)}
	return login.Settings{CA: m.LocateFile(certs.CAFileName), Identity: identity}, err
}

// ListEndpoints returns the gRPC addresses of the realm's nodes.
func (s State) ListEndpoints() (addresses []string) {
	if len(s.Members) == 0 {
		return s.Admission.Peers
	}
	for _, member := range s.Members {
		addresses = append(addresses, member.GRPCAddress)
	}
	return addresses
}

func (m *Machine) readChain() ([]*x509.Certificate, tls.Certificate, error) {
	chain, err := certs.ReadRoots(m.LocateFile(CertificateFileName))
	keyPair := tls.Certificate{PrivateKey: m.key}
	for _, certificate := range chain {
		keyPair.Certificate = append(keyPair.Certificate, certificate.Raw)
	}
	return chain, keyPair, err
}

// SetWorkerFlags replaces the flags with which the worker starts.
func (m *Machine) SetWorkerFlags(flags []string) error {
	return m.updateState(func(state *State) { state.WorkerFlags = flags })
}
