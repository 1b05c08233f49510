// Command pebbleids compares Pebble with the sorted runs of package index as the
// event ID index. journal/event-id-index.md has the results.
//
//	go run . -index pebble|runs -workload apply|rebuild -keys 30000000
package main

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
)

// idIndex maps hashes of event IDs to candidate positions.
type idIndex interface {
	// insertHashes adds the hashes of the next positions, from first on.
	insertHashes(first api.Position, hashes []uint64) error
	findHash(hash uint64) ([]api.Position, error)
	close() error
}

var openers = map[string]func(directory string) (idIndex, error){"pebble": openPebbleIndex, "runs": openRunIndex}

// batchKeys is the count of events in one group commit.
const batchKeys = 250

func computeHash(position api.Position) uint64 {
	var id [8]byte
	binary.LittleEndian.PutUint64(id[:], uint64(position))
	return xxh3.Hash(id[:])
}

// insertKeys returns the count of false candidates for the keys that it looks up before inserting them.
func insertKeys(target idIndex, keyCount int, withLookups bool) (falseCount int, err error) {
	var hashes [batchKeys]uint64
	for first := api.Position(1); int(first) <= keyCount; first += batchKeys {
		for offset := range hashes {
			hashes[offset] = computeHash(first + api.Position(offset))
			if withLookups {
				positions, err := target.findHash(hashes[offset])
				if err != nil {
					return 0, err
				}
				falseCount += len(positions)
			}
		}
		if err := target.insertHashes(first, hashes[:]); err != nil {
			return 0, err
		}
	}
	return falseCount, nil
}

// verifySample looks up about 100,000 of the inserted keys.
func verifySample(target idIndex, keyCount int) error {
	for position := api.Position(1); int(position) <= keyCount; position += api.Position(keyCount/100_000 + 1) {
		positions, err := target.findHash(computeHash(position))
		if err != nil {
			return err
		}
		if !slices.Contains(positions, position) {
			return fmt.Errorf("the ID of position %d has the candidates %v", position, positions)
		}
	}
	return nil
}

func readUsage() (cpuTime time.Duration, peakMiB int64) {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		panic(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Maxrss >> 10
}

func sumFileSizes(directory string) (byteCount int64, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return 0, err
		}
		byteCount += info.Size()
	}
	return byteCount, err
}

func measureIndex(name, workload string, keyCount int) error {
	if openers[name] == nil || workload != "apply" && workload != "rebuild" || keyCount <= 0 || keyCount%batchKeys != 0 {
		return fmt.Errorf("-index %q, -workload %q or -keys %d is invalid; see -help", name, workload, keyCount)
	}
	directory, err := os.MkdirTemp("", "pebbleids")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	target, err := openers[name](directory)
	if err != nil {
		return err
	}
	startTime := time.Now()
	startCPU, _ := readUsage()
	falseCount, err := insertKeys(target, keyCount, workload == "apply")
	elapsed := time.Since(startTime)
	cpuTime, peakMiB := readUsage()
	if err := errors.Join(err, verifySample(target, keyCount), target.close()); err != nil {
		return err
	}
	diskBytes, err := sumFileSizes(directory)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(map[string]any{
		"index": name, "workload": workload, "keys": keyCount, "keys_per_s": int(float64(keyCount) / elapsed.Seconds()),
		"cpu_ns_per_key": int(cpuTime-startCPU) / keyCount, "disk_bytes_per_key": float32(diskBytes) / float32(keyCount),
		"peak_rss_mib": peakMiB, "false_candidates": falseCount,
	})
}

func main() {
	name := flag.String("index", "runs", "pebble or runs")
	workload := flag.String("workload", "apply", "apply looks up each key before inserting it; rebuild only inserts")
	keyCount := flag.Int("keys", 30_000_000, "count of keys, a multiple of 250")
	flag.Parse()
	if err := measureIndex(*name, *workload, *keyCount); err != nil {
		log.Fatal(err)
	}
}
