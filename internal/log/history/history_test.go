package history

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func newFleetToken(originCount int) Token {
	token := Token{History: DeriveID("hq"), Cursor: 1 << 40}
	for index := range originCount {
		realm := fmt.Sprintf("site-%03d", originCount-index)
		token.SetPoint(Point{Realm: realm, History: DeriveID(realm), Position: 20e9})
	}
	return token
}

func TestTokenOf200OriginsFitsInAnHTTPHeader(t *testing.T) {
	token := newFleetToken(200)
	text := token.Encode()
	require.Less(t, len(text), 4500)
	decoded, err := DecodeToken(text)
	require.NoError(t, err)
	require.Equal(t, token, decoded)
}

func TestEveryTruncatedOrChangedTokenIsRefused(t *testing.T) {
	token := newFleetToken(3)
	text := token.Encode()
	for index := 1; index < len(text); index++ {
		replacement := api.Token("A")
		if text[index] == 'A' {
			replacement = "B"
		}
		for _, damaged := range []api.Token{text[:index], text[:index] + replacement + text[index+1:]} {
			_, err := DecodeToken(damaged)
			require.Equal(t, api.CodeInvalidArgument, api.CodeOf(err), "token %s", damaged)
		}
	}
}

func TestAdvanceKeepsTheLastEventOfEachOrigin(t *testing.T) {
	var token Token
	token.Advance([]api.Event{
		{Stream: "site/a", History: 0x100, Position: 7}, {Stream: "hq/a", History: 0x200, Position: 3},
		{Stream: "hq/b", History: 0x200, Position: 5}, {Stream: "site/$realm", History: 0x300, Position: 8},
	})
	require.Equal(t, []Point{{Realm: "hq", History: 0x200, Position: 5}, {Realm: "site", History: 0x300, Position: 8}}, token.Points)
	require.Equal(t, Point{Realm: "other"}, token.FindPoint("other"))
}

func TestLineageLocatesHistories(t *testing.T) {
	lineage := Lineage{{0x100, 1}, {0x200, 10}, {0x300, 11}}
	for position, expected := range map[api.Position]api.HistoryID{0: 0, 1: 0x100, 9: 0x100, 10: 0x200, 11: 0x300, 99: 0x300} {
		require.Equal(t, expected, lineage.FindHistory(position), "position %d", position)
	}
	for id, expected := range map[api.HistoryID]api.Position{0x100: 9, 0x200: 10, 0x300: Unbounded, 0x400: 0} {
		require.Equal(t, expected, lineage.FindEnd(id), "history %s", id)
	}
}

func FuzzDecodeToken(f *testing.F) {
	token := newFleetToken(3)
	f.Add(string(token.Encode()))
	f.Fuzz(func(t *testing.T, text string) {
		if decoded, err := DecodeToken(api.Token(text)); err == nil && text != "" {
			again, err := DecodeToken(decoded.Encode())
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
	})
}

func BenchmarkTokenOf200Origins(b *testing.B) {
	token := newFleetToken(200)
	b.ReportAllocs()
	for b.Loop() {
		_, err := DecodeToken(token.Encode())
		require.NoError(b, err)
	}
	b.ReportMetric(float64(len(token.Encode())), "bytes")
}
