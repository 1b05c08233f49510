package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/examples/greenhouse"
	"github.com/kolvana/realmlog/internal/fleet"
)

// runDemo runs the greenhouse demo on local until ctx ends.
func runDemo(ctx context.Context, local *fleet.Fleet) error {
	clients := map[string]greenhouse.Client{}
	for _, realm := range local.Realms() {
		connection, err := local.Credentials().NewClient(client.Config{Endpoints: realm.Endpoints()})
		if err != nil {
			return err
		}
		defer connection.Close()
		clients[realm.Name] = connection
	}
	headquarters := clients[fleet.HQ]
	delete(clients, fleet.HQ)
	delete(clients, fleet.Standby)
	greenhouse.RunDemo(ctx, headquarters, clients)
	return nil
}

func writeDemoSummary(output io.Writer, local *fleet.Fleet) {
	fmt.Fprintf(output, "\nThe demo appends sensor readings and builds from them, also at a site that is cut off:\n"+
		"  realmlog run list --realm %[1]s --limit 5\n  realmlog partition cat %[1]s/forecast/%[2]s\n", local.Sites()[0].Name, formatPreviousDay())
	if _, err := local.FindRealm(fleet.HQ); err == nil {
		fmt.Fprintf(output, "  realmlog partition cat hq/report/%s\n", formatPreviousDay())
	}
}
