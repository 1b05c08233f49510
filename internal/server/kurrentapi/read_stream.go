package kurrentapi

import (
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/service"
)

func (r *readCall) serveStream() error {
	selection := r.options.GetStream()
	request := api.ReadStreamRequest{
		Stream: r.names.parseName(string(selection.GetStreamIdentifier().GetStreamName())),
		From:   new(fromRevision(selection.GetRevision())), Backward: r.isBackward, Limit: r.selectPageLimit(),
	}
	// "Not found" is true of a stream's metadata, but would hide that a projection does not run.
	if _, name := api.SplitStream(request.Stream); hasMarker(request.Stream, systemMarker) && !hasMarker(request.Stream, metadataMarker) && name != realmStreamName {
		return newSystemStreamError(request.Stream)
	}
	if r.isSubscription {
		return r.subscribeToStream(request)
	}
	if selection.GetEnd() != nil {
		request.From = new(api.StreamEnd)
	}
	err := r.sendStream(&request)
	if api.CodeOf(err) == api.CodeNotFound {
		notFound := &streams.ReadResp_StreamNotFound{StreamIdentifier: selection.GetStreamIdentifier()}
		return r.call.Send(&streams.ReadResp{Content: &streams.ReadResp_StreamNotFound_{StreamNotFound: notFound}})
	}
	return err
}

// sendStream advances request past the pages that it sends.
func (r *readCall) sendStream(request *api.ReadStreamRequest) error {
	for page, err := range service.ReadStreamPages(r.ctx, r.backend, *request) {
		if err != nil {
			return err
		}
		if request.Advance(page); len(page.Events) > 0 {
			err = r.backend.AssignCursors(r.ctx, request.Stream, page.Events)
		}
		if err == nil {
			err = r.sendEvents(page.Events)
		}
		if err != nil || r.remainingCount == 0 {
			return err
		}
	}
	return nil
}

// subscribeToStream finds the end before it confirms, so that no event appended after the confirmation is skipped.
func (r *readCall) subscribeToStream(request api.ReadStreamRequest) error {
	_, isResumed := r.options.GetStream().GetRevisionOption().(*streams.ReadReq_Options_StreamOptions_Revision)
	end, err := r.backend.ReadStream(r.ctx, api.ReadStreamRequest{Stream: request.Stream, From: new(api.StreamEnd), FoundingID: new(api.CurrentFounding)})
	if api.CodeOf(err) == api.CodeNotFound {
		end.LastVersion = api.NoStream
	} else if err != nil {
		return err
	}
	switch realm, _ := api.SplitStream(request.Stream); {
	case r.options.GetStream().GetEnd() != nil:
		request.From, request.Generation = new(end.LastVersion+1), &end.Generation
	case isResumed && request.ResolveFrom() > end.LastVersion && realm == string(r.names):
		return api.Errorf(api.CodeFailedPrecondition, "stream %q has no revision %d: the realm may have been restored or founded again; subscribe again from the start", request.Stream, request.ResolveFrom())
	case isResumed:
		request.From = new(request.ResolveFrom() + 1)
	}
	if err := r.sendConfirmation(); err != nil {
		return err
	}
	return r.followStream(request)
}

func (r *readCall) followStream(request api.ReadStreamRequest) error {
	if err := r.sendStream(&request); err != nil && api.CodeOf(err) != api.CodeNotFound {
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
	if err := r.sendStream(&request); err != nil {
		return err
	}
	// The stream is sealed. A client would treat the end of the call as a failure and subscribe again.
	<-r.ctx.Done()
	return r.ctx.Err()
}
