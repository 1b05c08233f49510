// Package partition validates partition names, matches them against patterns
// and expands ranges of them.
package partition

import (
	"errors"
	"fmt"
	"strings"
	"unicode"

	"github.com/kolvana/realmlog/api"
)

const pathPunctuation = "._-:=+"

// Validate checks a REALM/PATH name. A valid name is a relative file path that
// stays within its directory, and no part of it is shell syntax or an option.
func Validate(name string) error {
	realm, path := api.SplitStream(name)
	if path == "" {
		return api.Errorf(api.CodeInvalidArgument, "partition %.255q must have the form REALM/PATH", name)
	}
	if err := api.ValidateRealm(realm); err != nil {
		return err
	}
	if err := ValidatePath(path); err != nil {
		return api.Errorf(api.CodeInvalidArgument, "partition %.255q: %v", name, err)
	}
	return nil
}

// ValidatePath checks the PATH of a partition.
func ValidatePath(path string) error {
	if len(path) > api.MaxPartitionPathBytes {
		return fmt.Errorf("the path has %d bytes; the limit is %d", len(path), api.MaxPartitionPathBytes)
	}
	for segment := range strings.SplitSeq(path, "/") {
		if err := validateSegment(segment); err != nil {
			return err
		}
	}
	return nil
}

func validateSegment(segment string) error {
	if segment == "" {
		return errors.New("the path has an empty segment")
	}
	if segment == "." || segment == ".." || segment[0] == '-' {
		return fmt.Errorf(`segment %q must not be "." or "..", or start with "-"`, segment)
	}
	for _, character := range segment {
		if !unicode.IsLetter(character) && !unicode.IsDigit(character) && !strings.ContainsRune(pathPunctuation, character) {
			return fmt.Errorf("character %q is not a letter, a digit or one of %s", character, pathPunctuation)
		}
	}
	return nil
}

// Realm returns the REALM of a REALM/PATH name.
func Realm(name string) string {
	realm, _ := api.SplitStream(name)
	return realm
}
