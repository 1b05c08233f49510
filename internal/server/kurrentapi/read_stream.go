package kurrentapi

import (
	"slices"

	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/service"
)

func (r *readCall) serveStream() error {
	selection := r.options.GetStream()
	name := string(selection.GetStreamIdentifier().GetStreamName())
	if filter, isProjection := r.names.parseProjection(name); isProjection {
		return r.serveProjection(name, filter)
	}
	request := api.ReadStreamRequest{
		Stream: r.names.parseName(name), From: new(fromRevision(selection.GetRevision())), Backward: r.isBackward, Limit: r.selectPageLimit(),
	}
	if _, name := api.SplitStream(request.Stream); isReservedStream(request.Stream) && !isMetadataStream(request.Stream) && name != realmStreamName {
		return r.names.newReservedStreamError(request.Stream)
	}
	firstVisible, err := r.findFirstVisible(&request)
	if err != nil {
		return err
	}
	if r.isSubscription {
		return r.subscribeToStream(request, firstVisible)
	}
	if selection.GetEnd() != nil {
		request.From = new(api.StreamEnd)
	}
	err = r.sendStream(&request, firstVisible)
	if api.CodeOf(err) == api.CodeNotFound {
		return r.sendNotFound()
	}
	if err != nil || !r.needsLastPosition() {
		return err
	}
	if r.lastVersion == nil {
		end, err := r.readStreamEnd(request.Stream, false)
		if err != nil {
			return err
		}
		r.lastVersion = &end.LastVersion
	}
	return r.sendLastPosition(uint64(*r.lastVersion))
}

func (r *readCall) sendNotFound() error {
	notFound := &streams.ReadResp_StreamNotFound{StreamIdentifier: r.options.GetStream().GetStreamIdentifier()}
	return r.call.Send(&streams.ReadResp{Content: &streams.ReadResp_StreamNotFound_{StreamNotFound: notFound}})
}

// sendStream omits the versions below firstVisible and those that ageLimit hides, and advances request past the pages that it reads.
func (r *readCall) sendStream(request *api.ReadStreamRequest, firstVisible api.Version) error {
	if !r.isBackward && request.ResolveFrom() < firstVisible {
		request.From, request.History = &firstVisible, api.CurrentHistory
	}
	for page, err := range service.ReadStreamPages(r.ctx, r.backend, *request) {
		if r.isBackward && api.CodeOf(err) == api.CodeEventsDeleted && r.isRestHidden(request, firstVisible) {
			return nil
		}
		if err != nil {
			return err
		}
		request.Advance(page)
		r.lastVersion = &page.LastVersion
		visible := slices.DeleteFunc(page.Events, func(event api.Event) bool {
			return event.Version < firstVisible || r.ageLimit.hidesEvent(&event)
		})
		if len(visible) > 0 {
			err = r.backend.AssignCursors(r.ctx, request.Stream, visible)
		}
		if err == nil {
			err = r.sendEvents(visible)
		}
		hasPassedVisible := r.isBackward && (len(visible) < len(page.Events) || request.ResolveFrom() < firstVisible)
		if err != nil || r.remainingCount == 0 || hasPassedVisible {
			return err
		}
	}
	return nil
}

// isRestHidden reports whether every event of the backward request is certainly below firstVisible.
func (r *readCall) isRestHidden(request *api.ReadStreamRequest, firstVisible api.Version) bool {
	if request.ResolveFrom() < firstVisible {
		return true
	}
	end, err := r.readStreamEnd(request.Stream, false)
	return err == nil && end.LastVersion < firstVisible
}

// readStreamEnd returns a page without events, whose LastVersion is api.NoStream if stream does not exist.
func (r *readCall) readStreamEnd(stream string, isStale bool) (api.StreamPage, error) {
	end, err := r.backend.ReadStream(r.ctx, api.ReadStreamRequest{Stream: stream, From: new(api.StreamEnd), History: api.CurrentHistory, Stale: isStale})
	if api.CodeOf(err) == api.CodeNotFound {
		end.LastVersion, err = api.NoStream, nil
	}
	return end, err
}

// subscribeToStream finds the end before it confirms, so that no event appended after the confirmation is skipped.
func (r *readCall) subscribeToStream(request api.ReadStreamRequest, firstVisible api.Version) error {
	_, isResumed := r.options.GetStream().GetRevisionOption().(*streams.ReadReq_Options_StreamOptions_Revision)
	end, err := r.readStreamEnd(request.Stream, false)
	if err != nil {
		return err
	}
	switch {
	case r.options.GetStream().GetEnd() != nil:
		request.From, request.History = new(end.LastVersion+1), end.History
	case isResumed && request.ResolveFrom() > end.LastVersion && r.names.isLocal(request.Stream):
		return api.Errorf(api.CodeFailedPrecondition, "stream %q has no revision %d: the realm may have been restored or founded again; subscribe again from the start", request.Stream, request.ResolveFrom())
	case isResumed:
		request.From = new(request.ResolveFrom() + 1)
	}
	if err := r.sendConfirmation(); err != nil {
		return err
	}
	return r.followStream(request, firstVisible)
}

func (r *readCall) followStream(request api.ReadStreamRequest, firstVisible api.Version) error {
	if err := r.sendStream(&request, firstVisible); err != nil && api.CodeOf(err) != api.CodeNotFound {
		return err
	}
	caughtUp := &streams.ReadResp_CaughtUp{}
	if request.ResolveFrom() > 0 {
		caughtUp.StreamRevision = new(int64(request.ResolveFrom() - 1))
	}
	if err := r.sendCaughtUp(caughtUp); err != nil {
		return err
	}
	request.Wait = true
	if err := r.sendStream(&request, firstVisible); err != nil {
		return err
	}
	// The stream is sealed. A client would treat the end of the call as a failure and subscribe again.
	<-r.ctx.Done()
	return r.ctx.Err()
}
