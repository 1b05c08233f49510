package harness

import (
	"slices"

	"github.com/kolvana/realmlog/api"
)

// ContainsMember reports whether members has one with the name, addresses and role of expected.
func ContainsMember(members []api.Member, expected api.Member) bool {
	return slices.ContainsFunc(members, func(member api.Member) bool {
		member.Reachable, member.Serving = expected.Reachable, expected.Serving
		return member == expected
	})
}
