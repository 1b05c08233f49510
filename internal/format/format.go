// Package format numbers what nodes exchange and replicate, so that two consecutive releases can work together.
//
// A process supports a Range of versions. A connection uses the highest version that both of its
// ends offer. A realm commits a version once all of its members support it, and only then uses
// the commands, events and snapshots of that version.
package format

import (
	"errors"
	"fmt"
)

// ErrIncompatible reports two ranges that do not overlap.
var ErrIncompatible = errors.New("incompatible releases")

// Version identifies a set of commands, events, messages and encodings. Each version includes the earlier ones.
type Version uint8

// Versions.
const (
	V1 Version = iota + 1
	V2
	V3
	V4

	// Oldest and Newest bound the versions that this release supports on connections. It reads stored data from V1 on.
	Oldest = V2
	Newest = V4
)

// Range is the versions from Min to Max. The zero Range stands for V1 alone,
// because a process that supports only V1 announces no range.
type Range struct {
	Min Version `json:"min"`
	Max Version `json:"max"`
}

// Supported returns the versions that this release supports.
func Supported() Range { return Range{Min: Oldest, Max: Newest} }

func (r Range) normalize() Range { return Range{Min: max(r.Min, V1), Max: max(r.Max, V1)} }

// Highest returns the highest version in r.
func (r Range) Highest() Version { return r.normalize().Max }

// Negotiate returns the highest version that is in both r and remote.
func (r Range) Negotiate(remote Range) (Version, error) {
	r, remote = r.normalize(), remote.normalize()
	highest, required := min(r.Max, remote.Max), max(r.Min, remote.Min)
	if highest < required {
		return 0, fmt.Errorf("%w: one end requires format version %d, but the other supports at most version %d; upgrade the node with the older release", ErrIncompatible, required, highest)
	}
	return highest, nil
}
