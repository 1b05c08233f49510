package kurrentapi

import (
	"context"
	"regexp"
	"time"

	"github.com/dlclark/regexp2/v2"

	"github.com/kolvana/realmlog/api"
)

// matchTimeout bounds one attempt to match one name by backtracking.
const matchTimeout = 100 * time.Millisecond

type patternMatcher func(ctx context.Context, text string) (bool, error)

// compilePattern backtracks only for a pattern that RE2, which takes linear time, cannot express.
func compilePattern(pattern string) (patternMatcher, error) {
	if linear, err := regexp.Compile(pattern); err == nil {
		return func(_ context.Context, text string) (bool, error) { return linear.MatchString(text), nil }, nil
	}
	backtracking, err := regexp2.Compile(pattern)
	if err != nil {
		return nil, api.Errorf(api.CodeInvalidArgument, "filter %.200q is not a regular expression: %.200v", pattern, err)
	}
	backtracking.MatchTimeout = matchTimeout
	return func(ctx context.Context, text string) (bool, error) {
		isMatch, err := backtracking.MatchString(text)
		if err != nil {
			// The timeout is in elapsed time, so a pause of the process can exceed it once.
			isMatch, err = backtracking.MatchString(text)
		}
		if err != nil {
			return false, api.Errorf(api.CodeInvalidArgument, "filter %.200q backtracks too much on %q: the limit is %v per event", pattern, text, matchTimeout)
		}
		return isMatch, ctx.Err()
	}, nil
}
