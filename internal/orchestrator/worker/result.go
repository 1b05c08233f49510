package worker

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	maxResultBytes = 1 << 20
	// maxQuotedNameBytes exceeds the length of any valid partition name.
	maxQuotedNameBytes = 255
)

var sha256Syntax = regexp.MustCompile(`^[0-9a-f]{64}$`)

// resultFile is the content of REALMLOG_RESULT.
type resultFile struct {
	Missing []string `json:"missing"`
	// Output describes a file that the job has stored by itself.
	Output *api.Output `json:"output"`
}

// readResult interprets the files of a job that exited by itself.
func (w *workspace) readResult(status syscall.WaitStatus, chunks chunkTransfer) (result jobResult) {
	var declared resultFile
	err := readOptionalFile(w.resolvePath(resultFileName), declared.decode)
	if err == nil {
		err = errors.Join(declared.validateOutput(), declared.validateMissing(w.scheduled.Inputs))
	}
	switch {
	case err == nil && len(declared.Missing) > 0:
		result.RunOutcome = model.NewRunFailure(model.ReasonMissingInputs, "the job reported missing inputs, such as %s", declared.Missing[0])
		result.Missing = declared.Missing
	case status.Signaled():
		result.RunOutcome = model.NewRunFailure(model.ReasonExitStatus, "signal %d (%s)", int(status.Signal()), status.Signal())
	case status.ExitStatus() != 0:
		result.RunOutcome = model.NewRunFailure(model.ReasonExitStatus, "exit status %d", status.ExitStatus())
	case err != nil:
		result.RunOutcome = model.NewRunFailure(model.ReasonInvalidResult, "REALMLOG_RESULT: %v", err)
	default:
		result.State, result.Output = api.RunSucceeded, declared.Output
		if err := w.readOutput(&result, chunks); err != nil {
			return jobResult{RunOutcome: model.NewRunFailure(model.ReasonInvalidResult, "REALMLOG_OUTPUT: %v", err)}
		}
		// The check comes last, so that an absent file is known to be one that the job has not written.
		if err := w.checkDirectory(); err != nil {
			return jobResult{RunOutcome: model.NewRunFailure(model.ReasonInvalidResult, "%v", err)}
		}
	}
	return result
}

// checkOutputName refuses a file that a library has written in place of the output, by adding an extension to its path.
func (w *workspace) checkOutputName() error {
	path := w.resolvePath(outputFileName)
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	entries, _ := os.ReadDir(filepath.Dir(path)) // checkDirectory reports an unreadable directory.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), filepath.Base(path)+".") {
			return fmt.Errorf("it does not exist, but %q does; rename that to the exact path in REALMLOG_OUTPUT, or delete it", entry.Name())
		}
	}
	return nil
}

func (w *workspace) readOutput(result *jobResult, chunks chunkTransfer) error {
	if err := w.checkOutputName(); err != nil && result.Output == nil {
		return err
	}
	if info, err := os.Stat(w.resolvePath(outputFileName)); err == nil && info.IsDir() && result.Output == nil {
		if result.Output, err = chunks.uploadDirectory(w.resolvePath(outputFileName)); errors.Is(err, errNoChunkStore) {
			return fmt.Errorf("it must be a regular file, because %w", err)
		}
		return err
	}
	return readOptionalFile(w.resolvePath(outputFileName), func(file io.Reader, sizeBytes int64) (err error) {
		switch {
		case result.Output != nil:
			return errors.New("the job wrote this file and also declared an output in REALMLOG_RESULT")
		case sizeBytes > api.MaxOutputBytes:
			if result.Output, err = chunks.uploadFile(file); errors.Is(err, errNoChunkStore) {
				result.Output, err = w.retainOutput(file)
			}
			return err
		}
		digest := model.NewOutputDigest()
		result.outputData = make([]byte, sizeBytes)
		_, err = io.ReadFull(io.TeeReader(file, digest), result.outputData)
		result.Output = digest.Describe()
		return err
	})
}

// readOptionalFile calls read unless path does not exist.
func readOptionalFile(path string, read func(file io.Reader, sizeBytes int64) error) error {
	// Without O_NONBLOCK, opening a FIFO would wait for a writer.
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrNotExist) {
		if target, err := os.Readlink(path); err == nil {
			return fmt.Errorf("it is a symbolic link to %s, which does not exist", target)
		}
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return errors.Join(errors.New("it must be a regular file"), err)
	}
	return read(file, info.Size())
}

func (r *resultFile) decode(file io.Reader, sizeBytes int64) error {
	if sizeBytes > maxResultBytes {
		return fmt.Errorf("it has %d bytes; the limit is %d", sizeBytes, maxResultBytes)
	}
	content, err := io.ReadAll(file)
	if err != nil || len(bytes.TrimSpace(content)) == 0 {
		return err
	}
	// A misspelled "missing" must not publish an output that lacks its inputs.
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(r); err != nil || !json.Valid(content) {
		return errors.Join(errors.New(`it must be one JSON object, in UTF-8 without a byte order mark, with the key "missing" or "output"`), err)
	}
	return nil
}

func (r *resultFile) validateMissing(provided []model.Input) error {
	if len(r.Missing) > api.MaxDiscoveredInputs {
		return fmt.Errorf("missing names %d partitions; the limit is %d", len(r.Missing), api.MaxDiscoveredInputs)
	}
	hasNewInput := len(r.Missing) == 0
	for _, name := range r.Missing {
		if len(name) > maxQuotedNameBytes {
			// The error of Validate would quote a prefix, in which no secret can be recognized.
			return fmt.Errorf("a name in missing has %d bytes; a partition's path has at most %d", len(name), api.MaxPartitionPathBytes)
		}
		if err := partition.Validate(name); err != nil {
			return err
		}
		hasNewInput = hasNewInput || !slices.ContainsFunc(provided, func(input model.Input) bool { return input.Partition == name })
	}
	if !hasNewInput {
		return fmt.Errorf("missing names only inputs that the run was given, such as %s, so it would repeat forever", r.Missing[0])
	}
	return nil
}

func (r *resultFile) validateOutput() error {
	if r.Output == nil {
		return nil
	}
	location, err := url.Parse(r.Output.URI)
	if err != nil || !location.IsAbs() || len(r.Output.URI) > model.MaxMessageBytes || !sha256Syntax.MatchString(r.Output.SHA256) || r.Output.SizeBytes < 0 {
		return errors.New("output needs an absolute uri, a sha256 of 64 lower-case hexadecimal digits, and size_bytes")
	}
	if r.Output.IsChunked() {
		return errors.New("the uri of output names the chunks of another run, which are deleted when that is replaced")
	}
	if _, hasPassword := location.User.Password(); hasPassword {
		return errors.New("the uri of output has a password, and would be stored in readable events")
	}
	return nil
}
