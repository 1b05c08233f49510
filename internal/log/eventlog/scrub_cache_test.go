package eventlog_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

// cachingFS shows the damage of one segment file only once its cache is dropped.
type cachingFS struct {
	vfs.FS
	t         *testing.T
	isDropped bool
}

func (c *cachingFS) DropCache(path string) {
	if !c.isDropped && strings.HasSuffix(path, ".seg") {
		c.isDropped = true
		eventlogtest.FlipBit(c.t, c.FS, path, 100)
	}
}

func TestScrubAndVerificationFindDamageBelowThePageCache(t *testing.T) {
	for name, check := range map[string]func(*eventlog.Log) error{
		"scrub": func(log *eventlog.Log) error {
			_, err := log.Scrub(0, 1<<30)
			return err
		},
		"verification": func(log *eventlog.Log) error { return log.VerifyChain(t.Context()) },
	} {
		log := eventlogtest.OpenLog(t, &cachingFS{FS: vfs.NewMemory(), t: t}, eventlogtest.GenerateSensorEvents(1, 2000)...)
		syncLog(t, log)
		require.NoError(t, check(log))
		require.NotEmpty(t, log.Damaged(), name)
	}
}
