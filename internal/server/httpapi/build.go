package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/event/eventjson"
)

func (h *handler) listBuildRoutes(builds api.Builds, chunks api.ChunkReader) map[string]http.Handler {
	const get, post = http.MethodGet, http.MethodPost
	return map[string]http.Handler{
		"/v1/jobs": methods{get: serveChargedQuery(budget.ChargeListReads(builds.ListJobs), parseListRequest), post: serveCommand(h, builds.ApplyJobs, nil)},
		"/v1/jobs/{name...}": methods{
			get:               serveQuery(builds.GetJob, func(name string, _ *query) api.JobRequest { return api.JobRequest{Name: name} }),
			http.MethodPut:    serveCommand(h, newJobApplier(builds), func(job *api.Job) *string { return &job.Name }),
			http.MethodDelete: serveCommand(h, builds.DeleteJob, selectJobName),
		},
		"/v1/jobs/{name}/rebuild":     methods{post: serveCommand(h, builds.RebuildJob, selectJobName)},
		"/v1/jobs/{name}/rollback":    methods{post: serveCommand(h, builds.RollBackJob, func(request *api.RollBackJobRequest) *string { return &request.Name })},
		"/v1/wants":                   methods{get: serveChargedQuery(budget.ChargeListReads(builds.ListWants), parseListRequest), post: serveCommand(h, builds.CreateWant, nil)},
		"/v1/wants/{name...}":         methods{get: serveQuery(builds.GetWant, parseGetRequest)},
		"/v1/wants/{name}/why":        methods{get: serveQuery(builds.ExplainWant, parseGetRequest)},
		"/v1/wants/{name}/cancel":     methods{post: serveCommand(h, builds.CancelWant, selectCancelID)},
		"/v1/runs":                    methods{get: serveChargedQuery(budget.ChargeListReads(builds.ListRuns), parseListRequest)},
		"/v1/runs/{name...}":          methods{get: serveQuery(builds.GetRun, parseGetRequest)},
		"/v1/runs/{name}/logs":        methods{get: serveChargedQuery(budget.ChargeLogReads(builds), parseLogsRequest)},
		"/v1/runs/{name}/cancel":      methods{post: serveCommand(h, builds.CancelRun, selectCancelID)},
		"/v1/partitions":              methods{get: serveChargedQuery(budget.ChargeListReads(builds.ListPartitions), parseListRequest)},
		"/v1/partitions/{name...}":    methods{get: serveQuery(builds.GetPartition, func(name string, _ *query) api.PartitionRequest { return api.PartitionRequest{Partition: name} })},
		"/v1/outputs/{name...}":       methods{get: chargeReads(serveOutput(builds, chunks))},
		"/v1/taints":                  methods{get: serveChargedQuery(budget.ChargeListReads(builds.ListTaints), parseListRequest), post: serveCommand(h, builds.CreateTaint, nil)},
		"/v1/taints/{name...}":        methods{get: serveQuery(builds.GetTaint, parseGetRequest)},
		"/v1/backfills":               methods{get: serveChargedQuery(budget.ChargeListReads(builds.ListBackfills), parseListRequest), post: serveCommand(h, builds.CreateBackfill, nil)},
		"/v1/backfills/{name...}":     methods{get: serveQuery(builds.GetBackfill, parseGetRequest)},
		"/v1/backfills/{name}/cancel": methods{post: serveCommand(h, builds.CancelBackfill, selectCancelID)},
		"/v1/operations":              methods{get: serveChargedQuery(budget.ChargeListReads(builds.ListOperations), parseListRequest)},
		"/v1/operations/{name...}":    methods{get: serveChargedQuery(budget.ChargeListReads(builds.GetOperation), parseOperationRequest)},
		"/v1/workers":                 methods{get: serveChargedQuery(budget.ChargeListReads(builds.ListWorkers), parseListRequest)},
		"/v1/workers/{name}/drain":    methods{post: serveCommand(h, builds.DrainWorker, func(request *api.DrainWorkerRequest) *string { return &request.Name })},
	}
}

// serveQuery adapts a read whose request parse builds from the name in the path and the URL parameters.
func serveQuery[Request, Response any](read func(context.Context, Request) (Response, error), parse func(name string, parameters *query) Request) handlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		parameters := parseQuery(request)
		response, err := callRead(request.Context(), parameters, read, parse(request.PathValue("name"), parameters))
		return writeResult(writer, response, err)
	}
}

// serveChargedQuery is serveQuery for a read whose answer counts against the read budget until it is sent.
func serveChargedQuery[Request, Response any](read func(context.Context, Request) (Response, error), parse func(name string, parameters *query) Request) handlerFunc {
	return chargeReads(func(writer http.ResponseWriter, request *http.Request) error {
		parameters := parseQuery(request)
		response, err := callRead(request.Context(), parameters, read, parse(request.PathValue("name"), parameters))
		if err != nil {
			return err
		}
		body, err := encodeJSON(response)
		if err == nil {
			defer budget.HoldEncodedPage(request.Context(), cap(body))()
			writeBody(writer, http.StatusOK, "application/json", body)
		}
		return err
	})
}

// serveCommand adapts a write whose request is the JSON body, which may be
// absent. Unless it is nil, selectName returns the field for the name in the path.
func serveCommand[Request, Response any](h *handler, write func(context.Context, Request) (Response, error), selectName func(*Request) *string) handlerFunc {
	return h.withBody(func(writer http.ResponseWriter, request *http.Request, body []byte) error {
		var command Request
		if err := decodeCommand(request, body, &command); err != nil {
			return err
		}
		if selectName != nil {
			field, name := selectName(&command), request.PathValue("name")
			if *field != "" && *field != name {
				return api.Errorf(api.CodeInvalidArgument, "%.255q in the body differs from %.255q in the path", *field, name)
			}
			*field = name
		}
		response, err := write(request.Context(), command)
		return writeResult(writer, response, err)
	})
}

// decodeCommand decodes body, unless it is empty, into the pointer command.
func decodeCommand(request *http.Request, body []byte, command any) error {
	// Ignoring a parameter such as dry_run would execute the command.
	if err := parseQuery(request).finish(); err != nil || len(body) == 0 {
		return err
	}
	if err := json.Unmarshal(eventjson.TrimByteOrderMark(body), command, json.RejectUnknownMembers(true), limitDecodedJobs()); err != nil {
		return api.Errorf(api.CodeInvalidArgument, "invalid body: %.500s", strings.TrimPrefix(err.Error(), "json: "))
	}
	return nil
}

// limitDecodedJobs returns an option for one body. An empty job takes 3 bytes in JSON and over 200 decoded.
func limitDecodedJobs() json.Options {
	const maxJobCount = 10_000
	jobCount := 0
	return json.WithUnmarshalers(json.UnmarshalFromFunc(func(*jsontext.Decoder, *api.Job) error {
		if jobCount++; jobCount > maxJobCount {
			return fmt.Errorf("the body has more than %d jobs", maxJobCount)
		}
		// This selects the default decoding.
		return errors.ErrUnsupported
	}))
}

func selectJobName(request *api.JobRequest) *string { return &request.Name }

func selectCancelID(request *api.CancelRequest) *string { return &request.ID }

func parseGetRequest(id string, parameters *query) api.GetRequest {
	return api.GetRequest{ID: id, Wait: parameters.takeBool("wait")}
}

func parseLogsRequest(id string, parameters *query) api.RunLogsRequest {
	return api.RunLogsRequest{ID: id, From: api.Version(parameters.takeNumber("from", 0)), Wait: parameters.takeBool("wait")}
}

func parseOperationRequest(id string, parameters *query) api.GetOperationRequest {
	return api.GetOperationRequest{ID: id, State: api.OperationState(parameters.takeText("state")), After: parameters.takeText("after"), Limit: parameters.takeLimit()}
}

func parseListRequest(_ string, parameters *query) api.BuildListRequest {
	return api.BuildListRequest{
		Realm:           parameters.takeText("realm"),
		State:           parameters.takeText("state"),
		Job:             parameters.takeText("job"),
		Source:          parameters.takeText("source"),
		PartitionPrefix: parameters.takeText("partition_prefix"),
		After:           parameters.takeText("after"),
		Limit:           parameters.takeLimit(),
	}
}

func newJobApplier(builds api.Builds) func(context.Context, api.Job) (api.JobInfo, error) {
	return func(ctx context.Context, job api.Job) (api.JobInfo, error) {
		list, err := builds.ApplyJobs(ctx, api.ApplyJobsRequest{Jobs: []api.Job{job}})
		if err != nil {
			return api.JobInfo{}, err
		}
		return list.Jobs[0], nil
	}
}
