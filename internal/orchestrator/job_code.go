package orchestrator

import (
	"cmp"
	"context"
	"slices"
	"strings"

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

func (q *query) readConfirmedStatus() (api.Status, error) {
	if err := q.confirmRealm(q.config.Realm); err != nil {
		return api.Status{}, err
	}
	return q.config.Store.Status(q.ctx)
}

// checkJobFormat refuses a job that the realm of status could not store, or that a connected realm would skip.
func checkJobFormat(spec *jobspec.Spec, status api.Status) error {
	refuse := func(realm string) error {
		return api.Errorf(api.CodeFailedPrecondition, "job %q has time, secrets, another realm's sources or over 2,000 inputs, which "+
			"need format version %d; upgrade every node of realm %q", spec.Name, format.V3, realm)
	}
	if (spec.NeedsFormatV3() || len(spec.Secrets) > 0) && status.FormatVersion < int(format.V3) {
		return refuse(status.Realm)
	}
	for _, link := range status.Links {
		if link.FormatVersion == int(format.V2) && spec.NeedsFormatV3() && spec.AppliesTo(status.Realm, link.Realm) {
			return refuse(link.Realm)
		}
	}
	return nil
}

// checkSourceRealms refuses a source that a realm which runs the job is known not to track.
func checkSourceRealms(spec *jobspec.Spec, status api.Status) error {
	for _, source := range spec.Sources {
		prefix, hasRealm := strings.CutPrefix(source.LiteralPrefix(), "@")
		realm, _ := api.SplitStream(prefix)
		isKnown := realm == status.Realm ||
			slices.ContainsFunc(status.Mirrors, func(mirror api.MirrorStatus) bool { return mirror.Realm == realm })
		if !hasRealm && isKnown && spec.AppliesTo(status.Realm, realm) {
			return api.Errorf(api.CodeInvalidArgument, "job %q: stream_prefix %q must not start with the realm that runs the job; "+
				"omit that, or write @%[2]s", spec.Name, source.StreamPrefix)
		}
		if hasRealm && !isKnown && api.ValidateRealm(realm) == nil && spec.AppliesTo(status.Realm, status.Realm) {
			return api.Errorf(api.CodeInvalidArgument, "job %q: realm %q does not mirror the realm of stream_prefix %q; "+
				"only a pattern such as @site-*/ includes realms that appear later", spec.Name, status.Realm, source.StreamPrefix)
		}
	}
	return nil
}

// checkCodeExists refuses a job whose code is neither stored nor has the hash uploadedHash.
func (q *query) checkCodeExists(spec *jobspec.Spec, uploadedHash string) error {
	if spec.CodeHash == "" || spec.CodeHash == api.NoCode || spec.CodeHash == uploadedHash {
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
			return api.Errorf(api.CodeFailedPrecondition,
				"job %q has not changed since an earlier release applied it, so it has no version; give it the key version", name)
		}
		defined, canary := restoreDefinition(job.Info), edit.canaries[name]
		defined.RebuildRequested = true
		if err := edit.defineJob(q.reader, defined); err != nil || canary == nil {
			return err
		}
		defined = restoreDefinition(canary.Info)
		defined.RebuildRequested = true
		return edit.defineCanary(q.reader, defined)
	}); err != nil {
		return api.JobInfo{}, err
	}
	return readBack(q, describeJob, name)
}
