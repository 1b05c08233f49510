package disk

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/google/uuid"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

const (
	identityName    = "identity"
	identityVersion = 1
)

type identityStatus int

const (
	identityMissing identityStatus = iota
	identityCorrupt
	identityValid
)

func (d *Disk) checkOwner(realm, node string) error {
	if realm == d.options.Realm && node == d.options.Node {
		return nil
	}
	return fmt.Errorf("directory %s belongs to node %q of realm %q, but this is node %q of realm %q; correct data_dir",
		d.options.Directory, node, realm, d.options.Node, d.options.Realm)
}

func (d *Disk) checkIdentity() (identityStatus, error) {
	data, err := vfs.SalvageFile(d.options.FS, d.joinPath(identityName))
	if err == nil {
		data, err = bincodec.DecodeEnvelope(data, identityVersion)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return identityMissing, nil
	case errors.Is(err, bincodec.ErrCorrupt), errors.Is(err, vfs.ErrUnreadable):
		return identityCorrupt, nil
	case err != nil:
		return 0, fmt.Errorf("read %s: %w", d.joinPath(identityName), err)
	}
	reader := bincodec.NewReader(data)
	return identityValid, d.checkOwner(reader.Text(), reader.Text())
}

// checkStamp creates the identity file if necessary, and marks stored as a copy
// if the WAL was written beside another one.
func (d *Disk) checkStamp(stored *wire.Record, identity identityStatus) error {
	path := d.joinPath(identityName)
	if identity != identityValid {
		content := bincodec.AppendBytes(bincodec.AppendBytes(nil, d.options.Realm), d.options.Node)
		if err := vfs.WriteFileAtomic(d.options.FS, path, bincodec.EncodeEnvelope(identityVersion, content)); err != nil {
			return err
		}
	}
	stamp, err := d.options.FS.Stamp(path)
	if err != nil {
		return err
	}
	// The new stamp and the flag reach the WAL together, in the next State.
	state, current := stored.State, fmt.Sprintf("%d:%d", stamp.Inode, stamp.BirthNanos)
	if state.Stamp != current {
		state.Stamp = current
		markDamage(state, wire.DamageCopy)
		if state.RealmID != uuid.Nil {
			d.options.Logger.Warn("the data directory is a copy and may be old; this node votes once its peers have verified it")
		}
	}
	return nil
}
