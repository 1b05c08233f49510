package builds

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/simulation"
)

const (
	allSites     = "site-*"
	dayVariable  = "{day}"
	rebuildDelay = 300 * time.Millisecond
)

// days are the values of the one variable that every job has.
var days = []string{"2027-01-01", "2027-01-02"}

// job is one definition of a job. It is immutable.
type job struct {
	name string
	// realms is headquarters or allSites.
	realms string
	// inputs is sorted by job.
	inputs  []input
	sources []source
	// command and environment are the revisions of these keys. priority is no part of the job's version.
	command, environment, priority int
	hasExplicitVersion             bool
	optionalAfter                  time.Duration
	maxAttempts                    int
	// isMinutely is true if the variable is a minute instead of a day. Only such a job can be scheduled.
	isMinutely, isScheduled bool
}

type inputKind int

const (
	inputRequired inputKind = iota
	inputOptional
	// inputDiscovered is not declared. A run reports it as missing.
	inputDiscovered
)

// input names partitions of another job. An empty realms is the consumer's own realm.
type input struct {
	realms, job string
	// days is empty for the consumer's own day.
	days []string
	kind inputKind
}

func compareInputs(first, second input) int { return strings.Compare(first.job, second.job) }

type sourceKind int

const (
	dayInStreamName sourceKind = iota
	dayInTimeField
	// concernsEveryDay is a source whose events have no day.
	concernsEveryDay
)

// source names the streams with prefix. An empty realms is the job's own realm.
type source struct {
	realms, prefix string
	kind           sourceKind
}

// partitionName is REALM/JOB/DAY.
type partitionName string

func formatPartition(realm, jobName, day string) partitionName {
	return partitionName(realm + "/" + jobName + "/" + day)
}

func (p partitionName) split() (realm, jobName, day string) {
	realm, path, _ := strings.Cut(string(p), "/")
	jobName, day, _ = strings.Cut(path, "/")
	return realm, jobName, day
}

func (p partitionName) realm() string {
	realm, _, _ := p.split()
	return realm
}

func matchesRealm(pattern, realm string) bool {
	return pattern == realm || pattern == allSites && realm != headquarters
}

// version identifies what the job computes.
func (j *job) version() string {
	return fmt.Sprint(j.name, j.command, j.environment, j.inputs, j.sources)
}

func (j *job) hasVersionOf(other *job) bool { return j == other || j.version() == other.version() }

func formatRealmPrefix(realms string) string {
	if realms == "" {
		return ""
	}
	return "@" + realms + "/"
}

// formatDefinition returns the job as a client applies it.
func (j *job) formatDefinition() api.Job {
	variable := dayVariable
	if j.isMinutely {
		variable = "{minute}"
	}
	defined := api.Job{
		Name: j.name, Partition: j.name + "/" + variable, Realms: []string{j.realms}, Priority: j.priority,
		Command: []string{fmt.Sprint("command-", j.command)}, Env: map[string]string{"REVISION": fmt.Sprint(j.environment)},
		MaxAttempts: j.maxAttempts, RetryBackoff: api.Duration(200 * time.Millisecond),
	}
	for _, declared := range j.inputs {
		dayRange := variable
		if len(declared.days) > 0 {
			dayRange = "{" + declared.days[0] + ".." + declared.days[len(declared.days)-1] + "}"
		}
		name := formatRealmPrefix(declared.realms) + declared.job + "/" + dayRange
		switch declared.kind {
		case inputRequired:
			defined.Inputs = append(defined.Inputs, name)
		case inputOptional:
			defined.OptionalInputs = append(defined.OptionalInputs, name)
			defined.OptionalAfter = api.Duration(j.optionalAfter)
		case inputDiscovered:
			defined.Command = append(defined.Command, name)
		}
	}
	for _, declared := range j.sources {
		formatted := api.JobSource{StreamPrefix: formatRealmPrefix(declared.realms) + declared.prefix}
		switch declared.kind {
		case dayInStreamName:
			formatted.StreamPrefix += dayVariable + "/"
		case dayInTimeField:
			formatted.TimeField = "at"
		case concernsEveryDay:
		}
		defined.Sources = append(defined.Sources, formatted)
		defined.RebuildDelay = api.Duration(rebuildDelay)
	}
	if j.isScheduled {
		defined.Schedule = &api.Schedule{Cron: "* * * * *", Partition: j.name + "/%Y-%m-%dT%H:%M"}
	}
	if j.hasExplicitVersion {
		defined.Version = api.JobVersion(hashText(j.version()))
	}
	return defined
}

// formatDefinitionKey identifies a definition in the events that repeat it.
func formatDefinitionKey(defined api.Job) string {
	return fmt.Sprint(defined.Name, defined.Command, defined.Env, defined.Inputs, defined.OptionalInputs, defined.Priority)
}

// drawPipeline draws an acyclic graph of jobs, whose lineage can cross the links several times.
func (f *fleet) drawPipeline() {
	for index := range 2 + f.Random.IntN(5) {
		drawn := &job{
			name: string(rune('a' + index)), realms: headquarters, maxAttempts: 1 + f.Random.IntN(2),
			optionalAfter:      simulation.DrawItem(f.Scheduler, 500*time.Millisecond, 2*time.Second),
			hasExplicitVersion: f.DrawBool(0.3) || !f.isActive(featureDefaultVersions),
		}
		if len(f.links) > 0 && f.DrawBool(0.55) {
			drawn.realms = allSites
		}
		if index > 0 && f.DrawBool(0.9) {
			for _, producer := range simulation.DrawItems(f.Scheduler, min(index, 1+f.Random.IntN(2)), f.jobs[max(0, index-3):]) {
				drawn.inputs = append(drawn.inputs, f.drawInput(drawn, producer))
			}
		}
		slices.SortFunc(drawn.inputs, compareInputs)
		if f.isActive(featureSources) && (len(drawn.inputs) == 0 || f.DrawBool(0.25)) {
			drawn.sources = []source{f.drawSource(drawn)}
		}
		f.jobs = append(f.jobs, drawn)
	}
	if f.isActive(featureClockErrors) {
		f.scheduledJobs = f.drawScheduledJobs()
	}
}

func (f *fleet) drawInput(consumer, producer *job) input {
	drawn := input{job: producer.name}
	switch {
	case consumer.realms == producer.realms:
	case producer.realms == allSites && f.DrawBool(0.3):
		drawn.realms = f.drawLink().site().name
	default:
		drawn.realms = producer.realms
	}
	if f.DrawBool(0.3) {
		drawn.days = simulation.DrawItem(f.Scheduler, days[:1], days)
	}
	switch {
	case f.isActive(featureOptionalInputs) && f.DrawBool(0.4):
		drawn.kind = inputOptional
	case f.isActive(featureDiscoveredInputs) && drawn.realms == "" && f.DrawBool(0.4):
		drawn.kind = inputDiscovered
	}
	return drawn
}

func (f *fleet) drawSource(reader *job) source {
	kind := simulation.DrawItem(f.Scheduler, dayInStreamName, dayInStreamName, dayInTimeField, concernsEveryDay)
	drawn := source{prefix: fmt.Sprintf("sensor-%d-%d/", kind, f.Random.IntN(2)), kind: kind}
	if f.isActive(featureRemoteSources) && len(f.links) > 0 && reader.realms == headquarters && f.DrawBool(0.6) {
		drawn.realms = simulation.DrawItem(f.Scheduler, allSites, allSites, f.drawLink().site().name)
	}
	return drawn
}

// drawJobChange returns another definition for f.jobs[index]. It can be an earlier one.
func (f *fleet) drawJobChange(index int) *job {
	changed := *f.jobs[index]
	switch f.Random.IntN(6) {
	case 0:
		changed.priority = 1 - changed.priority
	case 1:
		changed.environment = 1 - changed.environment
	case 2, 3:
		changed.command = f.Random.IntN(3)
	default:
		if index == 0 {
			break
		}
		producer := f.jobs[f.Random.IntN(index)]
		isOfProducer := func(declared input) bool { return declared.job == producer.name }
		hadInput := slices.ContainsFunc(changed.inputs, isOfProducer)
		changed.inputs = slices.DeleteFunc(slices.Clone(changed.inputs), isOfProducer)
		if !hadInput {
			changed.inputs = append(changed.inputs, f.drawInput(&changed, producer))
			slices.SortFunc(changed.inputs, compareInputs)
		}
	}
	return &changed
}

func (s source) isRemote() bool { return s.realms != "" }
