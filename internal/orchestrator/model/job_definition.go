package model

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/kolvana/realmlog/api"
)

const (
	// codeVersionDigits is the length of a code version that is derived from a hash.
	codeVersionDigits = 12
	codeChunkBytes    = 256 << 10
)

// TypeJobDefinedV3 has a JobDefined that a realm of format version 2 would misread. Such a realm skips the job.
const TypeJobDefinedV3 = "JobDefinedV3"

// JobDefined is the data of TypeCanaryDefined and of the types that IsJobDefinition accepts.
type JobDefined struct {
	api.Job
	RebuildRequested bool `json:"rebuild_requested,omitempty"`
	// CanaryRealms is set only in an event of TypeCanaryDefined.
	CanaryRealms []string `json:"canary_realms,omitempty"`
	// RollbackID is that of the request that has restored this definition.
	RollbackID string `json:"rollback_id,omitempty"`
}

// IsJobDefinition reports whether events of eventType have the main definition of a job.
func IsJobDefinition(eventType string) bool {
	return eventType == TypeJobDefined || eventType == TypeJobDefinedV2 || eventType == TypeJobDefinedV3
}

// NewJobInfo returns the stored form of a definition. In it, CodeVersion replaces Job.Version, whose JSON name is taken.
func NewJobInfo(defined JobDefined, realm string, version api.Version) api.JobInfo {
	info := api.JobInfo{Job: defined.Job, Realm: realm, Version: version, RebuildRequested: defined.RebuildRequested, CanaryRealms: defined.CanaryRealms}
	info.CodeVersion = cmp.Or(string(defined.Version), abbreviateHash(defined.CodeHash))
	info.Job.Version = ""
	return info
}

func abbreviateHash(hash string) string { return hash[:min(len(hash), codeVersionDigits)] }

// SelectDefaultVersion returns the version of job, which has none and replaces previous.
//
// The publisher stores it in the definition, so that every realm and release reads the same one. An earlier release
// stored none, and used only the code's hash. That version stays for as long as the logic does.
func SelectDefaultVersion(job api.Job, previous api.JobInfo) api.JobVersion {
	hash := hashLogic(job)
	if previous.CodeVersion == abbreviateHash(previous.CodeHash) && hashLogic(previous.Job) == hash {
		return api.JobVersion(previous.CodeVersion)
	}
	return api.JobVersion(abbreviateHash(hash))
}

// hashLogic covers the keys that a run's process depends on. Any change of the result makes every instance stale.
func hashLogic(job api.Job) string {
	digest := sha256.Sum256(Encode(struct {
		Partition      string            `json:"partition"`
		Command        []string          `json:"command"`
		Env            map[string]string `json:"env,omitempty"`
		Inputs         []string          `json:"inputs,omitempty"`
		OptionalInputs []string          `json:"optional_inputs,omitempty"`
		CodeHash       string            `json:"code_hash,omitempty"`
	}{
		job.Partition, job.Command, job.Env,
		slices.Sorted(slices.Values(job.Inputs)), slices.Sorted(slices.Values(job.OptionalInputs)), job.CodeHash,
	}))
	return hex.EncodeToString(digest[:])
}

// AddCode adds the whole stream of a job's archive.
func (b *Batch) AddCode(hash string, archive []byte) {
	chunks := slices.Collect(slices.Chunk(archive, codeChunkBytes))
	for index, chunk := range chunks {
		b.AddEvent(KindCode.Stream(b.realm, hash), api.NoStream, api.NewEvent{Type: TypeCodeChunk, Data: chunk, Binary: true, Seal: index == len(chunks)-1})
	}
}

// ReadCode returns the archive of job, which the caller must verify.
func (r Reader) ReadCode(job *api.JobInfo) ([]byte, error) {
	var archive bytes.Buffer
	stream := KindCode.Stream(job.Realm, job.CodeHash)
	err := r.VisitEvents(stream, 0, func(event api.Event) (bool, error) {
		archive.Write(event.Data)
		return archive.Len() <= api.MaxJobCodeBytes, nil
	})
	if err == nil && archive.Len() == 0 {
		err = api.Errorf(api.CodeNotFound, "stream %q does not exist; apply the job's directory again", stream)
	}
	return archive.Bytes(), err
}

// MatchesVersion reports whether an instance with codeVersion has the job's logic. A job without a version matches all.
func (j *Job) MatchesVersion(codeVersion string) bool {
	return j.Info.CodeVersion == "" || j.Info.CodeVersion == codeVersion
}

// DescribeOtherVersion returns why an instance with builtVersion is stale.
func DescribeOtherVersion(builtVersion string, job *api.JobInfo) string {
	return FormatMessage("its code version is %q, and that of job %s is %q; see `realmlog job rebuild`", builtVersion, job.Name, job.CodeVersion)
}

// DescribeMixedVersions returns a message if two inputs of a Resolution have one job and different code versions, or else "".
func DescribeMixedVersions(inputs []Input) string {
	previousByJob := make(map[string]Input)
	for _, input := range inputs {
		if previous, found := previousByJob[input.job]; found && previous.CodeVersion != input.CodeVersion {
			return FormatMessage("its inputs have several code versions of job %s: %s has %q, and %s has %q",
				input.job, previous.Partition, previous.CodeVersion, input.Partition, input.CodeVersion)
		}
		previousByJob[input.job] = input
	}
	return ""
}

// ReadLastDefinition returns the last definition that realm has published of a job, also if it is deleted. Its Name is empty if there is none.
func (r Reader) ReadLastDefinition(realm, name string) (api.JobInfo, error) {
	defined, _, last, err := findLatest[JobDefined](r, KindJob.Stream(realm, name), api.StreamEnd, IsJobDefinition)
	return NewJobInfo(defined, realm, last.Version), err
}

// HasDefinition reports whether info names the same version of the same job as j.
func (j *Job) HasDefinition(info api.JobInfo) bool {
	return j.Info.Realm == info.Realm && j.Info.Name == info.Name && j.Info.Version == info.Version
}

// FindByName returns the job with name, or nil.
func (jobs JobSet) FindByName(name string) *Job {
	if index := slices.IndexFunc(jobs, func(job *Job) bool { return job.Info.Name == name }); index >= 0 {
		return jobs[index]
	}
	return nil
}
