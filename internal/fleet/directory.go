package fleet

import (
	"fmt"
	"os"
	"path/filepath"
)

// Subdirectories of Options.Directory.
const (
	configDirectoryName      = "config"
	dataDirectoryName        = "data"
	logDirectoryName         = "logs"
	workDirectoryName        = "work"
	certificateDirectoryName = "certs"
)

const lockFileName = "fleet.lock"

func hasEntry(directory, name string) bool {
	_, err := os.Stat(filepath.Join(directory, name))
	return err == nil
}

// createSubdirectories refuses a directory that has no fleet yet, but configurations or data that a fleet would overwrite.
func createSubdirectories(directory string) error {
	if !hasEntry(directory, layoutFileName) && !hasEntry(directory, lockFileName) {
		for _, name := range []string{configDirectoryName, dataDirectoryName} {
			if entries, _ := os.ReadDir(filepath.Join(directory, name)); len(entries) > 0 {
				return fmt.Errorf("directory %s has files in %s/ but no %s, so they do not belong to a local fleet; use another --data-dir", directory, name, layoutFileName)
			}
		}
	}
	for _, name := range []string{configDirectoryName, dataDirectoryName, logDirectoryName, workDirectoryName} {
		if err := os.MkdirAll(filepath.Join(directory, name), 0o700); err != nil {
			return err
		}
	}
	return nil
}
