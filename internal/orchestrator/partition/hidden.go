package partition

import (
	"crypto/sha256"
	"encoding/hex"
	"regexp"

	"github.com/kolvana/realmlog/api"
)

var hiddenPathSyntax = regexp.MustCompile(`^hidden-[0-9a-f]{32}$`)

// FormatHiddenPath returns the path that replaces that of a partition which is not exported.
func FormatHiddenPath(seed string) string {
	digest := sha256.Sum256([]byte(seed))
	return "hidden-" + hex.EncodeToString(digest[:16])
}

// IsHidden reports whether the partition name has a path from FormatHiddenPath.
func IsHidden(name string) bool {
	_, path := api.SplitStream(name)
	return hiddenPathSyntax.MatchString(path)
}
