package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestRetryReportsTheVersionsThatItsConditionsChecked(t *testing.T) {
	appendStock := func(id string) []byte { return machine.EncodeAppend(machinetest.NewAppend("site/stock", id)) }
	order := machine.EncodeAppend(append(machinetest.NewAppend("site/order", "order"),
		api.StreamAppend{Stream: "site/stock", ExpectedVersion: api.StreamExists}, api.StreamAppend{Stream: "site/later", ExpectedVersion: api.NoStream}))
	commands := [][]byte{appendStock("0"), order, appendStock("1"), machine.EncodeAppend(machinetest.NewAppend("site/later", "0")), order}
	// The commands before batchStart are stored when the retry is evaluated, and the others share its batch.
	for batchStart := range commands {
		node := machinetest.NewRealm(t, "site", 0)
		outcomes := append(node.Commit(commands[:batchStart]...), node.Commit(commands[batchStart:]...)...)
		expected := outcomes[1].Results
		require.Len(t, expected, 3)
		for index := range expected {
			expected[index].Duplicate = true
		}
		require.Equal(t, expected, outcomes[4].Results, "batchStart %d", batchStart)
	}
}
