package fleet

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/node"
)

// Users of a fleet with TLS. The admin has a token and a password; the others have certificates.
const (
	AdminUser  = "admin"
	workerUser = "worker"
	jobUser    = "job"
)

// CertificateDirectory has the CA, the users file and the admin's secrets of a
// fleet with TLS. The empty value stands for a fleet without TLS.
type CertificateDirectory string

func (d CertificateDirectory) locateFile(name string) string {
	if d == "" {
		return ""
	}
	return filepath.Join(string(d), name)
}

// UsersPath returns the path of the users file, which all realms share.
func (d CertificateDirectory) UsersPath() string { return d.locateFile("users.yaml") }

// PasswordPath returns the path of the password of AdminUser.
func (d CertificateDirectory) PasswordPath() string { return d.locateFile("admin.password") }

// AdminLogin returns the settings that authenticate AdminUser in every realm.
func (d CertificateDirectory) AdminLogin() login.Settings {
	return login.Settings{CA: d.locateFile(certs.CAFileName), Identity: login.Identity{TokenFile: d.locateFile("admin.token")}}
}

// CheckOwner refuses a directory of another user, whose symbolic links could make a client send any file as its token.
func (d CertificateDirectory) CheckOwner() error {
	if d == "" {
		return nil
	}
	info, err := os.Lstat(string(d))
	if err == nil && int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid() {
		return fmt.Errorf("the certificate directory %s belongs to another user", d)
	}
	return err
}

// Prepare creates the CA and the users, unless an earlier call has. It refuses any other
// CA: a fleet would replace the keys in its directory, and issue certificates that its nodes trust.
func (d CertificateDirectory) Prepare() error {
	if _, err := os.Stat(d.PasswordPath()); err == nil {
		return d.allowIntermediates()
	}
	if _, err := certs.CreateIssuer(string(d)); err != nil {
		return fmt.Errorf("a local fleet needs its own CA, so use another directory: %w", err)
	}
	admin, password := auth.User{Name: AdminUser, Grants: []auth.Grant{{Role: auth.RoleAdmin}}}, rand.Text()
	if err := errors.Join(admin.SetPassword(password), auth.WriteSecret(d.AdminLogin().TokenFile, admin.GenerateToken())); err != nil {
		return err
	}
	users := auth.UsersFile{Users: []auth.User{
		admin,
		{Name: workerUser, Grants: []auth.Grant{{Role: auth.RoleWorker}}},
		{Name: jobUser, Grants: []auth.Grant{{Role: auth.RoleRead}, {Role: auth.RoleAppend}}},
	}}
	if err := users.Write(d.UsersPath()); err != nil {
		return err
	}
	return auth.WriteSecret(d.PasswordPath(), password)
}

// allowIntermediates updates the CA of a fleet that an earlier release has created.
func (d CertificateDirectory) allowIntermediates() error {
	issuer, err := certs.OpenIssuer(string(d))
	if err == nil {
		_, err = issuer.AllowIntermediates()
	}
	return err
}

// IssueCertificate writes a new certificate and key for subject.
func (d CertificateDirectory) IssueCertificate(subject certs.Subject, hosts ...string) (certs.Files, error) {
	issuer, err := certs.OpenIssuer(string(d))
	if err != nil {
		return certs.Files{}, err
	}
	return issuer.Issue(subject, hosts, certs.DefaultValidity)
}

// IssueNodeFiles issues the certificate of a node. It returns nil for a fleet without TLS.
func (d CertificateDirectory) IssueNodeFiles(realm, nodeName string, hosts ...string) (*auth.TLSFiles, error) {
	if d == "" {
		return nil, nil
	}
	files, err := d.IssueCertificate(certs.Subject{Realm: realm, Kind: certs.KindNode, Name: nodeName}, hosts...)
	return &auth.TLSFiles{CA: d.locateFile(certs.CAFileName), Certificate: files.Certificate, Key: files.Key}, err
}

// secureNode issues the certificate of a node and adds it to config.
func (d CertificateDirectory) secureNode(config *node.Config) (err error) {
	if d != "" {
		config.TLS, err = d.issueLocalNodeFiles(config.Realm, config)
		config.UsersFile = d.UsersPath()
	}
	return err
}

// issueLocalNodeFiles is IssueNodeFiles for the name and address of the node of config.
func (d CertificateDirectory) issueLocalNodeFiles(realm string, config *node.Config) (*auth.TLSFiles, error) {
	host, _, err := net.SplitHostPort(config.LocalMember().GRPCAddress)
	if err != nil {
		return nil, err
	}
	return d.IssueNodeFiles(realm, config.Node, host, "localhost")
}

// secureWorkers issues the certificates of the workers and jobs of realm, and returns the flags that name them.
func (d CertificateDirectory) secureWorkers(realm string) (flags []string, err error) {
	if d == "" {
		return nil, nil
	}
	worker, workerError := d.IssueCertificate(certs.Subject{Realm: realm, Kind: certs.KindClient, Name: workerUser})
	job, jobError := d.IssueCertificate(certs.Subject{Realm: realm, Kind: certs.KindClient, Name: jobUser})
	return []string{"--ca", d.locateFile(certs.CAFileName), "--cert", worker.Certificate, "--job-cert", job.Certificate}, errors.Join(workerError, jobError)
}

// newProvisioner completes options.CertificateDirectory and loads the admin's credentials.
func newProvisioner(options *Options) (p provisioner, err error) {
	p = provisioner{options: options, reserver: newPortReserver(), namedLinks: map[string]*linkproxy.Link{}}
	if options.TLS && options.CertificateDirectory == "" {
		options.CertificateDirectory = CertificateDirectory(filepath.Join(options.Directory, certificateDirectoryName))
		if err := options.CertificateDirectory.Prepare(); err != nil {
			return p, err
		}
	}
	if options.CertificateDirectory == "" {
		return p, nil
	}
	// A node would resolve a relative path against the directory of its configuration.
	absolute, err := filepath.Abs(string(options.CertificateDirectory))
	if err != nil {
		return p, err
	}
	options.CertificateDirectory = CertificateDirectory(absolute)
	p.credentials, err = login.Load(options.CertificateDirectory.AdminLogin())
	return p, err
}

// HasCertificates reports whether the fleet in directory has run with Options.TLS.
func HasCertificates(directory string) bool { return hasEntry(directory, certificateDirectoryName) }

// Certificates returns the fleet's certificate directory, which is empty without TLS.
func (f *Fleet) Certificates() CertificateDirectory { return f.options.CertificateDirectory }

// Credentials returns what a client needs to be an admin in every realm.
func (f *Fleet) Credentials() login.Credentials { return f.provisioner.credentials }
