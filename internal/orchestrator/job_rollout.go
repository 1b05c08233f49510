package orchestrator

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// A canary is a second definition of a job, which some realms run instead of the main one. Any event
// of the main definition ends it. A site imports whichever applies to it, and knows only that one.

// selectCanaryJobs returns those of specs that one of the mirrored realms runs if it matches patterns.
func selectCanaryJobs(specs []*jobspec.Spec, patterns []string, status api.Status) ([]*jobspec.Spec, error) {
	if err := jobspec.ValidateCanaryRealms(patterns); err != nil {
		return nil, err
	}
	if api.MatchRealm(patterns, status.Realm) {
		return nil, api.Errorf(api.CodeInvalidArgument, "canary_realms %q must not match realm %q, which publishes the jobs", patterns, status.Realm)
	}
	selected := slices.DeleteFunc(slices.Clone(specs), func(spec *jobspec.Spec) bool {
		return !slices.ContainsFunc(status.Mirrors, func(mirror api.MirrorStatus) bool {
			return !mirror.Retired && api.MatchRealm(patterns, mirror.Realm) && spec.AppliesTo(status.Realm, mirror.Realm)
		})
	})
	if len(selected) == 0 {
		return nil, api.Errorf(api.CodeInvalidArgument, "canary_realms %q match no mirrored realm that runs one of the jobs", patterns)
	}
	return selected, requireFormatV3("a canary", status, func(realm string) bool { return api.MatchRealm(patterns, realm) })
}

// restoreDefinition is the inverse of model.NewJobInfo.
func restoreDefinition(info api.JobInfo) model.JobDefined {
	defined := model.JobDefined{Job: info.Job, CanaryRealms: info.CanaryRealms}
	defined.Version = api.JobVersion(info.CodeVersion)
	return defined
}

func haveSameDefinition(first, second api.JobInfo) bool {
	return bytes.Equal(model.Encode(restoreDefinition(first)), model.Encode(restoreDefinition(second)))
}

// defineCanary gives defined to its CanaryRealms. If it equals the main definition, the job has no canary afterwards.
func (e *catalogEdit) defineCanary(reader model.Reader, defined model.JobDefined) error {
	main, current := e.jobs[defined.Name], e.canaries[defined.Name]
	if main == nil {
		return api.Errorf(api.CodeFailedPrecondition,
			"job %q is new, so other realms have no definition to keep; apply it without canary_realms, and with the first sites as its realms", defined.Name)
	}
	if haveSameDefinition(main.Info, model.NewJobInfo(model.JobDefined{Job: defined.Job}, e.realm, 0)) {
		return e.defineJob(reader, restoreDefinition(main.Info))
	}
	if info := model.NewJobInfo(defined, e.realm, 0); current != nil && !defined.RebuildRequested {
		if haveSameDefinition(current.Info, info) {
			return nil
		}
		defined.RebuildRequested = current.Info.RebuildRequested && current.Info.CodeVersion == info.CodeVersion
	}
	job, err := e.addDefinition(reader, defined)
	if err == nil {
		e.canaries[defined.Name] = job
	}
	return err
}

// readMainDefinitions returns the main definitions of a job that no rollback has undone, oldest first and without
// repetitions. The result isRepeated is true if the rollback with rollbackID is among the events.
func (q *query) readMainDefinitions(name, rollbackID string) (definitions []api.JobInfo, isRepeated bool, err error) {
	err = q.reader.VisitEvents(model.KindJob.Stream(q.config.Realm, name), 0, func(event api.Event) (bool, error) {
		defined, err := model.Decode[model.JobDefined](event)
		if err != nil || !model.IsJobDefinition(event.Type) {
			return true, nil
		}
		info, count := model.NewJobInfo(defined, q.config.Realm, event.Version), len(definitions)
		isRepeated = isRepeated || defined.RollbackID == rollbackID
		switch {
		case count > 0 && haveSameDefinition(definitions[count-1], info):
		case count > 1 && defined.RollbackID != "":
			definitions = definitions[:count-1]
		default:
			definitions = append(definitions, info)
		}
		return true, nil
	})
	return definitions, isRepeated, err
}

// RollBackJob implements api.Builds.
func (o *Orchestrator) RollBackJob(ctx context.Context, request api.RollBackJobRequest) (api.JobInfo, error) {
	q := o.newQuery(ctx)
	realm, name := o.splitReference(request.Name)
	id, err := resolveID(request.ID)
	status, statusErr := q.readConfirmedStatus()
	if err := cmp.Or(err, jobspec.ValidateName("job name", name), statusErr); err != nil {
		return api.JobInfo{}, err
	}
	var restored *model.Job
	err = q.editCatalog(request.DryRun, func(edit *catalogEdit) error {
		if restored = edit.jobs[name]; restored == nil || realm != edit.realm {
			return api.Errorf(api.CodeNotFound, "realm %q has not published a job %.200q; roll back a job in the realm where it was applied", edit.realm, request.Name)
		}
		definitions, isRepeated, err := q.readMainDefinitions(name, id)
		if isRepeated || err != nil {
			return err
		}
		previous := restored.Info
		if edit.canaries[name] == nil {
			if len(definitions) < 2 {
				return api.Errorf(api.CodeFailedPrecondition, "job %q has no canary and no earlier definition", name)
			}
			previous = definitions[len(definitions)-2]
		}
		defined := restoreDefinition(previous)
		defined.RollbackID = id
		if err := edit.defineJob(q.reader, defined); err != nil {
			return err
		}
		restored = edit.jobs[name]
		return cmp.Or(checkJobFormat(restored.Spec, status), edit.checkOverlaps(restored.Spec))
	})
	if err != nil {
		return api.JobInfo{}, err
	}
	if request.DryRun {
		return restored.Info, nil
	}
	return readBack(q, describeJob, name)
}
