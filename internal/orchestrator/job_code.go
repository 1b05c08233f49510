package orchestrator

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/jobcode"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// assignCode returns the jobs of request with the hash of its archive, which is empty if there is none.
func assignCode(request api.ApplyJobsRequest) (jobs []api.Job, hash string, _ error) {
	if len(request.Code) == 0 {
		return request.Jobs, "", nil
	}
	tree, err := jobcode.Decode(request.Code)
	if err != nil {
		return nil, "", api.Errorf(api.CodeInvalidArgument, "code: %v", err)
	}
	jobs, hash = slices.Clone(request.Jobs), tree.ComputeHash()
	for index := range jobs {
		jobs[index].CodeHash = cmp.Or(jobs[index].CodeHash, hash)
	}
	return jobs, hash, nil
}

// checkJobSupport refuses a job that a known realm could not run, or whose code is neither stored nor has the hash uploadedHash.
// A site whose format version is unknown skips a model.TypeJobDefinedV2 event until it is upgraded.
func (q *query) checkJobSupport(spec *jobspec.Spec, uploadedHash string) error {
	if !spec.NeedsFormatV2() {
		return nil
	}
	versions, err := q.readFormatVersions()
	if err != nil {
		return err
	}
	for _, realm := range slices.Sorted(maps.Keys(versions)) {
		if versions[realm] == int(format.V1) && (realm == q.config.Realm || spec.AppliesTo(q.config.Realm, realm)) {
			return api.Errorf(api.CodeFailedPrecondition, "job %q has code, a version, sources, or optional, relative or wildcard inputs, which need format version %d; upgrade every node of realm %q",
				spec.Name, format.V2, realm)
		}
	}
	for _, source := range spec.Sources {
		realm, _ := api.SplitStream(source.StreamPrefix)
		if _, isKnown := versions[realm]; isKnown && spec.AppliesTo(q.config.Realm, realm) {
			return api.Errorf(api.CodeInvalidArgument, "job %q: stream_prefix %q must not start with the realm", spec.Name, source.StreamPrefix)
		}
	}
	if spec.CodeHash == "" || spec.CodeHash == uploadedHash {
		return nil
	}
	isStored, err := q.reader.IsSealed(model.KindCode.Stream(q.config.Realm, spec.CodeHash))
	if err == nil && !isStored {
		err = api.Errorf(api.CodeInvalidArgument, "job %q: realm %q has no code with code_hash %s; apply the job's directory", spec.Name, q.config.Realm, spec.CodeHash)
	}
	return err
}

// storeCode appends an archive, unless the realm has one with the same hash.
func (q *query) storeCode(hash string, archive []byte) error {
	if isStored, err := q.reader.Exists(model.KindCode.Stream(q.config.Realm, hash)); isStored || err != nil {
		return err
	}
	batch := model.NewBatch(q.config.Realm, model.GenerateNonce())
	batch.AddCode(hash, archive)
	if err := q.appendBatch(batch); !model.IsConflict(err) {
		return err
	}
	return nil
}

// RebuildJob implements api.Builds. The request is part of the definition, so it reaches each site together with the code.
func (o *Orchestrator) RebuildJob(ctx context.Context, request api.JobRequest) (api.JobInfo, error) {
	q := o.newQuery(ctx)
	realm, name := o.splitReference(request.Name)
	if err := q.editCatalog(false, func(edit *catalogEdit) error {
		job := edit.jobs[name]
		if job == nil || job.Info.Realm != edit.realm || realm != edit.realm {
			return api.Errorf(api.CodeNotFound, "realm %q has not published a job %.200q; rebuild a job in the realm where it was applied", edit.realm, request.Name)
		}
		if job.Info.CodeVersion == "" {
			return api.Errorf(api.CodeFailedPrecondition, "job %q has no code version; apply its directory, or give it the key version", name)
		}
		defined := model.JobDefined{Job: job.Info.Job, RebuildRequested: true}
		defined.Version = api.JobVersion(job.Info.CodeVersion)
		return edit.defineJob(q.reader, defined)
	}); err != nil {
		return api.JobInfo{}, err
	}
	return readBack(q, describeJob, name)
}
