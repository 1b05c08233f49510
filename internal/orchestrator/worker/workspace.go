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
	"strings"
	"syscall"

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
	// partialFilePrefix starts the name of such a file while its writer holds a lock on it.
	partialFilePrefix = "realmlog-partial-"
	// syncIntervalBytes keeps each fsync of a retained output far below the stall timeout.
	syncIntervalBytes = 64 << 20
	// nestedInputFileName is the file of an input whose path is also a directory of other inputs. No partition has this segment.
	nestedInputFileName = "@output"
)

// workspace is the directory of one run, and the working directory of its job unless that has code.
type workspace struct {
	directory, outputDirectory string
	scheduled                  *model.RunScheduled
	watchdog                   *fileWatchdog
	// directoryFile keeps the inode number of directory from being reused.
	directoryFile *os.File
}

func (w *workspace) create(scratch *supervisor.Scratch, inputs *storedInputs, cache *jobcode.Cache) (err error) {
	// A cleaner of temporary files may have deleted scratch and its lock while the worker was idle.
	if err := scratch.Lock(); err != nil {
		return err
	}
	if w.directory, err = os.MkdirTemp(scratch.Path, ""); err != nil {
		return err
	}
	if w.directoryFile, err = os.Open(w.directory); err != nil {
		return err
	}
	if err := os.Mkdir(w.resolvePath(temporaryDirectoryName), 0o700); err != nil {
		return err
	}
	if err := w.writeInputs(inputs); err != nil {
		return err
	}
	return w.writeCode(inputs.reader, cache)
}

// checkDirectory returns an error unless the run's directory is still the one that create made.
func (w *workspace) checkDirectory() error {
	created, createdErr := w.directoryFile.Stat()
	current, currentErr := os.Stat(w.directory)
	if err := errors.Join(createdErr, currentErr); err != nil || !os.SameFile(created, current) {
		return errors.Join(fmt.Errorf("the run's directory %s was deleted or replaced during the run, so the job's inputs or result may be lost", w.directory), err)
	}
	return nil
}

func (w *workspace) resolvePath(name string) string { return filepath.Join(w.directory, name) }

func (w *workspace) remove() {
	if err := supervisor.RemoveTree(w.directory); err != nil {
		slog.Warn("could not delete a run's directory", "error", err)
	}
	_ = w.directoryFile.Close() // It is nil if create has failed.
}

// writeCode gives the run its own copy of the job's directory, so that it cannot change the code of another.
func (w *workspace) writeCode(reader model.Reader, cache *jobcode.Cache) error {
	job := &w.scheduled.Job
	if job.CodeHash == "" {
		return nil
	}
	if err := cache.Extract(job.CodeHash, w.resolvePath(codeDirectoryName), func() ([]byte, error) { return reader.ReadCode(job) }); err != nil {
		return fmt.Errorf("code of job %s: %w", job.Name, err)
	}
	return nil
}

func (w *workspace) writeInputs(inputs *storedInputs) error {
	if err := os.Mkdir(w.resolvePath(inputDirectoryName), 0o700); err != nil || !w.hasManifest() {
		return err
	}
	directories := listInputDirectories(w.scheduled.Inputs)
	for _, input := range w.scheduled.Inputs {
		w.watchdog.recordProgress()
		if err := w.writeInput(inputs, input, directories[input.Partition]); err != nil {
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

func (w *workspace) hasManifest() bool {
	return len(w.scheduled.Inputs)+len(w.scheduled.Job.OptionalInputs) > 0
}

// writeJSONList writes [] for a nil list.
func writeJSONList[T any](path string, items []T) error {
	return os.WriteFile(path, model.Encode(append([]T{}, items...)), 0o600)
}

// hasInputFile is false for an input that its job stored elsewhere: the manifest has its URI.
func hasInputFile(input model.Input) bool {
	return input.Output == nil || input.Output.URI == "" || isRetainedOutput(input.Output) || input.Output.IsChunked()
}

// listInputDirectories returns the set of the directories above the files of inputs.
func listInputDirectories(inputs []model.Input) map[string]bool {
	directories := make(map[string]bool)
	for _, input := range inputs {
		for directory := path.Dir(input.Partition); hasInputFile(input) && !directories[directory]; directory = path.Dir(directory) {
			directories[directory] = true
		}
	}
	return directories
}

// writeInput creates an empty file for an input without an output.
func (w *workspace) writeInput(inputs *storedInputs, input model.Input, isDirectory bool) (err error) {
	if !hasInputFile(input) {
		return nil
	}
	if err := partition.Validate(input.Partition); err != nil {
		return err
	}
	destination := filepath.Join(w.resolvePath(inputDirectoryName), input.Partition)
	if isDirectory {
		destination = filepath.Join(destination, nestedInputFileName)
	}
	if err := os.MkdirAll(filepath.Dir(destination), 0o700); err != nil {
		return err
	}
	if input.Output.IsChunked() {
		return inputs.chunks.downloadInput(destination, input)
	}
	file, err := os.Create(destination)
	if err != nil {
		return err
	}
	if isRetainedOutput(input.Output) {
		err = w.copyRetainedOutput(file, input)
	} else if input.Output != nil {
		err = inputs.writeOutput(file, input)
	}
	return errors.Join(err, file.Close())
}

func isRetainedOutput(output *api.Output) bool {
	return output != nil && path.Base(output.URI) == retainedFilePrefix+output.SHA256 && !output.IsChunked()
}

func (w *workspace) copyRetainedOutput(destination io.Writer, input model.Input) error {
	source, err := os.Open(filepath.Join(w.outputDirectory, path.Base(input.Output.URI)))
	if err != nil {
		return fmt.Errorf("its output is %s; workers that exchange outputs above %d bytes must share --output-dir: %w", input.Output.URI, api.MaxOutputBytes, err)
	}
	defer source.Close()
	digest := model.NewOutputDigest()
	if _, err := io.Copy(io.MultiWriter(destination, digest, w.watchdog), source); err != nil {
		return err
	}
	return digest.Verify(input.Instance, *input.Output)
}

// retainOutput durably copies an output that is too large for events into the output directory.
func (w *workspace) retainOutput(source io.Reader) (*api.Output, error) {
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
	temporary, err := supervisor.OpenLocked(filepath.Join(directory, partialFilePrefix+model.GenerateNonce()), os.O_CREATE|os.O_EXCL, 0o640, syscall.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer temporary.Close()
	defer os.Remove(temporary.Name())
	digest := model.NewOutputDigest()
	for copiedBytes := int64(syncIntervalBytes); copiedBytes == syncIntervalBytes; {
		copiedBytes, err = io.Copy(io.MultiWriter(temporary, digest, w.watchdog), io.LimitReader(source, syncIntervalBytes))
		if err = errors.Join(err, temporary.Sync()); err != nil {
			return nil, err
		}
	}
	output := digest.Describe()
	location := url.URL{Scheme: "file", Path: filepath.Join(directory, retainedFilePrefix+output.SHA256)}
	location.Host, _ = os.Hostname()
	output.URI = location.String()
	return output, errors.Join(disk.Rename(temporary.Name(), location.Path), disk.SyncDir(directory))
}

// removePartialOutputs deletes the files that retainOutput was writing when its process died.
func removePartialOutputs(outputDirectory string) {
	entries, _ := os.ReadDir(outputDirectory) // retainOutput reports an unusable directory.
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), partialFilePrefix) {
			continue
		}
		// The writer of an empty file may not have locked it yet.
		if info, err := entry.Info(); err != nil || info.Size() == 0 {
			continue
		}
		if file, err := supervisor.OpenLocked(filepath.Join(outputDirectory, entry.Name()), 0, 0, syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			_, _ = os.Remove(file.Name()), file.Close()
		}
	}
}
