package plan

import (
	"math"
	"time"
)

const (
	// FollowerWeight is the cost of copying a byte from a peer, relative to a primary's cost for it. See journal/stragglers.md.
	FollowerWeight = 0.25
	// loadSmoothingTime is the time constant of a LoadMeter. It covers a probe of the background.Controller.
	loadSmoothingTime = 2 * time.Second
	// Below minMeasuredCores, the cost of the transfers is mostly that of live events.
	minMeasuredCores = 0.1
	// A node is saturated if its transfers use saturatedShare of what they are allowed. Indexing takes up to a fifth.
	saturatedShare = 0.65
	// speedLifetime is how long an idle node keeps its last speed.
	speedLifetime = time.Minute
)

// LoadReport says how fast a node can store backlogs. A field is 0 if it is unknown.
type LoadReport struct {
	// BytesPerCoreSecond is the LoadTotals.WorkBytes per second of LoadTotals.Cost.
	BytesPerCoreSecond uint64
	// UsedMillicores is the recent use of the background.Scheduler by transfers, and AllowedMillicores what its limit and other work leave to them.
	UsedMillicores, AllowedMillicores uint64
	// FreeBytes is the disk space above the reserve.
	FreeBytes uint64
}

// isSaturated reports whether the node, rather than its links, limits its transfers.
func (l LoadReport) isSaturated() bool {
	return l.UsedMillicores > 0 && float64(l.UsedMillicores) >= saturatedShare*float64(l.AllowedMillicores)
}

// LoadTotals is the input of a LoadMeter.
type LoadTotals struct {
	// WorkBytes counts the bytes that the node has stored as a primary, and FollowerWeight times those from peers.
	WorkBytes float64
	// Cost is the time that the background.Scheduler has charged to transfers. It includes waits for a core and for the disk.
	Cost time.Duration
	// OtherCost is that of the classes that keep their share beside transfers.
	OtherCost time.Duration
	// AllowedCores and FreeBytes are current values.
	AllowedCores float64
	FreeBytes    uint64
}

// LoadMeter derives a node's LoadReport from exponential moving averages. The zero value is ready to use.
type LoadMeter struct {
	previous                                    LoadTotals
	previousAt, measuredAt                      time.Time
	workBytesPerSecond, usedCores, allowedCores float64
	bytesPerCoreSecond                          float64
}

// Update returns the report at now.
func (m *LoadMeter) Update(now time.Time, totals LoadTotals) LoadReport {
	if m.previousAt.IsZero() {
		m.previous, m.previousAt, m.allowedCores = totals, now, totals.AllowedCores
	}
	if seconds := now.Sub(m.previousAt).Seconds(); seconds > 0 {
		weight := 1 - math.Exp(-seconds/loadSmoothingTime.Seconds())
		m.workBytesPerSecond += weight * ((totals.WorkBytes-m.previous.WorkBytes)/seconds - m.workBytesPerSecond)
		m.usedCores += weight * ((totals.Cost-m.previous.Cost).Seconds()/seconds - m.usedCores)
		otherCores := (totals.OtherCost - m.previous.OtherCost).Seconds() / seconds
		m.allowedCores += weight * (max(totals.AllowedCores-otherCores, totals.AllowedCores/2) - m.allowedCores)
		m.previous, m.previousAt = totals, now
	}
	if m.usedCores >= minMeasuredCores {
		m.bytesPerCoreSecond, m.measuredAt = m.workBytesPerSecond/m.usedCores, now
	} else if now.Sub(m.measuredAt) > speedLifetime {
		m.bytesPerCoreSecond = 0
	}
	return LoadReport{
		BytesPerCoreSecond: uint64(m.bytesPerCoreSecond), FreeBytes: totals.FreeBytes,
		UsedMillicores: uint64(1000 * m.usedCores), AllowedMillicores: uint64(1000 * m.allowedCores),
	}
}
