package model

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/kolvana/realmlog/api"
)

const (
	// codeVersionDigits is the length of a code version that is derived from a hash.
	codeVersionDigits = 12
	codeChunkBytes    = 256 << 10
)

// JobDefined is the data of TypeJobDefined and TypeJobDefinedV2.
type JobDefined struct {
	api.Job
	RebuildRequested bool `json:"rebuild_requested,omitempty"`
}

// IsJobDefinition reports whether events of eventType have a JobDefined.
func IsJobDefinition(eventType string) bool {
	return eventType == TypeJobDefined || eventType == TypeJobDefinedV2
}

// NewJobInfo returns the stored form of a definition. In it, CodeVersion replaces Job.Version, whose JSON name is taken.
func NewJobInfo(defined JobDefined, realm string, version api.Version) api.JobInfo {
	info := api.JobInfo{Job: defined.Job, Realm: realm, Version: version, RebuildRequested: defined.RebuildRequested}
	info.CodeVersion = cmp.Or(string(defined.Version), defined.CodeHash[:min(len(defined.CodeHash), codeVersionDigits)])
	info.Job.Version = ""
	return info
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

// NeedsWorkerV2 reports whether only a worker of format version 2 executes job correctly.
func NeedsWorkerV2(job *api.JobInfo) bool {
	return job.CodeVersion != "" || len(job.OptionalInputs) > 0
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
