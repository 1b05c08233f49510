package main

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/kolvana/realmlog/api"
)

const hashBytes = 8

// pebbleIndex has one key per event, without a value: the hash, then the
// position, so that colliding hashes coexist. The filters cover the hash only.
type pebbleIndex struct {
	database *pebble.DB
	// iterator is reused between two batches. Unlike Get, it uses the filters of the last level.
	iterator *pebble.Iterator
	key      []byte
}

func openPebbleIndex(directory string) (idIndex, error) {
	comparer := *pebble.DefaultComparer
	comparer.Split = func(key []byte) int { return min(len(key), hashBytes) }
	options := &pebble.Options{
		Comparer: &comparer, DisableWAL: true, MemTableSize: 64 << 20, CacheSize: 256 << 20, FormatMajorVersion: pebble.FormatNewest,
		CompactionConcurrencyRange: func() (int, int) { return 1, 4 },
	}
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	database, err := pebble.Open(directory, options)
	return &pebbleIndex{database: database}, err
}

func (p *pebbleIndex) closeIterator() error {
	iterator := p.iterator
	if p.iterator = nil; iterator == nil {
		return nil
	}
	return iterator.Close()
}

func (p *pebbleIndex) insertHashes(first api.Position, hashes []uint64) error {
	batch := p.database.NewBatch()
	defer batch.Close()
	for offset, hash := range hashes {
		p.key = binary.AppendUvarint(binary.BigEndian.AppendUint64(p.key[:0], hash), uint64(first)+uint64(offset))
		if err := batch.Set(p.key, nil, nil); err != nil {
			return err
		}
	}
	return errors.Join(p.closeIterator(), batch.Commit(pebble.NoSync))
}

func (p *pebbleIndex) findHash(hash uint64) (positions []api.Position, err error) {
	if p.iterator == nil {
		if p.iterator, err = p.database.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return nil, err
		}
	}
	p.key = binary.BigEndian.AppendUint64(p.key[:0], hash)
	for valid := p.iterator.SeekPrefixGE(p.key); valid; valid = p.iterator.Next() {
		position, _ := binary.Uvarint(p.iterator.Key()[hashBytes:])
		positions = append(positions, api.Position(position))
	}
	return positions, p.iterator.Error()
}

func (p *pebbleIndex) close() error {
	return errors.Join(p.closeIterator(), p.database.Flush(), p.database.Close())
}
