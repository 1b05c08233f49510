// Package jobcode packs, verifies, extracts and caches the directory of a job.
package jobcode

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

const (
	maxFileCount      = 10_000
	maxExtractedBytes = 32 << 20
	maxNameBytes      = 255
)

// Tree is a set of regular files whose names stay within their directory. The zero value is empty.
type Tree struct {
	files     map[string]file
	sizeBytes int
}

type file struct {
	mode    fs.FileMode
	content []byte
}

func (t *Tree) addFile(name string, mode fs.FileMode, open func() (io.ReadCloser, error)) error {
	switch _, isRepeated := t.files[name]; {
	case !fs.ValidPath(name) || name == "." || len(name) > maxNameBytes || strings.ContainsAny(name, "\\\x00"):
		return fmt.Errorf(`file name %.255q must be a relative path of at most %d bytes, without ".." or a backslash`, name, maxNameBytes)
	case !mode.IsRegular():
		return fmt.Errorf("%q must be a regular file", name)
	case isRepeated:
		return fmt.Errorf("file name %q occurs twice", name)
	case len(t.files) == maxFileCount:
		return fmt.Errorf("there are more than %d files", maxFileCount)
	}
	source, err := open()
	if err != nil {
		return err
	}
	defer source.Close()
	added := file{mode: 0o644}
	if mode&0o100 != 0 {
		added.mode = 0o755
	}
	added.content, err = io.ReadAll(io.LimitReader(source, int64(maxExtractedBytes-t.sizeBytes+1)))
	if err != nil {
		return fmt.Errorf("read %q: %w", name, err)
	}
	t.sizeBytes += len(added.content)
	if t.sizeBytes > maxExtractedBytes {
		return fmt.Errorf("the files up to %q exceed %d bytes", name, maxExtractedBytes)
	}
	if t.files == nil {
		t.files = make(map[string]file)
	}
	t.files[name] = added
	return nil
}

// ReadDirectory omits the names in excluded, __pycache__, and names that start with a dot, such as .git and .env.
// It follows the relative symbolic links that stay within directory, and stores copies of their targets.
func ReadDirectory(directory string, excluded ...string) (*Tree, error) {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	tree := &Tree{}
	return tree, tree.addPath(root, ".", nil, excluded)
}

// addPath adds the file or directory name, which is below the directories in ancestors.
func (t *Tree) addPath(root *os.Root, name string, ancestors []fs.FileInfo, excluded []string) error {
	info, err := root.Stat(name)
	if err != nil {
		if target, linkErr := root.Readlink(name); linkErr == nil {
			return fmt.Errorf("symbolic link %q to %q must be relative, and have a target within the directory: %w", name, target, err)
		}
		return err
	}
	if !info.IsDir() {
		return t.addFile(name, info.Mode(), func() (io.ReadCloser, error) { return root.Open(name) })
	}
	if slices.ContainsFunc(ancestors, func(ancestor fs.FileInfo) bool { return os.SameFile(ancestor, info) }) {
		return fmt.Errorf("symbolic link %q leads to a directory that contains it", name)
	}
	entries, err := fs.ReadDir(root.FS(), name)
	for index := 0; err == nil && index < len(entries); index++ {
		base := entries[index].Name()
		if child := path.Join(name, base); base[0] != '.' && base != "__pycache__" && !slices.Contains(excluded, child) {
			err = t.addPath(root, child, append(ancestors, info), excluded)
		}
	}
	return err
}

// Decode validates a ZIP archive.
func Decode(archive []byte) (*Tree, error) {
	if err := checkArchiveSize(archive); err != nil {
		return nil, err
	}
	reader, err := zip.NewReader(bytes.NewReader(archive), int64(len(archive)))
	if err != nil {
		return nil, err
	}
	tree := &Tree{}
	for _, entry := range reader.File {
		if entry.Mode().IsDir() {
			continue
		}
		if err := tree.addFile(entry.Name, entry.Mode(), entry.Open); err != nil {
			return nil, err
		}
	}
	for name := range tree.files {
		for parent := path.Dir(name); parent != "."; parent = path.Dir(parent) {
			if _, isFile := tree.files[parent]; isFile {
				return nil, fmt.Errorf("%q is both a file and a directory", parent)
			}
		}
	}
	if tree.IsEmpty() {
		return nil, errors.New("the archive has no file")
	}
	return tree, nil
}

func checkArchiveSize(archive []byte) error {
	if len(archive) > api.MaxJobCodeBytes {
		return fmt.Errorf("the archive has %d bytes; the limit is %d", len(archive), api.MaxJobCodeBytes)
	}
	return nil
}

// IsEmpty reports whether the tree has no file.
func (t *Tree) IsEmpty() bool { return len(t.files) == 0 }

// Encode returns the ZIP archive.
func (t *Tree) Encode() ([]byte, error) {
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	for _, name := range slices.Sorted(maps.Keys(t.files)) {
		header := &zip.FileHeader{Name: name, Method: zip.Deflate}
		header.SetMode(t.files[name].mode)
		destination, err := writer.CreateHeader(header)
		if err == nil {
			_, err = destination.Write(t.files[name].content)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := writer.Close(); err != nil {
		return nil, err
	}
	return archive.Bytes(), checkArchiveSize(archive.Bytes())
}

// ComputeHash returns the hexadecimal SHA-256 of the names, the executable bits and the contents.
// It is independent of times, order and compression.
func (t *Tree) ComputeHash() string {
	digest := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(t.files)) {
		fmt.Fprintf(digest, "%o %d %s\x00", uint32(t.files[name].mode), len(t.files[name].content), name)
		digest.Write(t.files[name].content)
	}
	return hex.EncodeToString(digest.Sum(nil))
}

// Extract writes the files into a new directory.
func (t *Tree) Extract(directory string) error {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for name, extracted := range t.files {
		if err := root.MkdirAll(path.Dir(name), 0o700); err != nil {
			return err
		}
		if err := root.WriteFile(name, extracted.content, extracted.mode); err != nil {
			return err
		}
	}
	return nil
}
