package model

import (
	"context"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// successorSuffix follows the name of a sealed scheduler stream in that of the stream which continues it. Only a node of format version 1 accepts such a seal.
const successorSuffix = "/next"

// NameSuccessor returns the stream that continues stream once that is sealed.
func NameSuccessor(stream string) string { return stream + successorSuffix }

// splitSuccessor returns the stream that stream continues, or stream itself, and the suffix of its name.
// The streams that other realms read have no successor, because an earlier release or a filtered mirror would not see it.
func splitSuccessor(stream string) (original, suffix string, canContinue bool) {
	original = stream
	for strings.HasSuffix(original, successorSuffix) {
		original = strings.TrimSuffix(original, successorSuffix)
	}
	realm, _ := api.SplitStream(stream)
	if !slices.Contains([]string{EpochStream(realm), ClockStream(realm), CancelStream(realm), InboxStream(realm), TimeStream(realm), ScanStream(realm)}, original) {
		return stream, "", false
	}
	return original, stream[len(original):], true
}

// AppendPastSeals is store.Append, but appends the events for a sealed scheduler stream to its successor. They have no
// condition there. Only an epoch's start had one, and later decisions are conditional on the version that it gets.
func AppendPastSeals(ctx context.Context, store api.Store, appends []api.StreamAppend) ([]api.AppendResult, error) {
	for {
		results, err := store.Append(ctx, appends...)
		if api.CodeOf(err) != api.CodeStreamSealed {
			return results, err
		}
		sealed := api.AsError(err, api.CodeInternal).Stream
		index := slices.IndexFunc(appends, func(part api.StreamAppend) bool { return part.Stream == sealed && len(part.Events) > 0 })
		if _, _, canContinue := splitSuccessor(sealed); !canContinue || index < 0 {
			return results, err
		}
		appends = slices.Clone(appends)
		appends[index] = api.StreamAppend{Stream: NameSuccessor(sealed), ExpectedVersion: api.AnyVersion, Events: appends[index].Events}
	}
}

// NameEpochStream returns the stream whose last version is Epoch.
func (s *State) NameEpochStream() string { return EpochStream(s.Realm) + s.EpochSuffix }

// NameCancelStream returns the stream whose last version is CancelVersion.
func (s *State) NameCancelStream() string { return CancelStream(s.Realm) + s.CancelSuffix }
