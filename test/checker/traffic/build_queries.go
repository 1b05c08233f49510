package traffic

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/test/checker"
)

// buildReader records queries of the build API of one node.
type buildReader struct {
	*Session
	local     *realm
	nodeIndex int
	usesHTTP  bool
}

// sendBuildQueries reads a recent want, or a recent partition and then its run and output.
func (s *Session) sendBuildQueries(ctx context.Context, random *rand.Rand, local *realm) {
	ctx, cancel := withRandomTimeout(ctx, random)
	defer cancel()
	chooseReader := func() buildReader { return buildReader{s, local, random.IntN(len(local.Nodes)), random.IntN(2) == 0} }
	origin := local.chooseOrigin(random)
	if random.IntN(2) == 0 {
		chooseReader().readWant(ctx, origin.Name, s.chooseRecentWantID(random, origin))
		return
	}
	partition := chooseReader().readPartition(ctx, s.choosePartition(random, origin))
	if partition.RunID != "" {
		chooseReader().readRun(ctx, origin.Name, partition.RunID)
	}
	if partition.State == api.PartitionBuilt {
		chooseReader().readOutput(ctx, partition.Partition)
	}
}

// recordBuildQuery calls method, or gets the equivalent httpPath. After an error, summarize gets the zero Answer.
func recordBuildQuery[Request, Answer any](
	ctx context.Context, r buildReader, method func(*client.Client, context.Context, Request) (Answer, error), request Request, httpPath string,
	summarize func(Answer) checker.BuildQuery,
) (answer Answer) {
	var err error
	operation := r.beginOperation(r.local, "grpc "+r.local.Nodes[r.nodeIndex])
	if node := r.local.nodeHTTPAPIs[r.nodeIndex]; r.usesHTTP {
		operation.Client = "http " + r.local.Nodes[r.nodeIndex]
		if err = fleet.CallJSON(ctx, node.client, http.MethodGet, node.baseURL+httpPath, nil, &answer); err != nil {
			err = api.AsError(err, api.CodeUnavailable)
		}
	} else {
		answer, err = method(r.local.nodeClients[r.nodeIndex], ctx, request)
	}
	if api.CodeOf(err) == api.CodeNotFound {
		err = nil
	}
	r.endBuildQuery(ctx, operation, summarize(answer), err)
	return answer
}

// endBuildQuery omits a query without a stream.
func (r buildReader) endBuildQuery(ctx context.Context, operation *checker.Operation, query checker.BuildQuery, err error) {
	if origin, _ := api.SplitStream(query.Stream); origin != "" {
		operation.BuildQuery = &query
		r.endOperation(ctx, operation, origin, err)
	}
}

func (r buildReader) readWant(ctx context.Context, origin, id string) {
	request := api.GetRequest{ID: origin + "/" + id}
	recordBuildQuery(ctx, r, (*client.Client).GetWant, request, "/v1/wants/"+request.ID, func(want api.Want) checker.BuildQuery {
		query := checker.BuildQuery{Stream: model.KindWant.Stream(origin, id), State: string(want.State)}
		switch owner, _ := api.SplitStream(want.Partition); {
		case !want.State.IsTerminal() || owner == origin:
		case r.local.Name == origin || r.local.Name == owner:
			// The owner decides the outcome, which is shown before origin has copied it.
			query.Stream = model.KindWant.Stream(owner, model.ImportedID(origin, id))
		default:
			// A third realm may have the outcome from either of its two mirrors.
			query.Stream = ""
		}
		return query
	})
}

func (r buildReader) readRun(ctx context.Context, origin, id string) {
	recordBuildQuery(ctx, r, (*client.Client).GetRun, api.GetRequest{ID: id}, "/v1/runs/"+id, func(run api.Run) checker.BuildQuery {
		return checker.BuildQuery{Stream: model.KindRun.Stream(origin, id), State: string(run.State)}
	})
}

func (r buildReader) readPartition(ctx context.Context, name string) api.Partition {
	request := api.PartitionRequest{Partition: name}
	return recordBuildQuery(ctx, r, (*client.Client).GetPartition, request, "/v1/partitions/"+name, func(partition api.Partition) checker.BuildQuery {
		if partition.State == api.PartitionMissing && partition.RunID == "" {
			partition.State = ""
		}
		return checker.BuildQuery{Stream: model.PartitionStream(name), State: string(partition.State), RunID: partition.RunID}
	})
}

// readOutput uses gRPC, and records the run ID that jobScript wrote as the instance of the
// partition. It omits not_found, which does not say what state the partition has.
func (r buildReader) readOutput(ctx context.Context, name string) {
	operation := r.beginOperation(r.local, "grpc "+r.local.Nodes[r.nodeIndex])
	output, err := r.local.nodeClients[r.nodeIndex].GetOutput(ctx, api.PartitionRequest{Partition: name})
	if api.CodeOf(err) != api.CodeNotFound {
		runID := strings.TrimSuffix(string(output.Data), "\n")
		r.endBuildQuery(ctx, operation, checker.BuildQuery{Stream: model.PartitionStream(name), State: string(api.PartitionBuilt), RunID: runID}, err)
	}
}
