package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// loadCredentials prefers the environment to the shared files. Unlike the library's chain, it does not discard their errors.
func loadCredentials() *credentials.Credentials {
	if value, _ := new(credentials.EnvAWS).RetrieveWithCredContext(nil); value.AccessKeyID != "" || value.SecretAccessKey != "" {
		return credentials.NewEnvAWS()
	}
	return credentials.New(new(sharedFiles))
}

// sharedFiles is a credentials.Provider that gives anonymous access if the files or the profile do not exist.
type sharedFiles struct{ credentials.FileAWSCredentials }

func (f *sharedFiles) RetrieveWithCredContext(context *credentials.CredContext) (credentials.Value, error) {
	value, err := f.FileAWSCredentials.RetrieveWithCredContext(context)
	if err != nil && !isProfileAbsent(err) {
		return value, fmt.Errorf("cannot use the shared AWS credentials or config file: %s", describeFileError(err))
	}
	if value.AccessKeyID == "" {
		value.SignerType = credentials.SignatureAnonymous
	}
	return value, nil
}

// isProfileAbsent compares texts, because the errors for a missing profile and an unset HOME have no type.
func isProfileAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || strings.HasSuffix(err.Error(), "does not exist") || strings.HasSuffix(err.Error(), "is not defined")
}

// describeFileError omits the line that a syntax error quotes, which may have a secret.
func describeFileError(err error) string {
	if _, isUnreadable := errors.AsType[*fs.PathError](err); isUnreadable {
		return err.Error()
	}
	cause, _, _ := strings.Cut(err.Error(), ": ")
	return cause
}
