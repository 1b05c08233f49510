package builds

import "slices"

// checkAppliedTaint verifies that the steps of a taint have reached the last run of each partition whose local lineage it names.
func (r *realm) checkAppliedTaint(applied *taint) {
	if r.hasHadRestore() {
		return
	}
	facts := snapshot{r.name: r.history.facts}
	var isReached func(checked *run) bool
	isReached = func(checked *run) bool {
		// The steps end at a consumer that has been replaced. The rebuild wants of its own consumers then find that they are invalid.
		isReplaced := facts.hasRunFact(checked, factRunSucceeded) && facts.findInstance(checked.partition) != checked
		return checked.partition.realm() == r.name && (applied.names(checked) || !isReplaced && slices.ContainsFunc(checked.inputs, isReached))
	}
	for _, name := range r.partitions {
		last := facts.findLastRun(name, factRunScheduled)
		if last == nil || !isReached(last) {
			continue
		}
		if end := facts.findEnd(last); end == nil {
			r.reportViolation("taint_live_run", "taint %s is applied, but %s is live", applied.request.id, last)
		} else if end.kind == factRunSucceeded && !facts.hasRunFact(last, factTaintPublished) {
			r.reportViolation("taint_unpublished", "taint %s is applied, but has not reached %s", applied.request.id, last)
		}
	}
}
