package grpcapi

import (
	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/event"
)

func fromReadLatestRequest(request *pb.ReadLatestRequest) api.ReadLatestRequest {
	return api.ReadLatestRequest{StreamPrefix: request.StreamPrefix, After: request.After, Limit: int(request.Limit), Stale: request.Stale}
}

func encodeLatestPage(page api.LatestPage) event.Chunks {
	return encodeEventPage(api.EventPage{Events: page.Events, End: page.End})
}
