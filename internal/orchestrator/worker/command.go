package worker

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/internal/orchestrator/worker/supervisor"
)

// ownProgram is the program name that stands for the worker's own executable.
const ownProgram = "realmlog"

// systemVariables are inherited by every job. Any other variable of the worker
// may be a secret, and what a job prints is stored in readable events.
var systemVariables = []string{"PATH", "HOME", "USER", "LANG", "LC_ALL", "LC_CTYPE", "TZ"}

func (e *execution) buildCommand(files *workspace, httpEndpoint string) (command supervisor.Command, err error) {
	command = supervisor.Command{Directory: files.directory, Arguments: e.scheduled.Job.Command}
	variables := e.buildEnvironment(files)
	variables["REALMLOG_HTTP_ENDPOINT"] = httpEndpoint
	for _, name := range e.scheduled.Job.Secrets {
		if variables[name] = e.Secrets[name]; variables[name] == "" {
			return command, fmt.Errorf("worker %s has no secret %s; set that variable, and start the worker with --pass-env %[2]s",
				e.scheduled.Worker, name)
		}
	}
	codeDirectory := ""
	if e.scheduled.Job.CodeHash != "" {
		codeDirectory = files.resolvePath(codeDirectoryName)
		command.Directory = codeDirectory
	}
	for _, name := range slices.Sorted(maps.Keys(variables)) {
		command.Environment = append(command.Environment, name+"="+variables[name])
	}
	command.Path, err = findProgram(command.Arguments, codeDirectory)
	return command, err
}

// findProgram resolves a relative path, such as ./run.sh, in codeDirectory unless that is empty.
func findProgram(arguments []string, codeDirectory string) (string, error) {
	switch {
	case len(arguments) == 0:
		return "", exec.ErrNotFound
	case arguments[0] == ownProgram:
		return os.Executable()
	case codeDirectory != "" && strings.Contains(arguments[0], "/") && !filepath.IsAbs(arguments[0]):
		return exec.LookPath(filepath.Join(codeDirectory, arguments[0]))
	}
	path, err := exec.LookPath(arguments[0])
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

func (e *execution) buildEnvironment(files *workspace) map[string]string {
	variables := make(map[string]string)
	for _, name := range slices.Concat(systemVariables, e.InheritedVariables) {
		if value, isSet := os.LookupEnv(name); isSet {
			variables[name] = value
		}
	}
	variables["TMPDIR"] = files.resolvePath(temporaryDirectoryName)
	maps.Copy(variables, e.scheduled.Job.Env)
	maps.Copy(variables, map[string]string{
		"REALMLOG_PARTITION": e.scheduled.Partition,
		"REALMLOG_REALM":     e.realm,
		"REALMLOG_RUN_ID":    e.runID,
		"REALMLOG_ATTEMPT":   strconv.Itoa(e.scheduled.Attempt),
		"REALMLOG_ENDPOINT":  e.Endpoint,
		"REALMLOG_INPUT_DIR": files.resolvePath(inputDirectoryName),
		"REALMLOG_OUTPUT":    files.resolvePath(outputFileName),
		"REALMLOG_RESULT":    files.resolvePath(resultFileName),
	})
	if e.ListEndpoints != nil {
		variables["REALMLOG_ENDPOINT"] = strings.Join(e.ListEndpoints(), ",")
	}
	if files.hasManifest() {
		variables["REALMLOG_INPUT_MANIFEST"] = files.resolvePath(manifestFileName)
	}
	if len(e.scheduled.Job.OptionalInputs) > 0 {
		variables["REALMLOG_OMITTED_INPUTS"] = files.resolvePath(omittedFileName)
	}
	for name, value := range e.scheduled.Parameters {
		variables["REALMLOG_PARAM_"+strings.ToUpper(name)] = value
	}
	return variables
}
