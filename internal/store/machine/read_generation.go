package machine

import (
	"github.com/kolvana/realmlog/api"
)

// Generation returns the generation of the realm or archive with the given name.
// Unlike Origin.Generation it does not rise with a fence, which replaces no event.
func (v *View) Generation(name string) api.Generation {
	if index := v.state.findHistory(name); index >= 0 {
		return api.Generation(v.state.histories[index].Number)
	}
	return 0
}

// CheckStreamGeneration returns an error unless request can continue in the current generation.
func (v *View) CheckStreamGeneration(request *api.ReadStreamRequest) error {
	realm, _ := api.SplitStream(request.Stream)
	return v.checkGeneration(realm, request.Generation, request.Stale, func(sharedEnd api.Position) (bool, error) {
		if request.Backward || request.From == 0 {
			return !request.Backward, nil
		}
		previous, err := v.ReadStream(api.ReadStreamRequest{Stream: request.Stream, From: request.From - 1, Limit: 1, Wait: true})
		return len(previous.Events) > 0 && previous.Events[0].Position <= sharedEnd, err
	})
}

// CheckEventsGeneration is CheckStreamGeneration for a replay.
func (v *View) CheckEventsGeneration(request *api.ReadEventsRequest) error {
	return v.checkGeneration(request.Realm, request.Generation, request.Stale, func(sharedEnd api.Position) (bool, error) {
		return !request.Backward && request.After <= api.Cursor(sharedEnd), nil
	})
}

// checkGeneration calls isInSharedPrefix only if required is an earlier generation of name.
func (v *View) checkGeneration(name string, required *api.Generation, isStale bool, isInSharedPrefix func(sharedEnd api.Position) (bool, error)) error {
	if required == nil {
		return nil
	}
	current := v.Generation(name)
	switch {
	case *required == current:
		return nil
	case *required > current && isStale && name != v.machine.realm:
		return api.Errorf(api.CodeUnavailable, "this node has generation %d of realm %q, not yet generation %d", current, name, *required)
	case *required > current:
		return api.Errorf(api.CodeFailedPrecondition, "realm %q has no generation %d here; read it from its start with generation %d", name, *required, current)
	}
	archive, sharedEnd := v.findForkPoint(name, *required)
	if isShared, err := isInSharedPrefix(sharedEnd); isShared || err != nil {
		return err
	}
	return api.Errorf(api.CodeFailedPrecondition, "the read continues generation %d of realm %q, which `realmlog fork resolve` has replaced with another history; "+
		"discard the events read after position %d and read again from there with generation %d, or read the old history as realm %q",
		*required, name, sharedEnd, current, archive)
}

// findForkPoint returns the archive of an earlier generation of name, and the
// position up to which the two are known to have the same events.
func (v *View) findForkPoint(name string, earlier api.Generation) (archive string, sharedEnd api.Position) {
	named := &v.state.histories[v.state.findHistory(name)]
	sharedEnd = named.Base.Position
	for index := range v.state.histories {
		switch history := &v.state.histories[index]; {
		case history.Realm != named.Realm:
		case history.Number == uint64(earlier):
			archive = history.Name
		case history.Number > uint64(earlier) && history.Number < named.Number:
			sharedEnd = min(sharedEnd, history.Base.Position)
		}
	}
	return archive, sharedEnd
}
