package orchestrator

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// A want can arrive before the import of a job that was just applied in a trusted
// realm. So it is refused only after jobImportCheckCount checks have found no job.
const (
	jobImportCheckCount    = 10
	jobImportCheckInterval = 150 * time.Millisecond
)

// clientTaintTimeout bounds awaitClientTaints and awaitValidLineage.
const clientTaintTimeout = 5 * time.Second

// admitRequest refuses a want, taint or backfill that cannot be served, unless one with id was accepted before.
// The parameter names has its first partitions, which are in one realm.
func (q *query) admitRequest(kind model.Kind, id string, names ...string) error {
	firstPartition := names[0]
	refusal := q.checkNewRequest(kind, firstPartition)
	if api.CodeOf(refusal) == api.CodeUnavailable {
		return refusal
	}
	if refusal == nil && kind != model.KindTaint && partition.Realm(firstPartition) != q.config.Realm {
		refusal = q.awaitClientTaints()
		if refusal == nil {
			refusal = q.awaitValidLineage(names)
		}
	}
	if refusal == nil {
		return nil
	}
	if isRepeated, err := q.reader.Exists(kind.Stream(q.config.Realm, id)); err != nil || isRepeated {
		return err
	}
	return refusal
}

// checkNewRequest leaves it to another realm to answer whether it has a job for the partition.
func (q *query) checkNewRequest(kind model.Kind, name string) error {
	var job *model.Job
	var refusal error
	// A match in a stale state is enough, because the scheduler decides again.
	err := q.fold.withState(q.ctx, func(state *model.State) {
		job, _ = state.ActiveJobs().FindJob(name)
		refusal = model.CheckOpenCount(q.config.Realm, kind, state.CountOpenFor(kind, q.config.Realm))
		if owner := partition.Realm(name); refusal == nil && kind == model.KindTaint {
			refusal = model.CheckOpenCount(owner, kind, state.CountOutgoingTaints()[owner])
		}
	})
	switch owner := partition.Realm(name); {
	case err != nil || refusal != nil:
		return cmp.Or(err, refusal)
	case owner != q.config.Realm:
		return q.checkOwner(kind, owner)
	case job == nil && kind != model.KindTaint:
		return q.confirmMissingJob(name)
	case kind != model.KindTaint:
		return job.CheckUniqueMatch(name)
	}
	return nil
}

// awaitClientTaints waits for the open taints of local partitions that clients have created. Another realm orders
// a request only behind the invalidations that precede it, and a cascade appends those step by step.
func (q *query) awaitClientTaints() error {
	var last *model.Taint
	if err := q.withState(q.config.Realm, func(state *model.State) {
		for id, taint := range state.Taints {
			if !strings.HasPrefix(id, model.GeneratedIDPrefix) && (last == nil || taint.Position > last.Position) {
				last = taint
			}
		}
	}); err != nil || last == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(q.ctx, clientTaintTimeout)
	defer cancel()
	// Taints apply in order.
	if q.fold.awaitState(ctx, func(state *model.State) bool { return state.Taints[last.ID] == nil }) != nil {
		return api.Errorf(api.CodeUnavailable, "realm %q is applying taint %q, which may reach the partition; retry, or see `realmlog taint list`", q.config.Realm, last.ID)
	}
	return nil
}

// confirmMissingJob refuses a local partition that no job matches, unless it is built.
func (q *query) confirmMissingJob(name string) error {
	if head, err := q.reader.ReadPartition(name); err != nil || head.State == api.PartitionBuilt {
		return err
	}
	for count := 0; ; count++ {
		if _, err := q.findJobName(name); api.CodeOf(err) != api.CodeNotFound {
			return err
		}
		if len(q.config.TrustedRealms) == 0 || count == jobImportCheckCount || notify.Sleep(q.ctx, jobImportCheckInterval) != nil {
			return api.Errorf(api.CodeInvalidArgument, "%s", model.DescribeMissingJob(name))
		}
	}
}

// checkOwner leaves a want for a closed realm to the scheduler, which fails it.
func (q *query) checkOwner(kind model.Kind, owner string) error {
	topology, err := q.readTopology()
	if err != nil {
		return err
	}
	if kind != model.KindWant && topology.IsClosed(owner) {
		return api.Errorf(api.CodeFailedPrecondition, "%s, so it would never act on the %s", model.DescribeClosedRealm(owner), kind)
	}
	_, err = topology.CheckDelivery(q.reader, q.config.Realm, owner)
	return err
}

// checkDelivery is model.Topology.CheckDelivery for a request of the local realm.
func (q *query) checkDelivery(owner string) (isConfirmed bool, err error) {
	topology, err := q.readTopology()
	if err != nil {
		return false, err
	}
	return topology.CheckDelivery(q.reader, q.config.Realm, owner)
}
