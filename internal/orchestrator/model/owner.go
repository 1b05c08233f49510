package model

import "github.com/kolvana/realmlog/internal/orchestrator/partition"

// LocateAtOwner returns the stream in which the realm of partitions records the want, taint or backfill that has id in realm.
func (k Kind) LocateAtOwner(realm, id, partitions string) string {
	if owner := partition.Realm(partitions); owner != "" && owner != realm {
		return k.Stream(owner, ImportedID(realm, id))
	}
	return k.Stream(realm, id)
}

// FindIDConflict returns a message if the owner of partitions has a request for other partitions under the
// same id, which realm has lost in a restore. The owner does not act on the later request.
func (r Reader) FindIDConflict(kind Kind, realm, id, partitions string) (message string, err error) {
	ownerStream := kind.LocateAtOwner(realm, id, partitions)
	if ownerStream == kind.Stream(realm, id) {
		return "", nil
	}
	first, found, err := r.ReadEvent(ownerStream, 0)
	if !found {
		return "", err
	}
	earlier, err := Decode[struct{ Partition string }](first)
	if err != nil || earlier.Partition == partitions {
		return "", checkFormat(first)
	}
	return DescribeIDConflict(kind, id, earlier.Partition), nil
}

// DescribeIDConflict returns the message of FindIDConflict.
func DescribeIDConflict(kind Kind, id, earlierPartitions string) string {
	return FormatMessage("realm %q has an earlier %s %q for %.255s; use another id", partition.Realm(earlierPartitions), kind, id, earlierPartitions)
}
