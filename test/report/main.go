// Report summarizes files with the output of `go test -json`:
//
//	go run ./test/report FILE...
//
// It prints the result of each package, the slowest tests, and last the cause of each failure.
// Lines that are no test events are ignored. The exit status is 1 if a test, a package or a build has failed.
package main

import (
	"log"
	"os"
)

func main() {
	summary := newSummary()
	for _, path := range os.Args[1:] {
		file, err := os.Open(path)
		if err != nil {
			log.Fatal(err)
		}
		if err := summary.readEvents(file); err != nil {
			log.Fatalf("read %s: %v", path, err)
		}
		_ = file.Close()
	}
	if _, err := os.Stdout.WriteString(summary.String()); err != nil {
		log.Fatal(err)
	}
	if len(summary.failures) > 0 {
		os.Exit(1)
	}
}
