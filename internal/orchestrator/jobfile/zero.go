package jobfile

import (
	"fmt"

	"go.yaml.in/yaml/v3"

	"github.com/kolvana/realmlog/api"
)

// checkExplicitZeros refuses 0 for the keys whose default is another number. In an api.Job, 0 selects that default.
func checkExplicitZeros(root *yaml.Node) error {
	var decoded struct {
		Jobs []struct {
			MaxAttempts  *int          `yaml:"max_attempts"`
			RetryBackoff *api.Duration `yaml:"retry_backoff"`
			RebuildDelay *api.Duration `yaml:"rebuild_delay"`
			Schedule     struct {
				CatchUp *int `yaml:"catch_up"`
			}
		}
	}
	if err := root.Decode(&decoded); err != nil {
		return err
	}
	for index, job := range decoded.Jobs {
		var key, advice string
		switch {
		case isExplicitZero(job.MaxAttempts):
			key, advice = "max_attempts", "1 for no retry"
		case isExplicitZero(job.RetryBackoff):
			key, advice = "retry_backoff", "1ms for an immediate retry"
		case isExplicitZero(job.RebuildDelay):
			key, advice = "rebuild_delay", "1ms for an immediate rebuild"
		case isExplicitZero(job.Schedule.CatchUp):
			key, advice = "schedule.catch_up", "1 to fire only the latest tick"
		default:
			continue
		}
		return fmt.Errorf("line %d: %s must not be 0; use %s, or remove the key for the default", findLine(root, fmt.Sprintf("jobs.%d.%s", index, key)), key, advice)
	}
	return nil
}

func isExplicitZero[T int | api.Duration](value *T) bool { return value != nil && *value == 0 }
