package index

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
)

// runFormatVersion 2 changed only the sections for IDs, so a run of version 1 without them is valid.
const runFormatVersion = 2

// errObsoleteIDFormat has the remedy of damage: the run is rebuilt from the log.
var errObsoleteIDFormat = fmt.Errorf("the event IDs have format version 1, which is rebuilt in the same way as %w", bincodec.ErrCorrupt)

var errOtherIDKey = fmt.Errorf("the event IDs were hashed with another key or none, which is rebuilt in the same way as %w", bincodec.ErrCorrupt)

// section is a sequence of pages in a run file. A run without IDs has only a tree.
type section int

// The sections in file order.
const (
	treeSection section = iota
	blockSection
	idSection
	fenceSection
	idFilterSection
	streamFilterSection
	footerSection
)

// footer is the last page of a run file.
type footer struct {
	extent
	// chainHash is the log's hash at last. It ties the run to one history.
	chainHash     event.ChainHash
	treePageCount int
	streamCount   int
	// commonPrefix is shared by the names of all streams in the run.
	commonPrefix string
	// These counts are 0 if the run has no IDs. blockCount is the length of the block table.
	streamFilterBlocks, blockCount, idPageCount int
	// idKey is zero if the run has no IDs, or was written by a release that hashed them without a key.
	idKey IDKey
}

func (f *footer) hasIDs() bool { return f.streamFilterBlocks > 0 }

// hasIDFilter is false for a large run that was merged from runs whose filters were not resident.
func (f *footer) hasIDFilter() bool { return f.hasIDs() && f.countEvents() <= maxRunEvents }

func (f *footer) countSectionPages(target section) int {
	switch {
	case target == treeSection:
		return f.treePageCount
	case target == blockSection:
		return countWordPages(f.blockCount)
	case target == idSection:
		return f.idPageCount
	case target == fenceSection:
		return countWordPages(f.idPageCount)
	case target == idFilterSection && f.hasIDFilter():
		return countWordPages(countIDFilterBlocks(f.countEvents()) * filterBlockWords)
	case target == streamFilterSection:
		return countWordPages(f.streamFilterBlocks * filterBlockWords)
	}
	return 0
}

// findSection returns the number of the first page of target.
func (f *footer) findSection(target section) (pageNumber int) {
	for previous := range target {
		pageNumber += f.countSectionPages(previous)
	}
	return pageNumber
}

// countPages does not count the footer.
func (f *footer) countPages() int { return f.findSection(footerSection) }

func (f *footer) computeSalt() uint32 {
	return binary.LittleEndian.Uint32(f.chainHash[:]) ^ uint32(f.first)*0x9e3779b1
}

func (f *footer) encode() []byte {
	payload := event.AppendMark(nil, event.Mark{Position: f.last, Hash: f.idKey.maskChainHash(f.chainHash)})
	for _, count := range []int{f.countEvents(), f.treePageCount, f.streamCount, f.streamFilterBlocks} {
		payload = binary.AppendUvarint(payload, uint64(count))
	}
	payload = bincodec.AppendBytes(payload, f.commonPrefix)
	payload = binary.AppendUvarint(binary.AppendUvarint(payload, uint64(f.blockCount)), uint64(f.idPageCount))
	payload = append(payload, f.idKey[:]...)
	padding := make([]byte, pageBytes-len(bincodec.EncodeEnvelope(runFormatVersion, payload)))
	return bincodec.EncodeEnvelope(runFormatVersion, append(payload, padding...))
}

func decodeFooter(page []byte) (footer, error) {
	payload, err := bincodec.DecodeEnvelope(page, runFormatVersion)
	if err != nil {
		return footer{}, err
	}
	reader := bincodec.NewReader(payload)
	readCount := func() int { return int(min(reader.Uvarint(), math.MaxInt32)) }
	mark, eventCount := event.ReadMark(reader), readCount()
	result := footer{
		extent:        extent{first: mark.Position + 1 - api.Position(eventCount), last: mark.Position},
		treePageCount: readCount(), streamCount: readCount(), streamFilterBlocks: readCount(), commonPrefix: reader.Text(),
		blockCount: readCount(), idPageCount: readCount(),
	}
	for index := range result.idKey {
		result.idKey[index] = reader.Byte()
	}
	result.chainHash = result.idKey.maskChainHash(mark.Hash)
	if reader.Err() != nil || eventCount == 0 || eventCount > maxUnfilteredRunEvents || result.treePageCount == 0 ||
		max(result.streamCount, result.blockCount) > min(eventCount, maxRunEvents) || len(result.commonPrefix) > MaxNameBytes {
		return footer{}, errMalformedPage
	}
	if result.hasIDs() && result.blockCount == 0 {
		return footer{}, errObsoleteIDFormat
	}
	return result, nil
}
