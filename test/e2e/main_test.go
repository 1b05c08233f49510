package e2e

import (
	"testing"

	"github.com/kolvana/realmlog/test/harness"
)

func TestMain(m *testing.M) {
	harness.ExtendTimeouts()
	m.Run()
}
