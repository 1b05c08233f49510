package worker

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// Machines that are cloned from one image share their host name, machine ID and files, and a process that
// starts cannot tell a live clone from its own dead predecessor. So it always takes the name. A process
// that sees its name taken is alive, hence a clone, and continues under the host name with a random suffix.

const (
	nameFileName     = "worker-name"
	nameSuffixLength = 6
)

// selectName keeps an explicit name. Otherwise it selects the saved name, if that is derived from the current host name, or the host name.
func (w *worker) selectName() error {
	w.currentName.Store(&w.Name)
	if w.Name != "" {
		return nil
	}
	hostName, err := readHostName()
	w.Name, w.hasDerivedName = hostName, true
	if w.StateDirectory != "" {
		// If the file is unreadable, the worker starts with the host name and derives another after a conflict.
		content, _ := os.ReadFile(filepath.Join(w.StateDirectory, nameFileName))
		if saved := string(content); strings.HasPrefix(saved, hostName+"-") && jobspec.ValidateName("name", saved) == nil {
			w.Name = saved
		}
	}
	return err
}

func readHostName() (string, error) {
	name, err := os.Hostname()
	if err != nil {
		return "", fmt.Errorf("read the host name, because --name is not set: %w", err)
	}
	return name, nil
}

func (w *worker) deriveNewName() error {
	hostName, err := readHostName()
	if err != nil {
		return err
	}
	name := hostName + "-" + model.GenerateNonce()[:nameSuffixLength]
	previous := w.currentName.Swap(&name)
	slog.Warn("another worker has the same host name, so this one changes its name", "previous", *previous, "worker", name)
	if err := w.saveName(name); err != nil {
		slog.Warn("could not save the worker's name, which will change again after a restart", "error", err)
	}
	return nil
}

func (w *worker) saveName(name string) error {
	if w.StateDirectory == "" {
		return nil
	}
	var disk vfs.OS
	if err := disk.MkdirAll(w.StateDirectory); err != nil {
		return err
	}
	return vfs.WriteFileAtomic(&disk, filepath.Join(w.StateDirectory, nameFileName), []byte(name))
}
