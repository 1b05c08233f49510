package checker

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/gzip"
)

const manifestFileName = "manifest.json"

// Section names a file of a realm, REALM.SECTION.jsonl.gz. A section without records has no file.
type Section string

const (
	// SectionOperations has the Operations on the realm's log, whichever realm received them, in order of return.
	SectionOperations Section = "operations"
	// SectionMerged has the Operations that read the realm's merged order, in order of return.
	SectionMerged Section = "merged"
	// SectionFinalReplays continues SectionMerged with the whole replay of each node after the load.
	SectionFinalReplays Section = "final"
	// SectionOrder has the Spans of the merged order, read after all operations.
	SectionOrder Section = "order"
	// SectionLog has the realm's LogEvents, read after the SectionOrder of all realms.
	SectionLog Section = "log"
	// SectionChains has the ChainAppends to the realm's log.
	SectionChains Section = "chains"
	// SectionReaders has the ReaderSteps of the readers that are connected to the realm.
	SectionReaders Section = "readers"
	// SectionDeliveries has the Deliveries of the realm's consumer groups.
	SectionDeliveries Section = "deliveries"
	// SectionFinalDeliveries continues SectionDeliveries after the load.
	SectionFinalDeliveries Section = "final_deliveries"
)

func buildSectionPath(directory, realm string, section Section) string {
	return filepath.Join(directory, fmt.Sprintf("%s.%s.jsonl.gz", realm, section))
}

// Writer writes a history. Write is safe for concurrent use.
type Writer struct {
	Directory string
	// files has a *sectionFile for each realm and section.
	files sync.Map
}

type sectionFile struct {
	mutex      sync.Mutex
	file       *os.File
	compressor *gzip.Writer
	err        error
}

// NewWriter creates directory, which must be absent or empty.
func NewWriter(directory string) (*Writer, error) {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return nil, fmt.Errorf("history directory %s is not empty", directory)
	}
	return &Writer{Directory: directory}, os.MkdirAll(directory, 0o755)
}

// Write adds one line to a section. Close returns any error.
func (w *Writer) Write(realm string, section Section, record any) {
	line, err := json.Marshal(record)
	entry, _ := w.files.LoadOrStore([2]string{realm, string(section)}, new(sectionFile))
	output := entry.(*sectionFile)
	output.mutex.Lock()
	defer output.mutex.Unlock()
	if output.compressor == nil {
		output.file, output.err = os.Create(buildSectionPath(w.Directory, realm, section))
		output.compressor, _ = gzip.NewWriterLevel(output.file, compressionLevel) // The level is valid.
	}
	if output.err = cmp.Or(output.err, err); output.err == nil {
		_, output.err = output.compressor.Write(append(line, '\n'))
	}
}

// Close completes the sections written so far and saves manifest. No Write may be in progress. Other sections may follow.
func (w *Writer) Close(manifest Manifest) error {
	encoded, err := json.MarshalIndent(manifest, "", " ")
	for _, entry := range w.files.Range {
		output := entry.(*sectionFile)
		err = errors.Join(err, cmp.Or(output.err, output.compressor.Close(), output.file.Close()))
	}
	w.files.Clear()
	return errors.Join(err, os.WriteFile(filepath.Join(w.Directory, manifestFileName), encoded, 0o644))
}

// ReadManifest returns the manifest of the history in directory.
func ReadManifest(directory string) (manifest Manifest, err error) {
	encoded, err := os.ReadFile(filepath.Join(directory, manifestFileName))
	if err == nil {
		err = json.Unmarshal(encoded, &manifest)
	}
	return manifest, err
}

func readSection[Record any](directory, realm string, section Section, visit func(*Record)) error {
	file, err := os.Open(buildSectionPath(directory, realm, section))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	lines, err := gzip.NewReader(file)
	for decoder := json.NewDecoder(lines); err == nil; {
		record := new(Record)
		if err = decoder.Decode(record); err == nil {
			visit(record)
		} else if errors.Is(err, io.EOF) {
			return nil
		}
	}
	return fmt.Errorf("read %s: %w", file.Name(), err)
}
