package node

import (
	"fmt"
	"time"

	"github.com/kolvana/realmlog/internal/objectstore"
	"github.com/kolvana/realmlog/internal/store"
)

// Archive is the bucket or directory to which the realm uploads its logs. All of its nodes need the same one.
type Archive struct {
	URL string `yaml:"url,omitempty"`
	// MountPoint must be mounted for each request to a directory. Empty selects the nearest one that is mounted, in /etc/fstab or in a mount unit.
	MountPoint string `yaml:"mount_point,omitempty"`
	// Interval separates the restore points. 0 selects the default.
	Interval time.Duration `yaml:"interval,omitempty"`
	// Packed about halves the events in the archive. It is off because uploading and reading an event then take 5 to 10 µs of CPU
	// time each, instead of almost none. Turn it on if old events are rarely replayed. See journal/columnar-encoding.md.
	Packed bool `yaml:"packed,omitempty"`
}

// Retention is the node's budget.
type Retention = store.RetentionConfig

// open does no I/O.
func (a Archive) open() (store.ArchiveConfig, error) {
	if a == (Archive{}) {
		return store.ArchiveConfig{}, nil
	}
	if a.Interval < 0 {
		return store.ArchiveConfig{}, fmt.Errorf("archive.interval %s is negative", a.Interval)
	}
	objects, err := objectstore.Open(a.URL)
	if err != nil {
		return store.ArchiveConfig{}, fmt.Errorf("archive.url: %w", err)
	}
	if a.MountPoint != "" {
		if err := objectstore.SetMountPoint(objects, a.MountPoint); err != nil {
			return store.ArchiveConfig{}, fmt.Errorf("archive.mount_point: %w", err)
		}
	}
	return store.ArchiveConfig{URL: a.URL, Store: objects, Interval: a.Interval, PacksSegments: a.Packed}, nil
}

// ValidateStorage checks the settings of the archive and of retention.
func ValidateStorage(archive Archive, retention Retention) error {
	switch {
	case retention.MaxBytes != 0 && retention.MaxBytes < store.MinRetentionBytes:
		return fmt.Errorf("retention.max_bytes %d is below the minimum of %d", retention.MaxBytes, store.MinRetentionBytes)
	case retention.MaxAge < 0:
		return fmt.Errorf("retention.max_age %s is negative", retention.MaxAge)
	}
	_, err := archive.open()
	return err
}
