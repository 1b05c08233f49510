package consumergroup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// Reset moves the tokens of the group name to target, and returns the resulting status. Running
// members continue from there, and their earlier progress is refused. With isDryRun it changes nothing.
func Reset(ctx context.Context, store api.Store, name string, target api.GroupResetTarget, isDryRun bool) (api.GroupStatus, error) {
	g, err := openExistingGroup(ctx, store, name)
	if err != nil {
		return api.GroupStatus{}, err
	}
	resetShards := func(next *state) error {
		if err := g.checkExists(); err != nil {
			return err
		}
		return g.resetShards(ctx, next, target)
	}
	result := g.state.clone()
	if isDryRun {
		err = resetShards(&result)
	} else {
		err = g.updateState(ctx, resetShards)
		result = g.state
	}
	if err != nil {
		return api.GroupStatus{}, err
	}
	return g.describeState(ctx, &result, nil)
}

func (g *group) resetShards(ctx context.Context, next *state, target api.GroupResetTarget) (err error) {
	filter := next.settings.Filter()
	next.assignOrigins(g.listSelectedOrigins(filter))
	head, err := g.readHeadToken(ctx, filter)
	rewound, losses := map[api.Token]api.Token{"": ""}, map[string]api.Position{}
	confirmedRealms, hasRealms := strings.CutPrefix(string(target), string(api.ResetToSaved)+":")
	if hasRealms {
		target = api.ResetToSaved
	}
	var rewindErr error
	// Every target records the losses, but only api.ResetToSaved fails for a token that cannot be checked.
	rewindToken := func(token api.Token) api.Token {
		if _, isKnown := rewound[token]; !isKnown && rewindErr == nil {
			rewound[token], rewindErr = g.rewindBeforeLost(ctx, decodeToken(token), filter, losses)
		}
		return rewound[token]
	}
	for index := 0; err == nil && index < len(next.shards); index++ {
		item := &next.shards[index]
		item.Epoch = next.version + 1
		rewindToken(item.Token)
		switch target {
		case api.ResetToStart:
			item.Token = ""
		case api.ResetToEnd:
			if index < len(next.usedShards()) {
				item.Token = advanceToken(history.Token{}, head, next.listOrigins(index))
			}
		case api.ResetToSaved:
			item.Token, err = rewound[item.Token], rewindErr
		default:
			err = api.Errorf(api.CodeInvalidArgument, "target %.80q must be %s, %s or %s", target, api.ResetToStart, api.ResetToEnd, api.ResetToSaved)
		}
	}
	if err != nil {
		return err
	}
	g.recordLosses(next, losses)
	if target != api.ResetToSaved {
		return nil
	}
	// A shard that had no lost event may have continued with new ones, whose results are discarded with the range.
	for index := range next.shards {
		item := &next.shards[index]
		token, earlier := decodeToken(item.Token), item.Token
		for realm, first := range losses {
			if token.FindPoint(realm).Position >= first {
				rewindPoint(&token, realm, first)
				item.Token = token.Encode()
			}
		}
		if item.Token != earlier {
			item.Token = rewindToken(item.Token)
		}
	}
	if rewindErr != nil {
		return rewindErr
	}
	if len(losses) == 1 && !hasRealms && g.lastRecord.History == g.history {
		return nil // This is the loss that has stopped the members.
	}
	return g.requireConfirmedLosses(losses, strings.Split(confirmedRealms, ","))
}

// addLoss keeps the first lost position of each realm in losses.
func addLoss(losses map[string]api.Position, realm string, first api.Position) {
	losses[realm] = min(cmp.Or(losses[realm], first), first)
}

// requireConfirmedLosses returns an error with the first of losses that is not in confirmedRealms.
func (g *group) requireConfirmedLosses(losses map[string]api.Position, confirmedRealms []string) error {
	realms := slices.Sorted(maps.Keys(losses))
	index := slices.IndexFunc(realms, func(realm string) bool { return !slices.Contains(confirmedRealms, realm) })
	if index < 0 {
		return nil
	}
	var ranges []string
	for _, realm := range realms {
		ranges = append(ranges, fmt.Sprintf("%s from position %d", realm, losses[realm]))
	}
	refusal := api.Errorf(api.CodeFailedPrecondition, "group %q may have processed lost events of %s; discard what was derived from all of those, then run `realmlog group reset %s --to %s`",
		g.name, strings.Join(ranges, ", "), g.name, api.NewSavedTarget(realms...))
	refusal.Lost = &api.LostRange{Realm: realms[index], First: losses[realms[index]]}
	return refusal
}

// rewindBeforeLost moves each point of token that is lost to the last position that the histories share, and adds it to losses.
// Such a point gets the history of that position, because no node detects the loss of a point with api.CurrentHistory.
func (g *group) rewindBeforeLost(ctx context.Context, token history.Token, filter api.Filter, losses map[string]api.Position) (api.Token, error) {
	for {
		checked, err := readStartToken(ctx, g.store, api.ReadEventsRequest{Filter: filter, Token: token.Encode()})
		if err == nil {
			for _, point := range checked.Points {
				if own := token.FindPoint(point.Realm); own.History == api.CurrentHistory && own.Position == point.Position {
					replacePoint(&token, point)
				}
			}
			return token.Encode(), nil
		}
		lost := api.AsError(err, api.CodeInternal).Lost
		if lost == nil || lost.First == 0 || lost.First > token.FindPoint(lost.Realm).Position {
			return "", err
		}
		addLoss(losses, lost.Realm, lost.First)
		rewindPoint(&token, lost.Realm, lost.First)
	}
}

// rewindPoint moves the point of realm before firstLost.
func rewindPoint(token *history.Token, realm string, firstLost api.Position) {
	shared := history.Point{Realm: realm, History: api.CurrentHistory, Position: firstLost - 1}
	if shared.Position > 0 {
		// Without its holder, a point in a filtered copy would cover the earlier events that are exported late.
		shared.Holder = token.FindPoint(realm).Holder
	}
	replacePoint(token, shared)
	token.Cursor = 0
}

// Delete removes the group name with its settings and tokens. Running members get api.CodeNotFound.
func Delete(ctx context.Context, store api.Store, name string) error {
	g, err := openExistingGroup(ctx, store, name)
	if err != nil {
		return err
	}
	return g.updateState(ctx, func(next *state) error {
		// An application that keeps its results must still state its progress. A group whose tokens cannot be checked is deleted without that.
		if reset := next.clone(); next.settings != nil && g.resetShards(ctx, &reset, api.ResetToStart) == nil {
			next.passedLosses = reset.passedLosses
		}
		next.replaceGroup(nil)
		return nil
	})
}
