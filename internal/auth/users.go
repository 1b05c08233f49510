package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"go.yaml.in/yaml/v3"
	"golang.org/x/crypto/bcrypt"

	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/base/yamlfile"
)

// User is an entry of a users file. A client certificate with the user's name
// authenticates it, as do its token and password if they are set.
type User struct {
	Name           string  `yaml:"name" json:"name"`
	Grants         []Grant `yaml:"grants" json:"grants"`
	TokenSHA256    string  `yaml:"token_sha256,omitempty" json:"-"`
	PasswordBcrypt string  `yaml:"password_bcrypt,omitempty" json:"-"`
	// AdditionTime invalidates the certificates issued until then, which may belong to an earlier
	// user of this name whose removal was not recorded. If it is zero, it invalidates none.
	AdditionTime time.Time `yaml:"added,omitempty" json:"-"`
}

// UsersFile is the content of a users file.
type UsersFile struct {
	Users []User `yaml:"users" json:"users"`
	// RemovalTimes has the latest removal of each name. A certificate that was issued
	// before it does not authenticate a later user of that name.
	RemovalTimes map[string]time.Time `yaml:"removed,omitempty" json:"-"`
}

// ReadUsersFile reads and validates the file at path.
func ReadUsersFile(path string) (file UsersFile, err error) {
	if err := yamlfile.Read(path, &file); err != nil {
		return UsersFile{}, err
	}
	if err := file.validate(); err != nil {
		return UsersFile{}, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func (f UsersFile) validate() error {
	for index, user := range f.Users {
		if err := certs.ValidateName(user.Name); err != nil {
			return err
		}
		if f.FindUser(user.Name) != &f.Users[index] {
			return fmt.Errorf("user %q appears twice", user.Name)
		}
		if err := user.validateHashes(); err != nil {
			return err
		}
		if first := f.findMatch(func(other User) bool { return other.TokenSHA256 == user.TokenSHA256 }); user.TokenSHA256 != "" && first.Name != user.Name {
			return fmt.Errorf("users %q and %q have the same token", first.Name, user.Name)
		}
	}
	return nil
}

var tokenHashPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// validateHashes never quotes a value, which may be a secret that was pasted in place of its hash.
func (u *User) validateHashes() error {
	if u.TokenSHA256 != "" && !tokenHashPattern.MatchString(u.TokenSHA256) {
		return fmt.Errorf("token_sha256 of user %q must be 64 lower-case hexadecimal digits", u.Name)
	}
	if _, err := bcrypt.Cost([]byte(u.PasswordBcrypt)); u.PasswordBcrypt != "" && err != nil {
		return fmt.Errorf("password_bcrypt of user %q is not a bcrypt hash", u.Name)
	}
	return nil
}

// Write validates the content and replaces the file at path, readable by its owner only.
func (f UsersFile) Write(path string) error {
	if err := f.validate(); err != nil {
		return err
	}
	content, err := yaml.Marshal(f)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomic(new(vfs.OS), path, content)
}

// FindUser returns the entry with name, or nil.
func (f UsersFile) FindUser(name string) *User {
	return f.findMatch(func(user User) bool { return user.Name == name })
}

// RemoveUser removes the entry with name, and reports whether there was one.
func (f *UsersFile) RemoveUser(name string) bool {
	userCount := len(f.Users)
	f.Users = slices.DeleteFunc(f.Users, func(user User) bool { return user.Name == name })
	return len(f.Users) < userCount
}

// RecordRemoval invalidates the certificates of name that were issued up to removalTime.
func (f *UsersFile) RecordRemoval(name string, removalTime time.Time) {
	if f.RemovalTimes == nil {
		f.RemovalTimes = map[string]time.Time{}
	}
	f.RemovalTimes[name] = removalTime.UTC()
}

// ID tells u from other users that have had its name. It is empty for an entry without AdditionTime.
// It needs no key of its own, which nodes of format version 2 would refuse, and is only compared for equality.
func (u *User) ID() string {
	if u.AdditionTime.IsZero() {
		return ""
	}
	return strconv.FormatInt(u.AdditionTime.UnixNano(), 10)
}

// checkCertificate refuses a certificate for name that may belong to an earlier user of that name.
// Without a user ID in the certificate, only its issue time can show that.
func (f UsersFile) checkCertificate(name string, certificate *x509.Certificate) error {
	userID, user := certs.ParseUserID(certificate), f.FindUser(name)
	switch {
	case userID == "" || user == nil:
		return f.checkIssueTime(name, certs.ParseIssueTime(certificate))
	case userID != user.ID():
		return fmt.Errorf("the certificate belongs to another user with the name %q, whose entry had another value of `added`; "+
			"`realmlog cert client --users-file FILE` issues a new one", name)
	}
	// The entry can be a copy of a removed one.
	if removalTime := f.RemovalTimes[name]; !user.AdditionTime.After(removalTime) {
		return f.checkIssueTime(name, certs.ParseIssueTime(certificate))
	}
	return nil
}

func (f UsersFile) checkIssueTime(name string, issueTime time.Time) error {
	const format = "the certificate was issued before user %q was %s at %s; `realmlog cert client` issues a new one"
	if removalTime := f.RemovalTimes[name]; !issueTime.After(removalTime) {
		return fmt.Errorf(format, name, "removed", removalTime.Format(time.RFC3339))
	}
	if user := f.FindUser(name); user != nil && !issueTime.After(user.AdditionTime) {
		return fmt.Errorf(format, name, "added", user.AdditionTime.Format(time.RFC3339))
	}
	return nil
}

func (f UsersFile) findMatch(matches func(User) bool) *User {
	if index := slices.IndexFunc(f.Users, matches); index >= 0 {
		return &f.Users[index]
	}
	return nil
}

// GenerateToken replaces the user's token and returns it. Only its hash is kept.
func (u *User) GenerateToken() string {
	token := GenerateToken()
	u.TokenSHA256 = hashToken(token)
	return token
}

// GenerateToken returns a token with 130 random bits, so that its hash reveals nothing.
func GenerateToken() string { return "rlt_" + rand.Text() }

var tokenPattern = regexp.MustCompile(`^rlt_[A-Z2-7]{26,128}$`)

// SetToken replaces the user's token with one in the format of GenerateToken. Only its hash is kept.
func (u *User) SetToken(token string) error {
	if !tokenPattern.MatchString(token) {
		return fmt.Errorf("the token must be random and match %s", tokenPattern)
	}
	u.TokenSHA256 = hashToken(token)
	return nil
}

func hashToken(token string) string {
	hash := sha256.Sum256([]byte(token))
	return hex.EncodeToString(hash[:])
}

// SetPassword replaces the user's password. Only its hash is kept.
func (u *User) SetPassword(password string) error {
	if password == "" {
		return errors.New("the password is empty")
	}
	hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
	u.PasswordBcrypt = string(hash)
	return err
}

// WriteSecret replaces the file at path with a token or password, readable by its owner only.
func WriteSecret(path, secret string) error {
	return vfs.WriteFileAtomic(new(vfs.OS), path, []byte(secret+"\n"))
}
