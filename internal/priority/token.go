package priority

import (
	"encoding/base64"
	"encoding/json"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

const (
	// tokenSeparator occurs neither in base64url nor in the token of a merged replay.
	tokenSeparator = "."
	// maxSelections bounds the changes of the rules that one token remembers.
	maxSelections = 8
)

// Selection says that a reader has received the events that Rules select, up to the points of Token, a token of the merged order.
type Selection struct {
	Rules Rules
	Token api.Token
}

// Token is the decoded token of a priority replay.
//
// After a change of the rules the replay starts again, so that it returns an added stream from version 0. It omits what Earlier have received.
type Token struct {
	Current Selection
	Earlier []Selection
}

func encodeRules(rules Rules) string {
	encoded, _ := json.Marshal(rules) // Strings always encode.
	return base64.RawURLEncoding.EncodeToString(encoded)
}

// Encode returns the text of t.
func (t *Token) Encode() api.Token {
	var parts []string
	for _, selection := range append([]Selection{t.Current}, t.Earlier...) {
		parts = append(parts, encodeRules(selection.Rules), string(selection.Token))
	}
	return api.Token(api.PriorityTokenPrefix + strings.Join(parts, tokenSeparator))
}

// DecodeToken decodes what Token.Encode returned, or the empty text. The Current selection of the result has rules.
func DecodeToken(text api.Token, rules Rules) (Token, error) {
	token := Token{Current: Selection{Rules: rules}}
	if text == "" {
		return token, nil
	}
	refusal := api.Errorf(api.CodeInvalidArgument, "token %.40q of %d bytes is not the unchanged token of a page of a priority replay", text, len(text))
	rest, hasPrefix := strings.CutPrefix(string(text), api.PriorityTokenPrefix)
	parts := strings.SplitN(rest, tokenSeparator, 2*maxSelections+1)
	if !hasPrefix || len(parts)%2 != 0 {
		return Token{}, refusal
	}
	currentRules := encodeRules(rules)
	for pair := range slices.Chunk(parts, 2) {
		selection := Selection{Token: api.Token(pair[1])}
		if pair[0] == currentRules {
			token.Current.Token = selection.Token
			continue
		}
		encoded, err := base64.RawURLEncoding.DecodeString(pair[0])
		if err != nil || json.Unmarshal(encoded, &selection.Rules) != nil || selection.Rules.Validate() != nil {
			return Token{}, refusal
		}
		token.Earlier = append(token.Earlier, selection)
	}
	if len(token.Earlier) >= maxSelections {
		return Token{}, api.Errorf(api.CodeFailedPrecondition, "the token has followed %d changes of the priority rules, which is the limit; start again without it", maxSelections-1)
	}
	return token, nil
}
