package directory

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io/fs"
	"log/slog"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/internal/base/vfs"
	pb "github.com/kolvana/realmlog/internal/directory/directorypb"
)

// FileName is the name of Config.Path in a data directory. The file has the SHA-256 of a pb.Batch, and then that batch.
const FileName = "directory.pb"

// readSavedRecords returns nil for a damaged file, because an error would keep the node from getting the records again.
func (d *Directory) readSavedRecords() []*record {
	authority, records, err := readFile(d.config.FS, d.config.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Error("the saved revocations and users are ignored; this node gets them again from its peers and links", "path", d.config.Path, "error", err)
	}
	if authority != d.config.Authority {
		records = slices.DeleteFunc(records, func(r *record) bool { return r.entry.GetRevocation() == nil })
	}
	return records
}

func readFile(filesystem vfs.FS, path string) (authority string, records []*record, err error) {
	content, err := vfs.ReadFile(filesystem, path)
	if err != nil {
		return "", nil, err
	}
	encoded := content[min(sha256.Size, len(content)):]
	if checksum := sha256.Sum256(encoded); !bytes.HasPrefix(content, checksum[:]) {
		return "", nil, errors.New("the checksum does not match")
	}
	batch := new(pb.Batch)
	if err := proto.Unmarshal(encoded, batch); err != nil {
		return "", nil, err
	}
	records, err = decodeBatch(batch)
	return batch.Authority, records, err
}

// saveRecords makes the applied records durable. It follows their enforcement, which a full disk must not delay.
func (d *Directory) saveRecords() error {
	d.saveMutex.Lock()
	defer d.saveMutex.Unlock()
	revision := d.readRevision()
	if revision == d.savedRevision {
		return nil
	}
	encoded, err := proto.Marshal(encodeBatch(d.config.Authority, d.listRecords()))
	if err == nil {
		checksum := sha256.Sum256(encoded)
		err = vfs.WriteFileAtomic(d.config.FS, d.config.Path, append(checksum[:], encoded...))
	}
	if err == nil {
		d.savedRevision = revision
	} else if !d.hasSaveFailure {
		slog.Error("the revocations and users from headquarters are in effect, but were not saved; retrying", "error", err)
	}
	d.hasSaveFailure = err != nil
	return err
}
