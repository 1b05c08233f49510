package orchestrator

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
	"github.com/kolvana/realmlog/internal/orchestrator/scheduler"
)

func describePartition(q *query, realm, path string) (api.Partition, string, error) {
	name := realm + "/" + path
	status, err := q.readAheadFor(realm).evaluateWithSources(name)
	result := api.Partition{Partition: name, UpdatedAt: status.Head.Time}
	result.State, result.Message = status.Summarize()
	record := status.Head.PartitionRecord
	if result.State == api.PartitionStale {
		record = status.Instance.PartitionRecord
	}
	result.Job, result.RunID, result.CodeVersion = record.Job, record.RunID, record.CodeVersion
	if result.State != api.PartitionBuilt && result.State != api.PartitionStale {
		return result, "", err
	}
	outputState, err := q.checkInheritedOutput(name, status.Instance)
	if outputState == scheduler.OutputLost {
		result.State, result.Message = api.PartitionMissing, "the current history of its realm lacks the output of its last run; a want builds it again"
		return result, "", err
	}
	result.Output, result.Inputs, result.OmittedInputs = record.Output, record.Inputs, record.OmittedInputs
	result.Unconfirmed = status.NeedsConfirmation || status.HasUnmirroredInput || status.HasLaggingSource
	if outputState == scheduler.OutputUnverified {
		result.Unconfirmed, result.Message = true, cmp.Or(result.Message, "whether its output has outlasted a restore or a promotion is unknown, because the check has not ended")
	}
	return result, "", err
}

// GetPartition implements api.Builds. A partition without a run exists if a job matches it.
func (o *Orchestrator) GetPartition(ctx context.Context, request api.PartitionRequest) (api.Partition, error) {
	if err := partition.Validate(request.Partition); err != nil {
		return api.Partition{}, err
	}
	realm := partition.Realm(request.Partition)
	q := o.newQuery(ctx).readAheadFor(realm)
	result, err := getItem(q, describePartition, api.GetRequest{ID: request.Partition})
	if err == nil && result.RunID == "" {
		result.Job, err = q.findJobName(request.Partition)
	}
	if err == nil && (result.State == api.PartitionBuilt || result.State == api.PartitionStale) {
		result.Consumers, err = q.appendConsumers(nil, realm, result.RunID, api.MaxBuildListLimit+1)
		result.Consumers, result.ConsumersTruncated = truncateList(result.Consumers, api.MaxBuildListLimit)
	}
	return result, err
}

func truncateList[Item any](items []Item, maxCount int) (_ []Item, isTruncated bool) {
	return items[:min(len(items), maxCount)], len(items) > maxCount
}

func (q *query) findJobName(name string) (string, error) {
	var job *model.Job
	if err := q.withState(partition.Realm(name), func(state *model.State) { job, _ = state.ActiveJobs().FindJob(name) }); err != nil {
		return "", err
	}
	if job == nil {
		if isFiltered, err := q.isFiltered(partition.Realm(name)); isFiltered || err != nil {
			return "", err // The job may be one that is not exported.
		}
		return "", api.Errorf(api.CodeNotFound, "%s", model.DescribeMissingJob(name))
	}
	return job.Info.Name, nil
}

// appendConsumers appends the current instances of realm and of the local realm
// that were built from the run runID, up to a total of maxCount.
func (q *query) appendConsumers(consumers []api.Instance, realm, runID string, maxCount int) ([]api.Instance, error) {
	visit := func(consumer api.Instance, _ api.Version) (bool, error) {
		head, err := q.reader.ReadPartition(consumer.Partition)
		if head.IsInstance(consumer.RunID) && len(consumers) < maxCount {
			consumers = append(consumers, consumer)
		}
		return len(consumers) < maxCount, err
	}
	err := q.visitConsumers(realm, runID, visit)
	return consumers, err
}

// visitConsumers is model.Reader.VisitConsumers for realm and then for the local realm.
func (q *query) visitConsumers(realm, runID string, visit func(api.Instance, api.Version) (bool, error)) error {
	err := q.reader.VisitConsumers(realm, runID, 0, visit)
	// A realm exports the consumers of its instances only with its whole log.
	if (err == nil || model.IsNotExported(err)) && realm != q.config.Realm {
		err = q.reader.VisitConsumers(q.config.Realm, runID, 0, visit)
	}
	return err
}

// GetOutput implements api.Builds.
func (o *Orchestrator) GetOutput(ctx context.Context, request api.PartitionRequest) (api.OutputContent, error) {
	if err := partition.Validate(request.Partition); err != nil {
		return api.OutputContent{}, err
	}
	q := o.newQuery(ctx).readAheadFor(partition.Realm(request.Partition))
	status, err := q.evaluateWithSources(request.Partition)
	head, hasInstance := status.Instance, status.IsUsable()
	head.State, _ = status.Summarize()
	if hasInstance && status.Staleness != 0 {
		head.State = api.PartitionStale
	}
	if err == nil && !hasInstance && request.LastGood {
		head.PartitionRecord, _, err = model.ReadLatest[model.PartitionRecord](q.reader, model.PartitionStream(request.Partition), model.TypePartitionBuilt)
		hasInstance = head.RunID != ""
	}
	if err == nil && !hasInstance {
		message, statusErr := q.addLastContact(fmt.Sprintf("partition %q has no current output, because it is %s", request.Partition, head.State), request.Partition)
		err = cmp.Or[error](statusErr, api.Errorf(api.CodeNotFound, "%s", message))
	}
	content := api.OutputContent{Instance: api.Instance{Partition: request.Partition, RunID: head.RunID}}
	if head.State != api.PartitionBuilt {
		content.Outdated = head.State
	}
	if err != nil || head.Output == nil {
		return content, err
	}
	content.Output = *head.Output
	if input := (model.Input{Instance: content.Instance, Output: head.Output}); model.NameCopyStream(o.config.Realm, input) != "" {
		stored, err := q.reader.ReadStoredOutput(input)
		content.Data = stored.Data
		return content, err
	}
	var data bytes.Buffer
	if content.URI == "" {
		err = q.explainMissingOutput(request.Partition, head, q.reader.CopyOutput(&data, content.Instance, content.Output))
	}
	content.Data = data.Bytes()
	return content, err
}

// FormatPartitionToken returns the api.BuildListRequest.After with which
// ListPartitions starts at the valid partition name, whether or not it exists.
// The token is not valid UTF-8, so it is only for calls within the process.
func FormatPartitionToken(name string) string {
	realm, path := api.SplitStream(name)
	// UTF-8 has no byte 0xff, so no path sorts between this token and path.
	lastIndex := len(path) - 1
	return realm + ":" + path[:lastIndex] + string([]byte{path[lastIndex] - 1, 0xff})
}

// ResolvePartitionListRealm returns the realm selector that ListPartitions uses: unless request names a realm, that of its prefix.
func ResolvePartitionListRealm(request api.BuildListRequest) string {
	if prefixRealm, _, hasRealm := strings.Cut(request.PartitionPrefix, "/"); hasRealm && (request.Realm == "" || request.Realm == api.AllRealms) {
		return prefixRealm
	}
	return request.Realm
}

// ListPartitions implements api.Builds.
func (o *Orchestrator) ListPartitions(ctx context.Context, request api.BuildListRequest) (list api.PartitionList, err error) {
	q := o.newQuery(ctx)
	request.Realm = ResolvePartitionListRealm(request)
	_, pathPrefix, _ := strings.Cut(request.PartitionPrefix, "/")
	list.Partitions, list.Next, err = listing[api.Partition]{
		kind: model.KindPartition, hasJob: true, hasPartition: true, describe: describePartition,
		states: formatStates(api.PartitionMissing, api.PartitionBuilding, api.PartitionBuilt, api.PartitionFailed, api.PartitionTainted, api.PartitionStale),
		scan: func(realm, after string) entryScan {
			return q.scanStreams(model.KindPartition, realm, pathPrefix, after)
		},
		readFields: func(item api.Partition) listFields {
			return listFields{state: string(item.State), job: item.Job, partition: item.Partition}
		},
	}.readPage(q, request)
	return list, err
}
