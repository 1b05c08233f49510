package orchestrator

import (
	"bytes"
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// catalogEdit is a change of the realm's own jobs. It is conditional on the
// version of the catalog, so two concurrent requests cannot add overlapping patterns.
type catalogEdit struct {
	realm string
	// jobs has the published and the imported jobs, by the NAME of their streams.
	jobs  map[string]*model.Job
	batch *model.Batch
}

// editCatalog repeats change until it commits.
func (q *query) editCatalog(isDryRun bool, change func(*catalogEdit) error) error {
	for {
		// The version is read first, so the jobs are never older than it.
		catalog, _, err := q.reader.ReadEvent(model.CatalogStream(q.config.Realm), api.StreamEnd)
		edit := catalogEdit{realm: q.config.Realm, batch: model.NewBatch(q.config.Realm, model.GenerateNonce())}
		if err == nil {
			err = q.withState(edit.realm, func(state *model.State) { edit.jobs = maps.Clone(state.Jobs) })
		}
		if err == nil {
			err = change(&edit)
		}
		if err != nil || len(edit.batch.Appends()) == 0 {
			return err
		}
		err = edit.addCatalog(catalog.Version)
		if err != nil || isDryRun {
			return err
		}
		err = q.appendBatch(edit.batch)
		if api.CodeOf(err) != api.CodeWrongExpectedVersion {
			return err
		}
	}
}

func (e *catalogEdit) addCatalog(expected api.Version) error {
	catalog := model.CatalogPublished{Jobs: make(map[string]api.Version)}
	for _, job := range e.jobs {
		if job.Info.Realm == e.realm {
			catalog.Jobs[job.Info.Name] = job.Info.Version
		}
	}
	if len(catalog.Jobs) > jobspec.MaxJobCount {
		return api.Errorf(api.CodeInvalidArgument, "realm %q would publish %d jobs; the limit is %d", e.realm, len(catalog.Jobs), jobspec.MaxJobCount)
	}
	e.batch.Add(model.CatalogStream(e.realm), expected, model.TypeCatalogPublished, catalog)
	return nil
}

// defineJob keeps a request for a rebuild while the code version stays, because a site may not have imported it yet.
// A new request is always a new definition, because each realm scans its instances once per definition.
func (e *catalogEdit) defineJob(reader model.Reader, defined model.JobDefined) error {
	spec, err := jobspec.Compile(defined.Job)
	if err != nil {
		return err
	}
	if current := e.jobs[spec.Name]; current != nil && !defined.RebuildRequested {
		info := model.NewJobInfo(defined, e.realm, current.Info.Version)
		defined.RebuildRequested = current.Info.RebuildRequested && current.Info.CodeVersion == info.CodeVersion
		info.UpdatedAt, info.RebuildRequested = current.Info.UpdatedAt, defined.RebuildRequested
		if bytes.Equal(model.Encode(current.Info), model.Encode(info)) {
			return nil
		}
	}
	stream, eventType := model.KindJob.Stream(e.realm, spec.Name), model.TypeJobDefined
	if spec.NeedsFormatV2() {
		eventType = model.TypeJobDefinedV2
	}
	last, _, err := reader.ReadEvent(stream, api.StreamEnd)
	e.jobs[spec.Name] = &model.Job{Spec: spec, Info: model.NewJobInfo(defined, e.realm, last.Version+1)}
	e.batch.Add(stream, last.Version, eventType, defined)
	return err
}

// checkOverlaps allows a job to replace an imported one of the same name.
func (e *catalogEdit) checkOverlaps(spec *jobspec.Spec) error {
	for _, key := range slices.Sorted(maps.Keys(e.jobs)) {
		other := e.jobs[key]
		if other.Info.Name == spec.Name || other.Info.Realm != e.realm && !spec.AppliesTo(e.realm, e.realm) {
			continue
		}
		if err := spec.CheckOverlap(other.Spec, e.realm); err != nil {
			return api.Errorf(api.CodeInvalidArgument, "%v, which realm %q publishes", err, other.Info.Realm)
		}
	}
	return nil
}

// ApplyJobs implements api.Builds.
func (o *Orchestrator) ApplyJobs(ctx context.Context, request api.ApplyJobsRequest) (api.JobList, error) {
	jobs, codeHash, err := assignCode(request)
	if err != nil {
		return api.JobList{}, err
	}
	specs, err := compileJobs(jobs, o.config.Realm)
	if err != nil {
		return api.JobList{}, err
	}
	q, stored := o.newQuery(ctx), make([]api.JobInfo, len(specs))
	if slices.ContainsFunc(specs, (*jobspec.Spec).HasZonedRange) {
		if _, err := q.checkZoneSupport(o.config.Realm); err != nil {
			return api.JobList{}, err
		}
	}
	for _, spec := range specs {
		if err := q.checkJobSupport(spec, codeHash); err != nil {
			return api.JobList{}, err
		}
	}
	err = q.editCatalog(request.DryRun, func(edit *catalogEdit) error {
		for index, spec := range specs {
			if err := edit.defineJob(q.reader, model.JobDefined{Job: spec.Job}); err != nil {
				return err
			}
			stored[index] = edit.jobs[spec.Name].Info
		}
		for _, spec := range specs {
			if err := edit.checkOverlaps(spec); err != nil {
				return err
			}
		}
		if codeHash == "" || request.DryRun {
			return nil
		}
		return q.storeCode(codeHash, request.Code)
	})
	for index := 0; err == nil && !request.DryRun && index < len(stored); index++ {
		event, _, readErr := q.reader.ReadEvent(model.KindJob.Stream(o.config.Realm, stored[index].Name), stored[index].Version)
		stored[index].UpdatedAt, err = event.Time, describeReadBackError(stored[index].Name, readErr)
	}
	return api.JobList{Jobs: stored}, err
}

func compileJobs(jobs []api.Job, realm string) (specs []*jobspec.Spec, err error) {
	if len(jobs) == 0 {
		return nil, api.Errorf(api.CodeInvalidArgument, "jobs must have at least one job")
	}
	for _, job := range jobs {
		spec, err := jobspec.CompileNext(job, specs, realm)
		if err != nil {
			return nil, api.AsError(err, api.CodeInvalidArgument)
		}
		specs = append(specs, spec)
	}
	return specs, nil
}

// DeleteJob implements api.Builds.
func (o *Orchestrator) DeleteJob(ctx context.Context, request api.JobRequest) (deleted api.JobInfo, err error) {
	realm, name := o.splitReference(request.Name)
	if err := jobspec.ValidateName("job name", name); err != nil {
		return deleted, err
	}
	q, stream := o.newQuery(ctx), model.KindJob.Stream(o.config.Realm, name)
	err = q.editCatalog(false, func(edit *catalogEdit) (err error) {
		deleted, err = q.reader.ReadLastDefinition(edit.realm, name)
		if err != nil {
			return err
		}
		if deleted.Name == "" || realm != edit.realm {
			return api.Errorf(api.CodeNotFound, "realm %q has not published a job %.200q; delete a job in the realm where it was applied", edit.realm, request.Name)
		}
		if job := edit.jobs[name]; job != nil {
			deleted = job.Info
			delete(edit.jobs, name)
			edit.batch.Add(stream, api.StreamExists, model.TypeJobDeleted, model.Empty{})
		}
		return nil
	})
	return deleted, err
}

// describeJob finds a job by the NAME of its stream, or an active job by its name.
func describeJob(q *query, realm, name string) (api.JobInfo, string, error) {
	var job *model.Job
	err := q.withState(realm, func(state *model.State) {
		job = state.Jobs[name]
		if index := slices.IndexFunc(state.ActiveJobs(), func(active *model.Job) bool { return active.Info.Name == name }); job == nil && index >= 0 {
			job = state.ActiveJobs()[index]
		}
	})
	if err == nil && job == nil {
		err = api.Errorf(api.CodeNotFound, "realm %q has no job %.200q", realm, name)
	}
	if err != nil {
		return api.JobInfo{}, "", err
	}
	return job.Info, "", nil
}

// GetJob implements api.Builds.
func (o *Orchestrator) GetJob(ctx context.Context, request api.JobRequest) (api.JobInfo, error) {
	return getItem(o.newQuery(ctx), describeJob, api.GetRequest{ID: request.Name})
}

// ListJobs implements api.Builds.
func (o *Orchestrator) ListJobs(ctx context.Context, request api.BuildListRequest) (list api.JobList, err error) {
	q := o.newQuery(ctx)
	list.Jobs, list.Next, err = listing[api.JobInfo]{
		kind: model.KindJob, hasJob: true, describe: describeJob,
		scan: q.scanNames(func(state *model.State) iter.Seq[string] {
			jobs := maps.Clone(state.Jobs)
			// A list of all realms has each job once, under its publisher.
			maps.DeleteFunc(jobs, func(_ string, job *model.Job) bool {
				return request.Realm == api.AllRealms && job.Info.Realm != state.Realm
			})
			return maps.Keys(jobs)
		}),
		readFields: func(job api.JobInfo) listFields { return listFields{job: job.Name} },
	}.readPage(q, request)
	return list, err
}
