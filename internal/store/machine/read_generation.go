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
	if request.Generation == nil && request.ResolveFrom() > 0 && !request.Backward && !isCurrentFounding(request.FoundingID) {
		return v.checkArchives(realm, func(archive *History) (api.Position, error) { return v.findPreviousPosition(archive.Name, request) })
	}
	return v.checkGeneration(realm, request.Generation, request.Stale, func(sharedEnd api.Position) (bool, error) {
		if request.Backward || request.ResolveFrom() == 0 {
			return !request.Backward, nil
		}
		position, err := v.findPreviousPosition(realm, request)
		return position > 0 && position <= sharedEnd, err
	})
}

// findPreviousPosition returns the position of the version before request.From in the history with the given name, or 0.
func (v *View) findPreviousPosition(name string, request *api.ReadStreamRequest) (api.Position, error) {
	found, err := v.openWholeHistory(&v.state.histories[v.state.findHistory(name)])
	if err != nil || found.committed == 0 {
		return 0, err
	}
	_, stream := api.SplitStream(request.Stream)
	page, err := found.log.ReadStream(api.ReadStreamRequest{Stream: found.realm + "/" + stream, From: new(request.ResolveFrom() - 1), Limit: 1}, found.committed)
	if len(page.Events) == 0 {
		return 0, err
	}
	return page.Events[0].Position, err
}

// checkEventsGeneration is CheckStreamGeneration for a replay whose After is a position.
func (v *View) checkEventsGeneration(request *api.ReadEventsRequest) error {
	if request.Generation == nil && !isCurrentFounding(request.FoundingID) {
		return v.checkArchives(request.Realm, func(*History) (api.Position, error) { return api.Position(request.After), nil })
	}
	return v.checkGeneration(request.Realm, request.Generation, request.Stale, func(sharedEnd api.Position) (bool, error) {
		return !request.Backward && request.After <= api.Cursor(sharedEnd), nil
	})
}

// checkArchives refuses a read without a generation if an earlier generation of name has a
// replaced event at findPrevious, which is the position that the read would follow there.
func (v *View) checkArchives(name string, findPrevious func(archive *History) (api.Position, error)) error {
	current := v.Generation(name)
	for earlier := range current {
		archive, sharedEnd := v.findForkPoint(name, earlier)
		position, err := findPrevious(archive)
		if err != nil {
			return err
		}
		if sharedEnd < position && position <= archive.Watermark.Position {
			return api.Errorf(api.CodeFailedPrecondition, "the read has no generation and may continue a history of realm %q that `realmlog fork resolve` has archived as %q; "+
				"discard the events read after position %d and read again from there; if the start was read after the resolution, pass generation %d",
				name, archive.Name, sharedEnd, current)
		}
	}
	return nil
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
		*required, name, sharedEnd, current, archive.Name)
}

// findForkPoint returns the archive of an earlier generation of name, and the
// position up to which the two are known to have the same events.
func (v *View) findForkPoint(name string, earlier api.Generation) (archive *History, sharedEnd api.Position) {
	named := &v.state.histories[v.state.findHistory(name)]
	sharedEnd = named.Base.Position
	for index := range v.state.histories {
		switch history := &v.state.histories[index]; {
		case history.Realm != named.Realm:
		case history.Number == uint64(earlier):
			archive = history
		case history.Number > uint64(earlier) && history.Number < named.Number:
			sharedEnd = min(sharedEnd, history.Base.Position)
		}
	}
	return archive, sharedEnd
}
