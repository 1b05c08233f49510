package history

import (
	"encoding/base64"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// IsCompact reports Token.IsCompact of a valid text, in constant time.
func IsCompact(text api.Token) bool {
	const headerCharacters = 8
	if len(text) < headerCharacters {
		return false
	}
	header, err := base64.RawURLEncoding.DecodeString(string(text[:headerCharacters]))
	return err == nil && len(header) == base64.RawURLEncoding.DecodedLen(headerCharacters) && bincodec.EnvelopeVersion(header) == compactTokenVersion
}

// Expander restores the full tokens of consecutive pages of the merged order, of which the first has a full one.
type Expander struct {
	// text is the last full token that a node has sent. It is empty once token has its content.
	text  api.Token
	token *Token
}

// ExpandToken gives page a full token, unless no earlier page had one.
func (e *Expander) ExpandToken(page *api.EventPage) {
	if !IsCompact(page.Token) {
		e.text, e.token = page.Token, nil
		return
	}
	if e.text != "" {
		full, _ := DecodeToken(e.text) // A node has encoded it.
		e.text, e.token = "", &full
	}
	if e.token == nil {
		return
	}
	compact, _ := DecodeAnyToken(page.Token) // A node has encoded it.
	e.token.Advance(page.Events)
	// Only these have holders, and the positions at which events that were exported late are stored.
	for _, point := range compact.Points {
		e.token.SetPoint(point)
		e.token.SetHolder(point.Realm, point.Holder)
	}
	e.token.History, e.token.Cursor, e.token.Offset = compact.History, compact.Cursor, compact.Offset
	page.Token = e.token.Encode()
}
