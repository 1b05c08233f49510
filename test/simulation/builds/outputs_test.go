package builds

import (
	"io"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// readWithoutUplink is the model.Reader of a realm that is cut off.
func (r *realm) readWithoutUplink(request api.ReadStreamRequest) (api.StreamPage, error) {
	if !r.isHeadquarters() {
		carrier := r.mirrors[0].link
		defer func(wasUp bool) { carrier.isUp = wasUp }(carrier.isUp)
		carrier.isUp = false
	}
	return r.view().ReadStream(request)
}

// readInputOutputs stores the deleted outputs among the inputs again, as a worker does. Those then need no uplink.
func (e *execution) readInputOutputs() {
	for _, input := range e.run.scheduled.Inputs {
		e.checkInputIsExported(input)
		if model.NameCopyStream(e.name, input) == "" {
			continue
		}
		stored, err := model.Reader(e.view().ReadStream).ReadStoredOutput(input)
		if model.IsDeleted(err) {
			continue
		}
		require.NoError(e.t, err)
		if stored.Position <= e.view().Floor().Position {
			require.NoError(e.t, stored.AppendCopy(e.run.id, func(batch *model.Batch) error { return e.commitAppends(batch.Appends()...) }))
			e.counts["output/copied"]++
		}
		_, err = model.Reader(e.readWithoutUplink).ReadStoredOutput(input)
		require.NoError(e.t, err, "run %s has read %v", e.run.id, input.Instance)
	}
}

// checkRetainedOutputs requires that a site has, without its uplink, the output of the last instance of each mirrored
// partition, and those that its live runs read.
func (r *realm) checkRetainedOutputs() {
	reader, hq := model.Reader(r.readWithoutUplink), r.realms[0]
	var needed []model.Input
	for _, e := range r.executions {
		if isSealed, _ := reader.IsSealed(model.KindRun.Stream(r.name, e.run.id)); !isSealed {
			needed = append(needed, e.run.scheduled.Inputs...)
		}
	}
	for runID, produced := range r.runs {
		if model.RunRealm(runID) != hq.name {
			continue
		}
		name := string(produced.partition)
		last, _, err := model.ReadLatest[model.PartitionRecord](reader, model.PartitionStream(name), model.TypePartitionBuilt)
		require.False(r.t, model.IsDeleted(err), err)
		if last.RunID == runID {
			needed = append(needed, model.Input{Instance: api.Instance{Partition: name, RunID: runID}, Output: last.Output})
		} else if _, _, err := reader.ReadEvent(model.KindOutput.Stream(hq.name, runID), 0); model.IsDeleted(err) {
			r.counts["output/freed"]++
		}
	}
	for _, input := range slices.DeleteFunc(needed, func(input model.Input) bool { return model.RunRealm(input.RunID) != hq.name }) {
		err := reader.CopyOutput(io.Discard, input.Instance, *input.Output)
		require.False(r.t, model.IsDeleted(err), "%s needs the output of %v: %v", r.name, input.Instance, err)
	}
	if _, _, err := reader.ReadEvent(model.KindOutbox.Stream(hq.name, r.name), 1); model.IsDeleted(err) {
		r.counts["messages/freed"]++
	}
}
