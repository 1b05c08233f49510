package greenhouse

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// Run is what a job knows about the partition that it builds.
type Run struct {
	Store api.Store
	Realm string
	// Key is the last segment of the partition: an hour, a day or a time.
	Key string
	// Inputs has the output of each input at REALM/PATH.
	Inputs fs.FS
}

// Job computes the output of a partition.
type Job[Output any] func(ctx context.Context, run Run) (Output, error)

// missingInputsError asks for a new run once the partitions in Missing are
// built. Its JSON form is the content of the file REALMLOG_RESULT.
type missingInputsError struct {
	Missing []string `json:"missing"`
}

func (e *missingInputsError) Error() string {
	return "missing inputs: " + strings.Join(e.Missing, ", ")
}

// Execute runs job in the environment that a worker provides, and writes its output as JSON.
func (job Job[Output]) Execute(ctx context.Context, store api.Store) error {
	partition := os.Getenv("REALMLOG_PARTITION")
	realm, _ := api.SplitStream(partition)
	output, err := job(ctx, Run{Store: store, Realm: realm, Key: path.Base(partition), Inputs: os.DirFS(os.Getenv("REALMLOG_INPUT_DIR"))})
	var missingInputs *missingInputsError
	if errors.As(err, &missingInputs) {
		fmt.Println(missingInputs)
		return writeJSONFile(os.Getenv("REALMLOG_RESULT"), missingInputs)
	}
	if err != nil {
		return err
	}
	fmt.Println("computed", partition)
	return writeJSONFile(os.Getenv("REALMLOG_OUTPUT"), output)
}

func writeJSONFile(filePath string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(filePath, append(content, '\n'), 0o600)
}

// readInputs decodes the outputs of partitions. It returns a *missingInputsError for those that inputs lacks.
func readInputs[Output any](inputs fs.FS, partitions []string) ([]Output, error) {
	outputs := make([]Output, len(partitions))
	var missing []string
	for index, partition := range partitions {
		content, err := fs.ReadFile(inputs, partition)
		if err == nil {
			err = json.Unmarshal(content, &outputs[index])
		}
		if errors.Is(err, fs.ErrNotExist) {
			missing = append(missing, partition)
		} else if err != nil {
			return nil, fmt.Errorf("read input %s: %w", partition, err)
		}
	}
	if len(missing) > 0 {
		return nil, &missingInputsError{Missing: missing}
	}
	return outputs, nil
}
