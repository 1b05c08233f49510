package access

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// realmVariable in a prefix stands for the realm that sends the append.
const realmVariable = "{realm}"

// RemoteAppendRule lets other realms append to streams of this one.
type RemoteAppendRule struct {
	// Realms are path.Match patterns.
	Realms []string `yaml:"realms"`
	// Prefixes start with this realm's name, and may contain {realm}.
	Prefixes []string `yaml:"prefixes"`
}

// RemoteAppendRules allow what any of them allows.
type RemoteAppendRules []RemoteAppendRule

// NewOpenRules returns rules that let every realm append to the application streams of owner.
func NewOpenRules(owner string) RemoteAppendRules {
	return RemoteAppendRules{{Realms: []string{"*"}, Prefixes: []string{owner + "/"}}}
}

// Validate checks the rules of the realm owner.
func (rules RemoteAppendRules) Validate(owner string) error {
	for _, rule := range rules {
		if len(rule.Realms) == 0 || len(rule.Prefixes) == 0 {
			return errors.New("each rule needs realms and prefixes")
		}
		if err := api.ValidateRealmPatterns(rule.Realms); err != nil {
			return err
		}
		for _, prefix := range rule.Prefixes {
			if !strings.HasPrefix(prefix, owner+"/") || strings.ContainsAny(strings.ReplaceAll(prefix, realmVariable+"/", ""), "*{}") {
				return fmt.Errorf("prefix %q must start with %q and have no wildcard other than %q", prefix, owner+"/", realmVariable+"/")
			}
		}
	}
	return nil
}

// Authorize checks an append that sourceRealm has sent or relayed. No rule covers
// build streams or consumer cursors: a realm requests builds in its own log, and
// a consumer saves its cursor in the realm that it is connected to.
func (rules RemoteAppendRules) Authorize(sourceRealm string, appends []api.StreamAppend) error {
	for _, part := range appends {
		owner, name := api.SplitStream(part.Stream)
		switch {
		case isBuildStream(part.Stream) || strings.HasPrefix(name, api.ConsumerStreamPrefix):
			return api.Errorf(api.CodePermissionDenied, "realm %q cannot append to %q: only the owner writes its build and consumer streams", sourceRealm, part.Stream)
		case !slices.ContainsFunc(rules, func(rule RemoteAppendRule) bool { return rule.allowsAppend(sourceRealm, part.Stream) }):
			return api.Errorf(api.CodePermissionDenied, "realm %q cannot append to %q: no remote_appends rule of realm %q allows it", sourceRealm, part.Stream, owner)
		}
	}
	return nil
}

func (r RemoteAppendRule) allowsAppend(sourceRealm, stream string) bool {
	return api.MatchRealm(r.Realms, sourceRealm) && slices.ContainsFunc(r.Prefixes, func(prefix string) bool {
		return strings.HasPrefix(stream, strings.ReplaceAll(prefix, realmVariable, sourceRealm))
	})
}
