package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/hoststall"
)

// addRefusedAppend adds an append to the site that realm refuses with code, from second 20 to returnTime.
func (h *testHistory) addRefusedAppend(realm string, code api.Code, returnTime time.Duration) *Operation {
	refused := h.addUnstoredAppend(&api.Error{Code: code}, nextPart)
	refused.Realm, refused.Call, refused.Return = realm, 20*time.Second, returnTime
	return refused
}

func TestRefusalNeedsAFaultThatCanCauseIt(t *testing.T) {
	const end = time.Minute
	for name, c := range map[string]struct {
		realm                string
		code                 api.Code
		fault                Fault
		isAbandoned, isValid bool
	}{
		"unavailable without a fault":            {realm: site, code: api.CodeUnavailable},
		"overloaded without a fault":             {realm: site, code: api.CodeOverloaded},
		"disk_full without a fault":              {realm: site, code: api.CodeDiskFull},
		"owner_unreachable without a fault":      {realm: hq, code: api.CodeOwnerUnreachable},
		"before a fault":                         {realm: site, code: api.CodeUnavailable, fault: Fault{Start: 22 * time.Second, End: end}},
		"long after a fault":                     {realm: site, code: api.CodeUnavailable, fault: Fault{End: 9 * time.Second}},
		"shortly after a fault":                  {realm: site, code: api.CodeUnavailable, fault: Fault{End: 10 * time.Second}, isValid: true},
		"fault of an own node":                   {realm: site, code: api.CodeUnavailable, fault: Fault{Realm: site, Node: site, End: end}, isValid: true},
		"fault of another realm":                 {realm: site, code: api.CodeUnavailable, fault: Fault{Realm: hq, End: end}},
		"fault of a worker":                      {realm: site, code: api.CodeUnavailable, fault: Fault{FailsNoNode: true, End: end}},
		"own stream while cut off":               {realm: site, code: api.CodeUnavailable, fault: Fault{BlockedLink: Link{site, hq}, End: end}},
		"own stream with a one-way link":         {realm: site, code: api.CodeUnavailable, fault: Fault{ImpairedLink: Link{site, hq}, End: end}},
		"remote stream while cut off":            {realm: hq, code: api.CodeOwnerUnreachable, fault: Fault{BlockedLink: Link{site, hq}, End: end}, isValid: true},
		"owner_unreachable for an own stream":    {realm: site, code: api.CodeOwnerUnreachable, fault: Fault{Realm: site, End: end}},
		"disk_full during another fault":         {realm: site, code: api.CodeDiskFull, fault: Fault{Realm: site, End: end}},
		"disk_full with a full disk":             {realm: site, code: api.CodeDiskFull, fault: Fault{Realm: site, FillsDisk: true, End: end}, isValid: true},
		"unavailable for an abandoned call":      {realm: site, code: api.CodeUnavailable, isAbandoned: true, isValid: true},
		"owner_unreachable for an abandoned one": {realm: hq, code: api.CodeOwnerUnreachable, isAbandoned: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTestHistory()
			h.addRefusedAppend(c.realm, c.code, 21*time.Second).IsAbandoned = c.isAbandoned
			if c.fault != (Fault{}) {
				h.manifest.Faults = []Fault{c.fault}
			}
			require.NoError(t, h.checkHistory(t).Err(), "the manifest may lack faults")
			h.manifest.HasAllFaults = true
			if report := h.checkHistory(t); c.isValid {
				require.NoError(t, report.Err())
			} else {
				require.Contains(t, report.Violations, PromiseRefusalCause)
			}
		})
	}
}

func TestOnlyARecentCPUShortageExplainsARefusal(t *testing.T) {
	for shortage, isValid := range map[time.Duration]bool{9 * time.Second: false, 10 * time.Second: true, 21 * time.Second: true, 22 * time.Second: false} {
		h := newTestHistory()
		h.manifest.HasAllFaults, h.manifest.CPUShortages = true, []time.Duration{shortage}
		refused := h.addRefusedAppend(site, api.CodeUnavailable, 21*time.Second)
		require.Equal(t, isValid, h.checkHistory(t).Err() == nil, "shortage at %v", shortage)
		refused.Error.Code = api.CodeDiskFull
		require.Contains(t, h.checkHistory(t).Violations, PromiseRefusalCause)
	}
}

func TestLateRefusalIsSkippedOnlyNearAFaultThatCanDelayIt(t *testing.T) {
	const relay, leaf = "relay", "leaf"
	for name, c := range map[string]struct {
		fault                 Fault
		hasRetries, isSkipped bool
	}{
		"fault of the receiving node":        {fault: Fault{Realm: hq, Node: hq}, isSkipped: true},
		"fault of the receiving realm":       {fault: Fault{Realm: hq}, isSkipped: true},
		"fault of unknown extent":            {isSkipped: true},
		"fault of another node":              {fault: Fault{Realm: hq, Node: "other"}},
		"fault of another node with retries": {fault: Fault{Realm: hq, Node: "other"}, hasRetries: true, isSkipped: true},
		"fault of the unreachable owner":     {fault: Fault{Realm: site}},
		"fault of a worker or a clock":       {fault: Fault{FailsNoNode: true}},
		"fault of a relay":                   {fault: Fault{Realm: relay, Node: relay}, isSkipped: true},
		"one-way link to a relay":            {fault: Fault{ImpairedLink: Link{relay, hq}}, isSkipped: true},
		"fault of a realm with one link":     {fault: Fault{Realm: leaf}},
		"one-way link to that realm":         {fault: Fault{ImpairedLink: Link{leaf, hq}}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTestHistory()
			late := h.addRefusedAppend(hq, api.CodeOwnerUnreachable, 24*time.Second)
			late.Client, late.Append.HasRetries, c.fault.End = "grpc "+hq, c.hasRetries, time.Minute
			h.manifest.Links = []Link{{site, hq}, {relay, hq}, {site, relay}, {leaf, hq}}
			h.manifest.Faults = []Fault{{BlockedLink: Link{site, hq}, End: time.Minute}, {BlockedLink: Link{site, relay}, End: time.Minute}, c.fault}
			if report := h.checkHistory(t); c.isSkipped {
				require.NoError(t, report.Err())
			} else {
				require.Contains(t, report.Violations, PromisePromptRefusal)
			}
		})
	}
}

func TestOnlyALongAndRecentHostStallExplainsARefusal(t *testing.T) {
	for name, c := range map[string]struct {
		milliseconds [][2]time.Duration
		isValid      bool
	}{
		"long before the call":  {[][2]time.Duration{{0, 10_000}}, false},
		"before the call":       {[][2]time.Duration{{0, 10_500}}, true},
		"during the call":       {[][2]time.Duration{{20_000, 30_000}}, true},
		"after the call":        {[][2]time.Duration{{21_000, 30_000}}, false},
		"short and rare stalls": {[][2]time.Duration{{12_000, 12_400}, {14_000, 14_400}, {20_000, 20_400}}, false},
		"successive stalls":     {[][2]time.Duration{{12_000, 12_300}, {12_450, 12_750}}, true},
	} {
		h := newTestHistory()
		h.manifest.HasAllFaults = true
		for _, period := range c.milliseconds {
			h.manifest.HostStalls = append(h.manifest.HostStalls, hoststall.Stall{Start: period[0] * time.Millisecond, End: period[1] * time.Millisecond})
		}
		h.addRefusedAppend(site, api.CodeUnavailable, 21*time.Second)
		require.Equal(t, c.isValid, h.checkHistory(t).Err() == nil, name)
	}
}

func TestOnlyTheStalledTimeOfACallExtendsItsRefusalDelay(t *testing.T) {
	for stallEnd, isValid := range map[time.Duration]bool{20 * time.Second: false, 21 * time.Second: false, 22 * time.Second: true} {
		h := newTestHistory()
		h.addRefusedAppend(hq, api.CodeOwnerUnreachable, 25*time.Second)
		h.manifest.Links = []Link{{site, hq}}
		h.manifest.Faults = []Fault{{BlockedLink: Link{site, hq}, End: time.Minute}}
		h.manifest.HostStalls = hoststall.Stalls{{Start: 10 * time.Second, End: stallEnd}}
		require.Equal(t, isValid, h.checkHistory(t).Err() == nil, "stall until %v", stallEnd)
	}
}
