package kurrentapi

import (
	"context"
	"regexp"
	"regexp/syntax"
	"time"

	"github.com/dlclark/regexp2/v2"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/budget"
)

// matchTimeout bounds one attempt to match one name by backtracking.
const matchTimeout = 100 * time.Millisecond

const (
	// instructionBytes estimates the memory of one instruction of a compiled pattern, with that of a match in progress.
	instructionBytes = 256
	maxProgramBytes  = 4 << 20
)

type patternMatcher func(ctx context.Context, text string) (bool, error)

// estimateProgramBytes returns the memory of expression with its repetitions expanded.
func estimateProgramBytes(expression *syntax.Regexp) int {
	const runeBytes = 4
	byteCount := instructionBytes + len(expression.Rune)*runeBytes
	if expression.Op == syntax.OpLiteral {
		byteCount = len(expression.Rune) * instructionBytes
	}
	for _, part := range expression.Sub {
		byteCount += estimateProgramBytes(part)
	}
	// The upper bound keeps nested counts from overflowing.
	return int(min(int64(byteCount)*int64(max(1, expression.Min, expression.Max)), maxProgramBytes+1))
}

// compilePattern first adds the memory of the result to reservation.
// It backtracks only for a pattern that RE2, which takes linear time, cannot express.
func compilePattern(pattern string, reservation *budget.Reservation) (patternMatcher, error) {
	programBytes := len(pattern) * instructionBytes
	if expression, err := syntax.Parse(pattern, syntax.Perl); err == nil {
		programBytes = estimateProgramBytes(expression)
	}
	if programBytes > maxProgramBytes {
		return nil, api.Errorf(api.CodeInvalidArgument, "filter %.200q compiles to more than %d bytes; lower its repetition counts", pattern, maxProgramBytes)
	}
	if err := reservation.TryReserve(programBytes); err != nil {
		return nil, err
	}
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
