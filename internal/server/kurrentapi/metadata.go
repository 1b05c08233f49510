package kurrentapi

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
)

const maxAgeSecondsLimit = uint64(math.MaxInt64 / time.Second)

// streamMetadata has the settings in the last event of a metadata stream. Zero means no limit.
type streamMetadata struct {
	MaxCount       uint64 `json:"$maxCount"`
	MaxAgeSeconds  uint64 `json:"$maxAge"`
	TruncateBefore uint64 `json:"$tb"`
}

// ageLimit applies $maxAge to the events that a stream had at the start of a read. Each event's own time decides,
// because the first visible version is only a lower bound if the search for it has met unreachable events.
type ageLimit struct {
	cutoff time.Time
	end    api.Version
}

func (l ageLimit) hidesEvent(event *api.Event) bool {
	return event.Version < l.end && event.Time.Before(l.cutoff)
}

func isMetadataStream(stream string) bool { return strings.HasSuffix(stream, api.MetadataStreamSuffix) }

// validateMetadata checks the data of an event of a metadata stream.
func validateMetadata(data []byte) error {
	var metadata struct {
		streamMetadata
		ACL any `json:"$acl"`
	}
	if err := json.Unmarshal(data, &metadata); err != nil {
		return api.Errorf(api.CodeInvalidArgument, "stream metadata must be a JSON object whose $maxCount, $maxAge and $tb are non-negative integers: %.200v", err)
	}
	if roles, isObject := metadata.ACL.(map[string]any); metadata.ACL != nil && (!isObject || len(roles) > 0) {
		return status.Error(codes.Unimplemented, "realmlog does not enforce $acl: remove it from the stream metadata, and limit access with grants")
	}
	if metadata.TruncateBefore >= math.MaxInt64 {
		return errDeletion
	}
	return nil
}

// findFirstVisible returns the lowest version of the stream of request that its metadata does not hide.
// In a read of a local stream from either end it sets request.Stale once it has contacted a majority, so metadata adds no round trip.
// A mirror is never read stale, because that of a node with a full disk stays behind.
func (r *readCall) findFirstVisible(request *api.ReadStreamRequest) (api.Version, error) {
	metadataStream := request.Stream + api.MetadataStreamSuffix
	if err := api.ValidateStream(request.Stream); err != nil || isSystemStream(request.Stream) || len(metadataStream) > api.MaxStreamBytes {
		return 0, err
	}
	page, err := r.backend.ReadStream(r.ctx, api.ReadStreamRequest{Stream: metadataStream, Backward: true, Limit: 1})
	if err != nil && api.CodeOf(err) != api.CodeNotFound {
		return 0, err
	}
	// Only a linearizable read checks a start revision against a restore.
	request.Stale = !r.isSubscription && request.ResolveFrom() == 0 && r.names.isLocal(request.Stream)
	if len(page.Events) == 0 {
		return 0, nil
	}
	var metadata streamMetadata
	if err := json.Unmarshal(page.Events[0].Data, &metadata); err != nil {
		return 0, api.Errorf(api.CodeFailedPrecondition, "the last event of %q is not valid stream metadata; set the metadata again: %.200v", metadataStream, err)
	}
	return r.applyMetadata(request.Stream, metadata)
}

func (r *readCall) applyMetadata(stream string, metadata streamMetadata) (api.Version, error) {
	first := fromRevision(metadata.TruncateBefore)
	end, err := r.readStreamEnd(stream, r.names.isLocal(stream))
	if err != nil {
		return 0, err
	}
	if metadata.MaxCount > 0 {
		first = max(first, end.LastVersion+1-fromRevision(metadata.MaxCount))
	}
	if metadata.MaxAgeSeconds == 0 {
		return first, nil
	}
	node, err := r.backend.BriefStatus(r.ctx)
	if err != nil {
		return 0, err
	}
	cutoff := node.Clock.Time.Add(-time.Duration(min(metadata.MaxAgeSeconds, maxAgeSecondsLimit)) * time.Second)
	r.ageLimit = ageLimit{cutoff: cutoff, end: end.LastVersion + 1}
	return r.findFirstSince(stream, first, end.LastVersion+1, cutoff)
}

// findFirstSince bisects the versions from low up to high for the first with a time of at least cutoff.
// An event that retention has deleted counts as older only if a later event is older too, or a replay since cutoff starts after it.
func (r *readCall) findFirstSince(stream string, low, high api.Version, cutoff time.Time) (api.Version, error) {
	first := low
	for low < high {
		middle := low + (high-low)/2
		page, err := r.backend.ReadStream(r.ctx, api.ReadStreamRequest{Stream: stream, From: &middle, Limit: 1, Stale: r.names.isLocal(stream), History: api.CurrentHistory})
		switch {
		case api.CodeOf(err) == api.CodeEventsDeleted:
			low = middle + 1
		case err != nil:
			return 0, err
		case len(page.Events) > 0 && page.Events[0].Time.Before(cutoff):
			low, first = middle+1, middle+1
		default:
			high = middle
		}
	}
	if first < low {
		first = max(first, r.replayFirstSince(stream, low, cutoff))
	}
	return first, nil
}

// maxSinceReplayPages bounds replayFirstSince, whose prefix also selects other streams.
const maxSinceReplayPages = 4

// replayFirstSince returns the first version with a time of at least cutoff, at most firstLocal, or 0 if it is unknown.
// A replay needs no deleted event if the first local event of the realm, in any stream, precedes cutoff.
func (r *readCall) replayFirstSince(stream string, firstLocal api.Version, cutoff time.Time) api.Version {
	realm, _ := api.SplitStream(stream)
	request := api.ReadEventsRequest{Realm: realm, Filter: api.Filter{StreamPrefix: stream, Since: cutoff}}
	for range maxSinceReplayPages {
		page, err := r.backend.ReadEvents(r.ctx, request)
		if err != nil {
			break
		}
		if index := slices.IndexFunc(page.Events, func(event api.Event) bool { return event.Stream == stream }); index >= 0 {
			return min(page.Events[index].Version, firstLocal)
		}
		if page.End {
			return firstLocal
		}
		request.Advance(page)
	}
	return 0
}
