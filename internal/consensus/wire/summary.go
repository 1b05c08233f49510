package wire

import "github.com/kolvana/realmlog/internal/base/bincodec"

// EntryID identifies a Raft entry, and the log that ends with it.
type EntryID struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// After reports whether the log that ends with e is more up to date than the one that ends with other.
func (e EntryID) After(other EntryID) bool {
	return e.Term > other.Term || e.Term == other.Term && e.Index > other.Index
}

// Summary is what a node needs to know of its WAL to vote safely after it has lost the last records.
type Summary struct {
	Version   DiskVersion
	Term      uint64
	LastEntry EntryID
}

// AppendSummary appends the encoding of summary.
func AppendSummary(buffer []byte, summary Summary) []byte {
	return appendUvarints(buffer, summary.Version.Epoch, summary.Version.Counter, summary.Term, summary.LastEntry.Term, summary.LastEntry.Index)
}

// DecodeSummary reverses AppendSummary.
func DecodeSummary(data []byte) (Summary, error) {
	reader := bincodec.NewReader(data)
	summary := Summary{
		Version:   DiskVersion{Epoch: reader.Uvarint(), Counter: reader.Uvarint()},
		Term:      reader.Uvarint(),
		LastEntry: EntryID{Term: reader.Uvarint(), Index: reader.Uvarint()},
	}
	return summary, reader.Finish()
}
