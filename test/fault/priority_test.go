package fault

import (
	"cmp"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

// configurePriority gives priority to the groups whose number starts with 1, 4 or 7.
func configurePriority(options *harness.Options, config *traffic.Config) {
	config.Scope = cmp.Or(config.Scope, "priority")
	var prefixes []string
	for _, digit := range "147" {
		prefix := config.Scope + "/" + string(digit)
		prefixes = append(prefixes, prefix)
		options.PriorityPrefixes = append(options.PriorityPrefixes, "{realm}/"+prefix)
	}
	config.PriorityPrefixes = map[string][]string{fleet.HQ: prefixes}
}
