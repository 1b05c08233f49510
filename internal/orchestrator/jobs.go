package orchestrator

import (
	"cmp"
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
	jobs     map[string]*model.Job
	canaries map[string]*model.Job
	// versions has the last version of each job stream that batch extends.
	versions map[string]api.Version
	batch    *model.Batch
}

// editCatalog repeats change until it commits.
func (q *query) editCatalog(isDryRun bool, change func(*catalogEdit) error) error {
	for {
		// The version is read first, so the jobs are never older than it.
		catalog, _, err := q.reader.ReadEvent(model.CatalogStream(q.config.Realm), api.StreamEnd)
		edit := catalogEdit{realm: q.config.Realm, canaries: map[string]*model.Job{}, versions: map[string]api.Version{}, batch: model.NewBatch(q.config.Realm, model.GenerateNonce())}
		if err == nil {
			err = q.withState(edit.realm, func(state *model.State) {
				edit.jobs = maps.Clone(state.Jobs)
				maps.Copy(edit.canaries, state.Canaries)
			})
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
	catalog := model.CatalogPublished{Jobs: make(map[string]api.Version), Canaries: make(map[string]api.Version)}
	for name, canary := range e.canaries {
		catalog.Canaries[name] = canary.Info.Version
	}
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

// applyJob defines job with its default version, as a canary unless canaryRealms is empty.
// It refuses to remove code unless job says so.
func (e *catalogEdit) applyJob(reader model.Reader, job api.Job, canaryRealms []string) (err error) {
	var previous api.JobInfo
	if current := e.jobs[job.Name]; current == nil {
		// The partitions of a deleted job keep their versions.
		if previous, err = reader.ReadLastDefinition(e.realm, job.Name); model.IgnoreDeleted(err) != nil {
			return err
		}
	} else if previous = current.Info; previous.CodeHash != "" && job.CodeHash == "" {
		return api.Errorf(api.CodeFailedPrecondition, "job %q has code, which this definition lacks; apply the job's "+
			"directory, or add `code_hash: %s` to keep the code, or `code_hash: %s` to remove it",
			job.Name, previous.CodeHash, api.NoCode)
	}
	if job.CodeHash == api.NoCode {
		job.CodeHash = ""
	}
	if job.Version == "" {
		job.Version = model.SelectDefaultVersion(job, previous)
	}
	if len(canaryRealms) > 0 {
		return e.defineCanary(reader, model.JobDefined{Job: job, CanaryRealms: canaryRealms})
	}
	return e.defineJob(reader, model.JobDefined{Job: job})
}

// defineJob sets the main definition, which ends a canary. It keeps a request for a rebuild while the code version stays, because
// a site may not have imported it yet. A new request is always a new definition, because each realm scans its instances once per definition.
func (e *catalogEdit) defineJob(reader model.Reader, defined model.JobDefined) error {
	if current := e.jobs[defined.Name]; current != nil && !defined.RebuildRequested {
		info := model.NewJobInfo(defined, e.realm, current.Info.Version)
		if haveSameDefinition(current.Info, info) && e.canaries[defined.Name] == nil {
			return nil
		}
		defined.RebuildRequested = current.Info.RebuildRequested && current.Info.CodeVersion == info.CodeVersion
	}
	job, err := e.addDefinition(reader, defined)
	if err == nil {
		e.jobs[defined.Name] = job
		delete(e.canaries, defined.Name)
	}
	return err
}

// addDefinition adds the event of a main definition or a canary to the batch.
func (e *catalogEdit) addDefinition(reader model.Reader, defined model.JobDefined) (*model.Job, error) {
	stream := model.KindJob.Stream(e.realm, defined.Name)
	lastVersion, isExtended := e.versions[stream]
	if !isExtended {
		last, _, err := reader.ReadEvent(stream, api.StreamEnd)
		if err != nil {
			return nil, err
		}
		lastVersion = last.Version
	}
	job := &model.Job{Key: defined.Name, Info: model.NewJobInfo(defined, e.realm, lastVersion+1)}
	if err := job.Compile(); err != nil {
		return nil, err
	}
	eventType := model.TypeJobDefinedV2
	if len(defined.CanaryRealms) > 0 {
		eventType = model.TypeCanaryDefined
	} else if job.Spec.NeedsFormatV3() {
		eventType = model.TypeJobDefinedV3
	}
	e.batch.Add(stream, lastVersion, eventType, defined)
	e.versions[stream] = job.Info.Version
	return job, nil
}

// checkOverlaps allows a job to replace an imported one of the same name.
func (e *catalogEdit) checkOverlaps(spec *jobspec.Spec) error {
	var others []*model.Job
	for _, jobs := range []map[string]*model.Job{e.jobs, e.canaries} {
		for _, key := range slices.Sorted(maps.Keys(jobs)) {
			others = append(others, jobs[key])
		}
	}
	for _, other := range others {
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
	q := o.newQuery(ctx)
	status, err := q.readConfirmedStatus()
	if err == nil && len(request.CanaryRealms) > 0 {
		specs, err = selectCanaryJobs(specs, request.CanaryRealms, status)
	}
	if err != nil {
		return api.JobList{}, err
	}
	for _, spec := range specs {
		if err := cmp.Or(checkJobFormat(spec, status), checkSourceRealms(spec, status), q.checkCodeExists(spec, codeHash)); err != nil {
			return api.JobList{}, err
		}
	}
	stored := make([]api.JobInfo, len(specs))
	err = q.editCatalog(request.DryRun, func(edit *catalogEdit) error {
		for index, spec := range specs {
			if err := edit.applyJob(q.reader, spec.Job, request.CanaryRealms); err != nil {
				return err
			}
			stored[index] = cmp.Or(edit.canaries[spec.Name], edit.jobs[spec.Name]).Info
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
			delete(edit.canaries, name)
			edit.batch.Add(stream, api.StreamExists, model.TypeJobDeleted, model.Empty{})
		}
		return nil
	})
	return deleted, err
}

// describeJob finds a job by the NAME of its stream, or an active job by its name.
func describeJob(q *query, realm, name string) (api.JobInfo, string, error) {
	var job *model.Job
	var canary *api.JobCanary
	err := q.withState(realm, func(state *model.State) {
		job = state.Jobs[name]
		if defined := state.Canaries[name]; defined != nil {
			canary = &api.JobCanary{Realms: defined.Info.CanaryRealms, CodeVersion: defined.Info.CodeVersion, UpdatedAt: defined.Info.UpdatedAt}
		}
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
	if !slices.ContainsFunc(job.Info.Sources, func(source api.JobSource) bool { return source.TimeField != "" }) {
		info := job.Info
		info.Canary = canary
		return info, "", nil
	}
	scanned, _, err := model.ReadLatest[model.SourcesScanned](q.reader, model.ScanStream(realm), model.TypeSourcesScanned)
	if model.IsNotExported(err) || model.IsUnreadable(err) {
		err = nil
	}
	info := scanned.Findings.DescribeJob(job)
	info.Canary = canary
	return info, "", err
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
