package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
)

const (
	// waitSampleInterval is long, because a node stops its goroutines for part of each sample.
	waitSampleInterval = 5 * time.Second
	// cpuProfileSeconds is the length of each CPU profile.
	cpuProfileSeconds = 10
	// heapProfileInterval counts CPU profiles.
	heapProfileInterval = 3
)

// WaitSample counts the transfers into the mirrors of one node by their state.
type WaitSample struct {
	At     time.Time      `json:"at"`
	Counts map[string]int `json:"counts"`
}

// transferStates has, in order of precedence, a part of a function name and the state of a transfer that is within that function.
var transferStates = [][2]string{
	{"background.(*Scheduler).acquireSlot", "background_scheduler"},
	{"sync.runtime_Semacquire", "lock"},
	{"/base/vfs.", "disk"},
	{"transfer.(*Receiver)", "computing"},
	{").Write", "output"},
	{").Read", "input"},
}

// countTransferStates reads a goroutine profile in text form.
func countTransferStates(profile string) map[string]int {
	counts := map[string]int{}
	_, profile, _ = strings.Cut(profile, "\n")
	for stack := range strings.SplitSeq(profile, "\n\n") {
		countText, _, _ := strings.Cut(stack, " @")
		count, err := strconv.Atoi(countText)
		if err != nil || !strings.Contains(stack, "/transfer.Fetch") {
			continue
		}
		source, state := "peer", "other"
		if strings.Contains(stack, "fetchFromLink") {
			source = "link"
		}
		for _, candidate := range transferStates {
			if strings.Contains(stack, candidate[0]) {
				state = candidate[1]
				break
			}
		}
		counts[source+"_"+state] += count
	}
	return counts
}

// addMeanWaits adds the mean of each count during interval to totals.
func (h NodeHistory) addMeanWaits(totals map[string]float64, interval Interval) {
	sums, sampleCount := map[string]int{}, 0
	for _, sample := range h.Waits {
		if !interval.contains(sample.At) {
			continue
		}
		sampleCount++
		for state, count := range sample.Counts {
			sums[state] += count
		}
	}
	for state, sum := range sums {
		totals[state] = divide(totals[state]+divide(sum, sampleCount), 1)
	}
}

// startNodeProfiler writes profiles of node to directory and records history.Waits, until stop is called. It skips
// those that the node does not return. A file is named after the node and the time of day, in UTC, at which it begins.
func (r *run) startNodeProfiler(node *fleet.Node, directory string, history *NodeHistory) (stop func()) {
	profileClient := r.credentials.NewHTTPClient(&http.Transport{DisableKeepAlives: true})
	fetchProfile := func(ctx context.Context, query string) ([]byte, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL("/debug/pprof/"+query), nil)
		if err != nil {
			return nil, err
		}
		response, err := profileClient.Do(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return nil, fmt.Errorf("profile %s has status %d", query, response.StatusCode)
		}
		return io.ReadAll(response.Body)
	}
	saveProfile := func(ctx context.Context, query, kind string) error {
		path := filepath.Join(directory, fmt.Sprintf("%s-%s.%s.pprof", node.Name, time.Now().UTC().Format("150405"), kind))
		profile, err := fetchProfile(ctx, query)
		if err != nil {
			return notify.Sleep(ctx, time.Second)
		}
		return os.WriteFile(path, profile, 0o644)
	}
	stopWaits := r.startPeriodicTask(waitSampleInterval, func(ctx context.Context) {
		if profile, err := fetchProfile(ctx, "goroutine?debug=1"); err == nil {
			history.Waits = append(history.Waits, WaitSample{At: time.Now(), Counts: countTransferStates(string(profile))})
		}
	})
	stopProfiles := r.startTask(func(ctx context.Context) error {
		err := os.MkdirAll(directory, 0o755)
		for count := 1; err == nil; count++ {
			err = saveProfile(ctx, fmt.Sprint("profile?seconds=", cpuProfileSeconds), "cpu")
			if err == nil && count%heapProfileInterval == 0 {
				err = saveProfile(ctx, "heap", "heap")
			}
		}
		return err
	})
	return func() {
		stopWaits()
		stopProfiles()
	}
}

// observeHQNode records the history of node until stop is called.
func (r *run) observeHQNode(node *fleet.Node, profileDirectory string, history *NodeHistory) (stop func()) {
	stopMonitor := r.startNodeMonitor(node, history)
	if profileDirectory == "" {
		return stopMonitor
	}
	stopProfiler := r.startNodeProfiler(node, profileDirectory, history)
	return func() {
		stopMonitor()
		stopProfiler()
	}
}
