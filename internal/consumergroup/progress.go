package consumergroup

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// A member also saves its progress past events that it has skipped, because retention may delete those.
const (
	minScanSaveSkips = 16
	scanSaveInterval = time.Minute
)

// progress says that a member has processed the events up to token, of the shards that it owned at version.
// With api.ShardByOrigin, a token has a point for each origin that was read, at position 0 if necessary.
// Its cursor says nothing about an origin that was assigned later.
type progress struct {
	version api.Version
	// token is empty for no progress, and otherwise valid.
	token api.Token
	// scanned, unless it is empty, is a token like that, whose save can wait.
	scanned api.Token
	// loadedTokens are an application's own tokens by shard index. After a crash they are ahead of the group's.
	loadedTokens map[int]api.Token
}

// decodeToken decodes a token that is known to be valid.
func decodeToken(text api.Token) history.Token {
	token, _ := history.DecodeToken(text)
	return token
}

// saveProgress reports whether the token of a shard has changed. Old or repeated progress changes none.
func (s *state) saveProgress(id string, made progress) (hasAdvanced bool) {
	decoded := map[api.Token]history.Token{}
	for _, index := range s.listShards(id) {
		for _, reached := range []api.Token{made.loadedTokens[index], made.token} {
			if item := &s.shards[index]; reached != "" && item.Epoch <= made.version {
				if _, isDecoded := decoded[reached]; !isDecoded {
					decoded[reached] = decodeToken(reached)
				}
				advanced := advanceToken(decodeToken(item.Token), decoded[reached], s.listOrigins(index))
				hasAdvanced, item.Token = hasAdvanced || advanced != item.Token, advanced
			}
		}
	}
	return hasAdvanced
}

// isScanWorthSaving reports whether token is so far ahead of a shard of member id that the saves of all members cannot be the cause.
func (s *state) isScanWorthSaving(id string, token api.Token) bool {
	reached := decodeToken(token).Cursor
	return slices.ContainsFunc(s.listShards(id), func(index int) bool {
		return reached >= decodeToken(s.shards[index].Token).Cursor+api.Cursor(minScanSaveSkips+2*len(s.members))
	})
}

// advanceToken returns the token of a shard that covers saved and reached. It is restricted to origins unless that is empty.
func advanceToken(saved, reached history.Token, origins []string) api.Token {
	points, savedCount := reached.Points, len(saved.Points)
	takesCursor := reached.History != saved.History || reached.Cursor > saved.Cursor
	if len(origins) > 0 {
		points = nil
		for _, origin := range origins {
			if index, isFound := reached.FindIndex(origin); isFound {
				points = append(points, reached.Points[index])
			}
		}
		takesCursor = len(points) > savedCount || len(points) == savedCount && takesCursor
	}
	if takesCursor {
		saved.History, saved.Cursor, saved.Offset = reached.History, reached.Cursor, reached.Offset
	}
	saved.Points = slices.Clone(saved.Points)
	for _, point := range points {
		if point.Position >= saved.FindPoint(point.Realm).Position {
			replacePoint(&saved, point)
		}
	}
	return saved.Encode()
}

func replacePoint(token *history.Token, point history.Point) {
	token.SetPoint(point)
	token.SetHolder(point.Realm, point.Holder)
}
