package consumergroup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// layoutSeparator ends the layout at the start of an application's token. The token of a replay never contains it.
const layoutSeparator = "."

// formatLayout names the settings that decide which events a shard index stands for. A group that is created again can have others.
func (s *state) formatLayout() api.Token {
	return api.Token(fmt.Sprintf("%s-%d", s.settings.ShardBy, len(s.shards)))
}

// loadStartTokens returns the application's tokens for the shards with indexes. If
// those would start some events at the beginning, it checks that no other token covers them.
func (m *Member) loadStartTokens(ctx context.Context, s *state, indexes []int) (map[int]api.Token, error) {
	tokens, err := m.loadTokens(ctx, s, indexes)
	lacksProgress := func(index int) bool {
		token := decodeToken(tokens[index])
		return tokens[index] == "" || slices.ContainsFunc(s.listOrigins(index), func(origin string) bool { return token.FindPoint(origin).Position == 0 })
	}
	if err != nil || !slices.ContainsFunc(indexes, lacksProgress) {
		return tokens, err
	}
	allIndexes := make([]int, len(s.shards))
	for index := range allIndexes {
		allIndexes[index] = index
	}
	if _, err := m.loadTokens(ctx, s, allIndexes); err != nil {
		return nil, err
	}
	return m.loadTokens(ctx, s, indexes)
}

// loadTokens calls Options.LoadTokens, and removes the layout from each token after checking it.
func (m *Member) loadTokens(ctx context.Context, s *state, indexes []int) (map[int]api.Token, error) {
	loaded, err := m.options.LoadTokens(ctx, slices.Clone(indexes))
	if err != nil {
		return nil, err
	}
	const advice = "create the group again with the earlier shard key, shard count and origins, or discard the stored tokens and their results"
	tokens := map[int]api.Token{}
	for _, index := range indexes {
		layout, text, hasLayout := strings.Cut(string(loaded[index]), layoutSeparator)
		if !hasLayout {
			text = layout
		} else if api.Token(layout) != s.formatLayout() {
			return nil, api.Errorf(api.CodeFailedPrecondition, "the stored token of shard %d is for the layout %.40q, but the group has %q; %s", index, layout, s.formatLayout(), advice)
		}
		token, err := history.DecodeToken(api.Token(text))
		if err != nil {
			return nil, err
		}
		for _, point := range token.Points {
			if owner, isAssigned := s.origins[point.Realm]; hasLayout && isAssigned && owner != index && point.Position > 0 {
				return nil, api.Errorf(api.CodeFailedPrecondition, "the stored token of shard %d covers origin %q, which the group has in shard %d; %s", index, point.Realm, owner, advice)
			}
		}
		tokens[index] = api.Token(text)
	}
	return tokens, nil
}
