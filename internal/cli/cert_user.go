package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
)

// issueClientCertificate binds the certificate to the entry of its user in usersPath, or in a default file.
func issueClientCertificate(
	command *cobra.Command, issuer *certs.Issuer, subject certs.Subject, usersPath string, validity time.Duration,
) (certs.Files, error) {
	user, err := findCertificateUser(subject, usersPath)
	if err != nil {
		return certs.Files{}, err
	}
	if user.ID() == "" {
		fmt.Fprintf(command.ErrOrStderr(), "Note: the certificate is bound to no user, so a later user %q from an editor would inherit it; "+
			"pass --users-file with the file of `realmlog user add`\n", subject.Name)
	}
	return issuer.IssueForUser(subject, user.ID(), validity)
}

// findCertificateUser returns the zero User if usersPath is empty and no default file has the user.
func findCertificateUser(subject certs.Subject, usersPath string) (auth.User, error) {
	paths := []string{usersPath}
	if usersPath == "" {
		paths = []string{subject.Realm + "-users.yaml", "users.yaml"}
	}
	for _, path := range paths {
		file, err := auth.ReadUsersFile(path)
		if errors.Is(err, fs.ErrNotExist) && usersPath == "" {
			continue
		}
		if err != nil {
			return auth.User{}, err
		}
		if user := file.FindUser(subject.Name); user != nil {
			return *user, nil
		}
		break // The realm's own file hides users.yaml, which may be that of another realm.
	}
	if usersPath != "" {
		return auth.User{}, fmt.Errorf("--users-file %s has no user %q; run `realmlog user add` first", usersPath, subject.Name)
	}
	return auth.User{}, nil
}
