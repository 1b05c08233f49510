// Package discarded keeps the appends that a node has removed from its logs, for an operator to examine.
//
// A set is a file of length-prefixed envelopes, each with one atomic append.
package discarded

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
)

const (
	formatVersion = 1
	maxFrameBytes = 32 << 20
	fileSuffix    = ".appends"
	timeLayout    = "20060102T150405.000000"
)

// Kind says what is known about the appends of a set.
type Kind string

// Kinds of sets.
const (
	// KindCommitted means that the node had applied the appends, so they may have been acknowledged.
	KindCommitted Kind = "committed"
	// KindUncommitted means that the node never learned of their commit, as after any interrupted write.
	KindUncommitted Kind = "uncommitted"
	// KindUnreadable is an empty set. It stands for a damaged WAL record that no peer is known to have replaced.
	KindUnreadable Kind = "unreadable"
)

// Set is the name of the appends that were discarded together: KIND-TIME.
type Set string

// NewSet returns the name for appends that are discarded now.
func NewSet(kind Kind) Set { return Set(string(kind) + "-" + time.Now().UTC().Format(timeLayout)) }

// Kind returns the kind of s.
func (s Set) Kind() Kind {
	kind, _, _ := strings.Cut(string(s), "-")
	return Kind(kind)
}

// Appends yields atomic appends in order, or ends with an error.
type Appends = iter.Seq2[[]api.StreamAppend, error]

// Directory holds the sets of one node. Other processes may read and delete sets while the node runs.
type Directory struct {
	fs   vfs.FS
	path string
}

// NewDirectory returns the Directory within dataDirectory. It is created with its first set.
func NewDirectory(filesystem vfs.FS, dataDirectory string) Directory {
	return Directory{fs: filesystem, path: filepath.Join(dataDirectory, "discarded")}
}

func (d Directory) formatPath(set Set) string { return filepath.Join(d.path, string(set)+fileSuffix) }

// ListSets returns the sets by kind, oldest first.
func (d Directory) ListSets() (sets []Set, err error) {
	names, err := d.fs.List(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if stem, isSet := strings.CutSuffix(name, fileSuffix); isSet {
			sets = append(sets, Set(stem))
		}
	}
	return sets, err
}

// FindSet returns the existing set called name.
func (d Directory) FindSet(name string) (Set, error) {
	sets, err := d.ListSets()
	if err == nil && !slices.Contains(sets, Set(name)) {
		err = fmt.Errorf("%s has no set %q; see `realmlog discarded list`", d.path, name)
	}
	return Set(name), err
}

// WriteSet creates or replaces set atomically and durably.
func (d Directory) WriteSet(set Set, appends Appends) error {
	if err := d.fs.MkdirAll(d.path); err != nil {
		return err
	}
	temporaryPath := d.formatPath(set) + ".tmp"
	file, err := d.fs.Create(temporaryPath)
	if err != nil {
		return err
	}
	if err := errors.Join(writeAppends(io.NewOffsetWriter(file, 0), appends), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, d.fs.Remove(temporaryPath))
	}
	return errors.Join(d.fs.Rename(temporaryPath, d.formatPath(set)), d.fs.SyncDir(d.path))
}

func writeAppends(file io.Writer, appends Appends) error {
	output := bufio.NewWriter(file)
	for parts, err := range appends {
		if err == nil {
			_, err = output.Write(bincodec.AppendBytes(nil, bincodec.EncodeEnvelope(formatVersion, event.EncodeAppends(nil, parts))))
		}
		if err != nil {
			return err
		}
	}
	return output.Flush()
}

// ReadSet yields the appends of set, which the caller may keep.
func (d Directory) ReadSet(set Set) Appends {
	return func(yield func([]api.StreamAppend, error) bool) {
		file, err := d.fs.Open(d.formatPath(set))
		if err != nil {
			yield(nil, err)
			return
		}
		defer file.Close()
		input := bufio.NewReader(io.NewSectionReader(file, 0, math.MaxInt64))
		for {
			if _, err := input.Peek(1); errors.Is(err, io.EOF) {
				return
			}
			parts, err := readAppend(input)
			if err != nil {
				yield(nil, fmt.Errorf("read %s: %w", d.formatPath(set), err))
				return
			}
			if !yield(parts, nil) {
				return
			}
		}
	}
}

func readAppend(input *bufio.Reader) ([]api.StreamAppend, error) {
	frame, err := bincodec.ReadFrame(input, nil, maxFrameBytes)
	if err != nil {
		return nil, err
	}
	payload, err := bincodec.DecodeEnvelope(frame, formatVersion)
	if err != nil {
		return nil, err
	}
	return event.DecodeAppends(payload, nil)
}

// DeleteSet durably deletes set.
func (d Directory) DeleteSet(set Set) error {
	return errors.Join(d.fs.Remove(d.formatPath(set)), d.fs.SyncDir(d.path))
}

// CountAppends returns the count of appends before the end or the first error.
func CountAppends(appends Appends) (count uint64, _ error) {
	for _, err := range appends {
		if err != nil {
			return count, err
		}
		count++
	}
	return count, nil
}
