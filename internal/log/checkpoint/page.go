package checkpoint

import (
	"sort"

	"github.com/kolvana/realmlog/internal/base/bincodec"
)

const (
	pageFormat = 1
	// pageBytes is the size from which a page takes no further record.
	pageBytes       = 8 << 10
	restartInterval = 16
)

type record struct {
	key   string
	value []byte
}

// pageBuilder encodes records in ascending order of keys. A record has the count of bytes to remove from the end of the
// previous key, twice the count to append plus one if it has a value, those bytes and the value.
type pageBuilder struct {
	payload []byte
	lastKey string
}

func (b *pageBuilder) addRecord(added record) {
	if len(b.payload) == 0 {
		b.lastKey = ""
	}
	sharedLength := 0
	for sharedLength < min(len(added.key), len(b.lastKey)) && added.key[sharedLength] == b.lastKey[sharedLength] {
		sharedLength++
	}
	suffix := added.key[sharedLength:]
	b.payload = append(appendNumbers(b.payload, uint64(len(b.lastKey)-sharedLength), uint64(2*len(suffix)+min(1, len(added.value)))), suffix...)
	if len(added.value) > 0 {
		b.payload = bincodec.AppendBytes(b.payload, added.value)
	}
	b.lastKey = added.key
}

func (b *pageBuilder) isFull() bool { return len(b.payload) >= pageBytes }

// finishPage returns the encoded page and starts the next one.
func (b *pageBuilder) finishPage() []byte {
	encoded := bincodec.EncodeEnvelope(pageFormat, b.payload)
	b.payload = b.payload[:0]
	return encoded
}

// page is decoded records in ascending order. Its values share memory with the encoded form.
type page []record

// pageScanner decodes the records of a page in order.
type pageScanner struct {
	reader     bincodec.Reader
	key, value []byte
}

func (s *pageScanner) readRecord() bool {
	if s.reader.Len() == 0 {
		return false
	}
	removedCount, header := s.reader.Uvarint(), s.reader.Uvarint()
	if removedCount > uint64(len(s.key)) || header/2 > uint64(s.reader.Len()) {
		s.reader.Fail()
		return false
	}
	s.key, s.value = append(s.key[:len(s.key)-int(removedCount)], s.reader.Raw(int(header/2))...), nil
	if header%2 == 1 {
		s.value = s.reader.Bytes()
	}
	return s.reader.Err() == nil
}

// indexedPage keeps a page encoded, because decoded records take several times as much memory.
type indexedPage struct {
	payload []byte
	// restarts has one item for each restartInterval records.
	restarts []restart
}

// restart is the state of a pageScanner before a record.
type restart struct {
	previousKey string
	offset      int
}

func indexPage(encoded []byte) (indexed indexedPage, err error) {
	indexed.payload, err = bincodec.DecodeEnvelope(encoded, pageFormat)
	if err != nil {
		return indexedPage{}, err
	}
	indexed.restarts = []restart{{}}
	scanner := pageScanner{reader: *bincodec.NewReader(indexed.payload)}
	for count := 1; scanner.readRecord(); count++ {
		if count%restartInterval == 0 {
			indexed.restarts = append(indexed.restarts, restart{previousKey: string(scanner.key), offset: len(indexed.payload) - scanner.reader.Len()})
		}
	}
	return indexed, scanner.reader.Finish()
}

// decodeFrom returns up to maxCount records from key on.
func (p indexedPage) decodeFrom(key string, maxCount int) (records page) {
	if len(p.restarts) == 0 {
		return nil
	}
	start := p.restarts[sort.Search(len(p.restarts)-1, func(index int) bool { return p.restarts[index+1].previousKey >= key })]
	scanner := pageScanner{reader: *bincodec.NewReader(p.payload[start.offset:]), key: []byte(start.previousKey)}
	for len(records) < maxCount && scanner.readRecord() {
		if string(scanner.key) >= key {
			records = append(records, record{key: string(scanner.key), value: scanner.value})
		}
	}
	return records
}

func (p indexedPage) countBytes() int {
	const restartOverheadBytes = 48
	byteCount := cap(p.payload)
	for _, start := range p.restarts {
		byteCount += restartOverheadBytes + len(start.previousKey)
	}
	return byteCount
}
