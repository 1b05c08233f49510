package chunktree

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// ArchiveDirectory writes directory as a tar archive that depends only on its names, contents and execute
// permissions. It calls endChunk before the content of a large file, whose chunks then do not depend on the other files.
func ArchiveDirectory(destination io.Writer, directory string, endChunk func()) error {
	// The separator makes the walk follow a link at directory itself. An fs.FS would refuse names that are not UTF-8.
	prefix, archive := filepath.Clean(directory)+"/", tar.NewWriter(destination)
	if err := filepath.WalkDir(prefix, func(path string, entry fs.DirEntry, err error) error {
		name := strings.TrimPrefix(path, prefix)
		switch {
		case err != nil || name == "":
			return err
		case entry.IsDir():
			return archive.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: name + "/", Mode: 0o755})
		case !entry.Type().IsRegular():
			return fmt.Errorf("%q in the directory must be a regular file or a directory", name)
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		header := &tar.Header{Typeflag: tar.TypeReg, Name: name, Size: info.Size(), Mode: 0o644}
		if info.Mode()&0o100 != 0 {
			header.Mode = 0o755
		}
		if err := archive.WriteHeader(header); err != nil {
			return err
		}
		if header.Size >= api.MaxChunkBytes {
			endChunk()
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		_, err = io.Copy(archive, file)
		return errors.Join(err, file.Close())
	}); err != nil {
		return err
	}
	return archive.Close()
}

// ExtractDirectory creates directory from a result of ArchiveDirectory, and reads source to its end.
func ExtractDirectory(directory string, source io.Reader) error {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for archive := tar.NewReader(source); err == nil; {
		var header *tar.Header
		if header, err = archive.Next(); errors.Is(err, io.EOF) {
			_, err = io.Copy(io.Discard, source)
			return err
		} else if err == nil {
			err = extractEntry(root, header, archive)
		}
	}
	return err
}

func extractEntry(root *os.Root, header *tar.Header, content io.Reader) error {
	switch header.Typeflag {
	case tar.TypeDir:
		return root.Mkdir(header.Name, 0o700)
	case tar.TypeReg:
		file, err := root.OpenFile(header.Name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600|fs.FileMode(header.Mode&0o100))
		if err != nil {
			return err
		}
		_, err = io.Copy(file, content)
		return errors.Join(err, file.Close())
	default:
		return fmt.Errorf("entry %q of the archive has the unsupported type %q", header.Name, header.Typeflag)
	}
}
