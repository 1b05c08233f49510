package checkpoint

import (
	"slices"
	"strings"
)

// A table stores the fingerprints of a stream in groups. The key of a group is that of its highest fingerprint, and its value has
// the others. So they take 8 bytes each and zstd stores them verbatim, which makes their blocks cheap to decode.
const (
	fingerprintBytes = 8
	maxGroupBytes    = 64 * fingerprintBytes
)

// splitFingerprintKey returns an empty fingerprint for the key of any other record.
func splitFingerprintKey(key string) (prefix, fingerprint string) {
	nameLength := strings.IndexByte(key, 0)
	if key >= seriesPrefix || nameLength < 0 || !strings.HasPrefix(key[nameLength:], fingerprintInfix) {
		return key, ""
	}
	return key[:nameLength+len(fingerprintInfix)], key[nameLength+len(fingerprintInfix):]
}

// hasFingerprint reports whether a group has the fingerprint of key.
func (t *table) hasFingerprint(key string) (bool, error) {
	records, err := t.readFrom(key, 1, readAlone)
	prefix, fingerprint := splitFingerprintKey(key)
	if len(records) == 0 || !strings.HasPrefix(records[0].key, prefix) {
		return false, err
	}
	for stored := range slices.Chunk(records[0].value, fingerprintBytes) {
		if string(stored) == fingerprint {
			return true, nil
		}
	}
	return records[0].key == key, nil
}

// expandGroups returns the records of source with one for each fingerprint.
func expandGroups(source pageSource) pageSource {
	return func() (expanded page, _ error) {
		records, err := source()
		for _, next := range records {
			if prefix, fingerprint := splitFingerprintKey(next.key); fingerprint != "" {
				for stored := range slices.Chunk(next.value, fingerprintBytes) {
					expanded = append(expanded, record{key: prefix + string(stored)})
				}
				next.value = nil
			}
			expanded = append(expanded, next)
		}
		return expanded, err
	}
}

// groupingWriter is a tableWriter that groups the records of single fingerprints, and drops repeated ones.
type groupingWriter struct {
	table tableWriter
	// group has no key unless it awaits more fingerprints.
	group record
}

func (w *groupingWriter) addRecord(added record) error {
	prefix, fingerprint := splitFingerprintKey(added.key)
	switch {
	case added.key == w.group.key:
		return nil
	case fingerprint != "" && strings.HasPrefix(w.group.key, prefix) && len(w.group.value)+fingerprintBytes < maxGroupBytes:
		w.group.key, w.group.value = added.key, append(w.group.value, w.group.key[len(prefix):]...)
		return nil
	}
	if err := w.writeGroup(); err != nil || fingerprint != "" {
		w.group.key = added.key
		return err
	}
	return w.table.addRecord(added)
}

func (w *groupingWriter) writeGroup() error {
	group := w.group
	if w.group = (record{value: group.value[:0]}); group.key == "" {
		return nil
	}
	return w.table.addRecord(group)
}

func (w *groupingWriter) finishTable() (tableRoot, error) {
	if err := w.writeGroup(); err != nil {
		return tableRoot{}, err
	}
	return w.table.finishTable()
}
