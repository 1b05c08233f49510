// Package timezone loads IANA time zones from an embedded database only.
// time.LoadLocation prefers the host's files, on which the nodes of a realm can disagree.
package timezone

import (
	"archive/zip"
	_ "embed"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"time"
)

// database is the Go distribution's compilation of the IANA database, which is in the public domain.
//
//go:generate install -m 644 $GOROOT/lib/time/zoneinfo.zip zoneinfo.zip
//go:embed zoneinfo.zip
var database string

var openDatabase = sync.OnceValue(func() *zip.Reader {
	reader, err := zip.NewReader(strings.NewReader(database), int64(len(database)))
	if err != nil {
		panic(fmt.Sprintf("embedded time zone database: %v", err))
	}
	return reader
})

// locations caches each *time.Location by name.
var locations sync.Map

// Load returns the zone called name. The empty name is UTC.
func Load(name string) (*time.Location, error) {
	if name == "" {
		return time.UTC, nil
	}
	if cached, found := locations.Load(name); found {
		return cached.(*time.Location), nil
	}
	data, err := fs.ReadFile(openDatabase(), name)
	if err != nil {
		return nil, fmt.Errorf("%.100q is not an IANA time zone such as Europe/Amsterdam", name)
	}
	location, err := time.LoadLocationFromTZData(name, data)
	if err == nil {
		locations.Store(name, location)
	}
	return location, err
}

// ListNames returns the names of all zones.
func ListNames() (names []string) {
	for _, file := range openDatabase().File {
		names = append(names, file.Name)
	}
	return names
}

// ReadOffset returns the offset from UTC that location has at instant.
func ReadOffset(location *time.Location, instant time.Time) time.Duration {
	_, seconds := instant.In(location).Zone()
	return time.Duration(seconds) * time.Second
}
