package objectstore

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// fstabPath lists the mount points that the machine is configured to have.
var fstabPath = "/etc/fstab"

// mountUnitDirectory has the administrator's systemd mount units. Those of the distribution may be disabled.
var mountUnitDirectory = "/etc/systemd/system"

// readDevice returns the ID of the filesystem that has path.
var readDevice = func(path string) (uint64, error) {
	var status syscall.Stat_t
	err := syscall.Stat(path, &status)
	return uint64(status.Dev), err //nolint:unconvert // The field has another type on some architectures.
}

// SetMountPoint makes a directory store refuse each request while no filesystem is mounted at path, which "/" always is.
// It must precede the first request. Without it, the first request selects the mount point with findMountPoint.
func SetMountPoint(store Store, path string) error {
	opened, isDirectory := store.(*directory)
	if !isDirectory || !filepath.IsAbs(path) {
		return fmt.Errorf("%q must be an absolute path, and the URL must start with file://", path)
	}
	opened.mountPoint = filepath.Clean(path)
	return nil
}

// isMounted compares devices, because a service manager bind-mounts a writable directory whether or not its filesystem is mounted.
func isMounted(path string) bool {
	device, err := readDevice(path)
	parentDevice, parentErr := readDevice(path + "/..")
	return path == "/" || err == nil && parentErr == nil && device != parentDevice
}

// findMountPoint returns the nearest directory, from path upwards, that is a mount point now, in fstabPath or in mountUnitDirectory.
func findMountPoint(path string) (string, error) {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", err
	}
	configured := append(listConfiguredMountPoints(), listUnitMountPoints()...)
	for !isMounted(path) && !slices.Contains(configured, path) {
		path = filepath.Dir(path)
	}
	return path, nil
}

// listConfiguredMountPoints omits bind mounts, which can have the device of their parent.
func listConfiguredMountPoints() (paths []string) {
	table, _ := os.ReadFile(fstabPath) // A container may have none.
	for line := range strings.Lines(string(table)) {
		fields := strings.Fields(line)
		if len(fields) >= 4 && !strings.HasPrefix(fields[0], "#") && !strings.Contains(fields[3], "bind") {
			paths = append(paths, filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")))
		}
	}
	return paths
}

// listUnitMountPoints is listConfiguredMountPoints for the units in mountUnitDirectory.
func listUnitMountPoints() (paths []string) {
	unitPaths, _ := filepath.Glob(filepath.Join(mountUnitDirectory, "*.mount"))
	for _, unitPath := range unitPaths {
		unit, _ := os.ReadFile(unitPath)
		settings := map[string]string{}
		for line := range strings.Lines(string(unit)) {
			key, value, _ := strings.Cut(line, "=")
			settings[strings.TrimSpace(key)] = strings.TrimSpace(value)
		}
		if settings["Where"] != "" && !strings.Contains(settings["Options"], "bind") {
			paths = append(paths, filepath.Clean(settings["Where"]))
		}
	}
	return paths
}
