// Command diskinterference measures how bulk I/O delays the WAL syncs of a
// realm on the same disk. Its arguments are the duration of each workload and a
// regular expression for their names. Files are created in TMPDIR.
package main

import (
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	kib, mib      = 1 << 10, 1 << 20
	walBytes      = 8 * mib
	walCount      = 4
	quorumSize    = 3
	roundInterval = time.Second / 750
	// Flags of sync_file_range.
	startWriteback, awaitWriteback = 2, 7
)

// buffer is aligned for O_DIRECT.
var buffer = must(syscall.Mmap(-1, 0, 16*mib, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE))

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

var fileCount int

// createFile returns a new file with size synced bytes.
func createFile(size, flags int) *os.File {
	fileCount++
	file := must(os.OpenFile(fmt.Sprint(fileCount), os.O_CREATE|os.O_RDWR|flags, 0o600))
	for offset := 0; offset < size; offset += 4 * kib {
		must(file.Write(buffer[offset%len(buffer):][:4*kib]))
	}
	check(file.Sync())
	return file
}

// sleepUntil is more precise than time.Sleep, which rounds up to milliseconds.
func sleepUntil(deadline time.Time) {
	for time.Until(deadline) > 0 {
		duration := syscall.NsecToTimespec(int64(time.Until(deadline)))
		_ = syscall.Nanosleep(&duration, nil)
	}
}

// measureCommits returns the sorted times in which a quorum of wals wrote and synced 4 KiB.
// A round covers all commits that are due, and each is timed from its schedule.
func measureCommits(wals []*os.File, duration time.Duration) (latencies []time.Duration) {
	synced := make(chan time.Time, walCount)
	start := time.Now()
	for due := start; due.Sub(start) < duration; {
		sleepUntil(due)
		roundStart, offset := time.Now(), int64(len(latencies)*4*kib%walBytes)
		for _, wal := range wals {
			go func() {
				must(wal.WriteAt(buffer[:4*kib], offset))
				check(syscall.Fdatasync(int(wal.Fd())))
				synced <- time.Now()
			}()
		}
		var times [walCount]time.Time
		for index := range times {
			times[index] = <-synced
		}
		for ; !due.After(roundStart); due = due.Add(roundInterval) {
			latencies = append(latencies, times[quorumSize-1].Sub(due))
		}
	}
	slices.Sort(latencies)
	return latencies
}

// workload repeats a step of stepBytes at rate bytes per second.
type workload struct {
	name            string
	stepBytes, rate int
	prepare         func(stepBytes, stepCount int) (runStep func(index int))
}

func prepareWrites(openFlags, syncFlags int, preallocates bool, syncBytes int) func(int, int) func(int) {
	return func(stepBytes, stepCount int) func(int) {
		file := createFile(0, openFlags)
		if preallocates {
			check(syscall.Fallocate(int(file.Fd()), 0, 0, int64(stepBytes*stepCount)))
		}
		return func(index int) {
			must(file.Write(buffer[:stepBytes]))
			if syncFlags != 0 {
				check(syscall.SyncFileRange(int(file.Fd()), int64(index*stepBytes), int64(stepBytes), syncFlags))
			}
			if syncBytes != 0 && (index+1)*stepBytes%syncBytes == 0 {
				check(syscall.Fdatasync(int(file.Fd())))
			}
		}
	}
}

func prepareUnlinks(stepBytes, stepCount int) func(int) {
	var names []string
	for range stepCount {
		file := createFile(stepBytes, 0)
		names = append(names, file.Name())
		check(file.Close())
	}
	return func(index int) { check(os.Remove(names[index])) }
}

func prepareTruncations(stepBytes, stepCount int) func(int) {
	file := createFile(stepBytes*stepCount, 0)
	return func(index int) { check(file.Truncate(int64((stepCount - index - 1) * stepBytes))) }
}

func prepareCreations(stepBytes, _ int) func(int) {
	directory := must(os.Open("."))
	return func(int) {
		check(createFile(stepBytes, 0).Close())
		check(directory.Sync())
	}
}

func listWorkloads() (workloads []workload) {
	add := func(name string, prepare func(int, int) func(int), rate int, sizes ...int) {
		for _, size := range sizes {
			workloads = append(workloads, workload{name, size, rate, prepare})
		}
	}
	prepareIdle := func(int, int) func(int) { return func(int) {} }
	const rate = 96 * mib
	add("idle", prepareIdle, rate, mib)
	add("fdatasync", prepareWrites(0, 0, false, 1), rate, 256*kib, mib, 16*mib)
	add("writeback", prepareWrites(0, startWriteback, false, 0), rate, 64*kib, 256*kib, mib, 4*mib)
	add("writeback+fdatasync", prepareWrites(0, startWriteback, false, 4*mib), rate, 256*kib)
	add("writeback+fallocate", prepareWrites(0, startWriteback, true, 0), rate, 256*kib)
	add("direct", prepareWrites(syscall.O_DIRECT, 0, true, 0), rate, 256*kib)
	add("awaited", prepareWrites(0, awaitWriteback, false, 0), 3*rate, 64*kib, 256*kib)
	add("idle", prepareIdle, rate, mib)
	add("create", prepareCreations, 200*kib, 4*kib)
	add("unlink", prepareUnlinks, rate, mib, 16*mib, 64*mib)
	add("truncate", prepareTruncations, rate, 256*kib, mib, 4*mib)
	return workloads
}

func (w workload) run(wals []*os.File, duration time.Duration) {
	interval := time.Second * time.Duration(w.stepBytes) / time.Duration(w.rate)
	stepCount := int(duration / interval)
	runStep := w.prepare(w.stepBytes, stepCount)
	var isDone atomic.Bool
	result := make(chan []time.Duration)
	go func() {
		latencies := measureCommits(wals, duration)
		isDone.Store(true)
		result <- latencies
	}()
	index, busy := 0, time.Duration(0)
	for start := time.Now(); index < stepCount && !isDone.Load(); index++ {
		sleepUntil(start.Add(time.Duration(index) * interval))
		stepStart := time.Now()
		runStep(index)
		busy += time.Since(stepStart)
	}
	latencies := <-result
	fmt.Printf("%-20s %6d KiB %4.0f MiB/s step %6.2f ms; commit", w.name, w.stepBytes/kib,
		float64(index*w.stepBytes)/mib/duration.Seconds(), busy.Seconds()*1000/float64(index))
	for _, percentile := range []int{50, 90, 99, 100} {
		fmt.Printf(" p%d %5.2f", percentile, latencies[(len(latencies)-1)*percentile/100].Seconds()*1000)
	}
	fmt.Println()
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: diskinterference DURATION PATTERN")
	}
	duration, pattern := must(time.ParseDuration(os.Args[1])), regexp.MustCompile(os.Args[2])
	directory := must(os.MkdirTemp("", "diskinterference"))
	defer os.RemoveAll(directory)
	check(os.Chdir(directory))
	must(rand.Read(buffer))
	var wals []*os.File
	for range walCount {
		wals = append(wals, createFile(walBytes, 0))
	}
	for _, workload := range listWorkloads() {
		if pattern.MatchString(workload.name) {
			workload.run(wals, duration)
		}
	}
}
