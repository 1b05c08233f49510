package export

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/internal/replay"
)

// scope is a set of streams.
type scope struct {
	Prefixes []string `json:"prefixes,omitempty"`
	Streams  []string `json:"streams,omitempty"`
	// OmitsPages excludes the pages of checkpoints, which contain events of every stream. It needs format version 4.
	OmitsPages bool `json:"omits_pages,omitempty"`
}

// hasPrefix reports whether s has every stream that starts with name.
func (s *scope) hasPrefix(name string) bool {
	for _, prefix := range s.Prefixes {
		if strings.HasPrefix(name, prefix) {
			return true
		}
	}
	return false
}

func (s *scope) hasStream(stream string) bool {
	return (s.hasPrefix(stream) || slices.Contains(s.Streams, stream)) && (!s.OmitsPages || replay.FindRequiredPrefix(stream) == stream)
}

// overlapsPrefix reports whether a stream of s can start with prefix.
func (s *scope) overlapsPrefix(prefix string) bool {
	return slices.ContainsFunc(s.Prefixes, func(own string) bool { return overlaps(own, prefix) }) ||
		slices.ContainsFunc(s.Streams, func(stream string) bool { return strings.HasPrefix(stream, prefix) })
}

func (s *scope) isEmpty() bool { return len(s.Prefixes)+len(s.Streams) == 0 }

func (s *scope) equals(other *scope) bool {
	return slices.Equal(s.Prefixes, other.Prefixes) && slices.Equal(s.Streams, other.Streams) && s.OmitsPages == other.OmitsPages
}

// split returns the prefixes and streams of s that other has entirely, and the rest.
func (s *scope) split(other *scope) (inside, outside scope) {
	inside.Prefixes, outside.Prefixes = splitNames(s.Prefixes, other.hasPrefix)
	inside.Streams, outside.Streams = splitNames(s.Streams, other.hasStream)
	return inside, outside
}

func splitNames(names []string, isInside func(string) bool) (inside, outside []string) {
	for _, name := range names {
		if isInside(name) {
			inside = append(inside, name)
		} else {
			outside = append(outside, name)
		}
	}
	return inside, outside
}

func (s *scope) intersect(other *scope) scope {
	first, _ := s.split(other)
	second, _ := other.split(s)
	common := first.unite(second)
	common.OmitsPages = s.OmitsPages || other.OmitsPages
	return common
}

func (s *scope) unite(other scope) scope {
	_, added := other.split(s)
	return scope{Prefixes: slices.Concat(s.Prefixes, added.Prefixes), Streams: slices.Concat(s.Streams, added.Streams)}
}
