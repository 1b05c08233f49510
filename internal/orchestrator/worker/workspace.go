package worker

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"os"
	"path"
	"path/filepath"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/orchestrator/jobcode"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
	"github.com/kolvana/realmlog/internal/orchestrator/worker/supervisor"
)

const (
	inputDirectoryName     = "realmlog-inputs"
	codeDirectoryName      = "realmlog-code"
	temporaryDirectoryName = "realmlog-tmp"
	manifestFileName       = "realmlog-inputs.json"
	omittedFileName        = "realmlog-omitted.json"
	outputFileName         = "realmlog-output"
	resultFileName         = "realmlog-result.json"
	// retainedFilePrefix and the hash name a file in Config.OutputDirectory.
	retainedFilePrefix = "realmlog-sha256-"
)

// workspace is the directory of one run, and the working directory of its job unless that has code.
type workspace struct {
	directory, outputDirectory string
	scheduled                  *model.RunScheduled
}

func (e *execution) createWorkspace() (workspace, error) {
	// A cleaner of temporary files may have deleted the parent while the worker was idle.
	if err := os.MkdirAll(e.scratchDirectory, 0o700); err != nil {
		return workspace{}, err
	}
	directory, err := os.MkdirTemp(e.scratchDirectory, "")
	if err == nil {
		err = os.Mkdir(filepath.Join(directory, temporaryDirectoryName), 0o700)
	}
	return workspace{directory, e.OutputDirectory, &e.scheduled}, err
}

func (w workspace) resolvePath(name string) string { return filepath.Join(w.directory, name) }

func (w workspace) remove() {
	if err := supervisor.RemoveTree(w.directory); err != nil {
		slog.Warn("could not delete a run's directory", "error", err)
	}
}

// writeCode gives the run its own copy of the job's directory, so that it cannot change the code of another.
func (w workspace) writeCode(reader model.Reader, cache *jobcode.Cache) error {
	job := &w.scheduled.Job
	if job.CodeHash == "" {
		return nil
	}
	if err := cache.Extract(job.CodeHash, w.resolvePath(codeDirectoryName), func() ([]byte, error) { return reader.ReadCode(job) }); err != nil {
		return fmt.Errorf("code of job %s: %w", job.Name, err)
	}
	return nil
}

func (w workspace) writeInputs(reader model.Reader) error {
	if err := os.Mkdir(w.resolvePath(inputDirectoryName), 0o700); err != nil || !w.hasManifest() {
		return err
	}
	for _, input := range w.scheduled.Inputs {
		if err := w.writeInput(reader, input); err != nil {
			return fmt.Errorf("input %s: %w", input.Partition, err)
		}
	}
	if len(w.scheduled.Job.OptionalInputs) > 0 {
		if err := writeJSONList(w.resolvePath(omittedFileName), w.scheduled.OmittedInputs); err != nil {
			return err
		}
	}
	return writeJSONList(w.resolvePath(manifestFileName), w.scheduled.Inputs)
}

func (w workspace) hasManifest() bool {
	return len(w.scheduled.Inputs)+len(w.scheduled.Job.OptionalInputs) > 0
}

// writeJSONList writes [] for a nil list.
func writeJSONList[T any](path string, items []T) error {
	return os.WriteFile(path, model.Encode(append([]T{}, items...)), 0o600)
}

// writeInput creates an empty file for an input without an output, and no file
// for one that its job stored elsewhere: the manifest has its URI.
func (w workspace) writeInput(reader model.Reader, input model.Input) (err error) {
	isRetained := isRetainedOutput(input.Output)
	if input.Output != nil && input.Output.URI != "" && !isRetained {
		return nil
	}
	if err := partition.Validate(input.Partition); err != nil {
		return err
	}
	destination := filepath.Join(w.resolvePath(inputDirectoryName), input.Partition)
	if err := os.MkdirAll(filepath.Dir(destination), 0o700); err != nil {
		return err
	}
	file, err := os.Create(destination)
	if err != nil {
		return err
	}
	if isRetained {
		err = w.copyRetainedOutput(file, input)
	} else if input.Output != nil {
		err = reader.CopyOutput(file, input.Instance, *input.Output)
	}
	return errors.Join(err, file.Close())
}

func isRetainedOutput(output *api.Output) bool {
	return output != nil && path.Base(output.URI) == retainedFilePrefix+output.SHA256
}

func (w workspace) copyRetainedOutput(destination io.Writer, input model.Input) error {
	source, err := os.Open(filepath.Join(w.outputDirectory, path.Base(input.Output.URI)))
	if err != nil {
		return fmt.Errorf("its output is %s; workers that exchange outputs above %d bytes must share --output-dir: %w", input.Output.URI, api.MaxOutputBytes, err)
	}
	defer source.Close()
	digest := model.NewOutputDigest()
	if _, err := io.Copy(io.MultiWriter(destination, digest), source); err != nil {
		return err
	}
	return digest.Verify(input.Instance, *input.Output)
}

// retainOutput durably copies an output that is too large for events into the output directory.
func (w workspace) retainOutput(source io.Reader) (*api.Output, error) {
	if w.outputDirectory == "" {
		return nil, fmt.Errorf("it exceeds %d bytes, and the worker has no --output-dir", api.MaxOutputBytes)
	}
	var disk vfs.OS
	directory, err := filepath.Abs(w.outputDirectory)
	err = errors.Join(err, disk.MkdirAll(directory))
	if err != nil {
		return nil, err
	}
	// Workers that share the directory may have different user IDs, so the group can read.
	temporary, err := os.OpenFile(filepath.Join(directory, "partial-"+model.GenerateNonce()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
	if err != nil {
		return nil, err
	}
	defer os.Remove(temporary.Name())
	digest := model.NewOutputDigest()
	_, err = io.Copy(io.MultiWriter(temporary, digest), source)
	err = errors.Join(err, temporary.Sync(), temporary.Close())
	if err != nil {
		return nil, err
	}
	output := digest.Describe()
	location := url.URL{Scheme: "file", Path: filepath.Join(directory, retainedFilePrefix+output.SHA256)}
	location.Host, _ = os.Hostname()
	output.URI = location.String()
	return output, errors.Join(disk.Rename(temporary.Name(), location.Path), disk.SyncDir(directory))
}
