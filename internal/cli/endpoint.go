package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

const (
	defaultControlAddress = "127.0.0.1:7400"
	// defaultFleetRealm mirrors every other realm of a local fleet.
	defaultFleetRealm   = "hq"
	fleetRequestTimeout = 5 * time.Second
)

// addClientFlags defines the flags that every client command inherits from root.
func addClientFlags(root *cobra.Command) {
	flags := root.PersistentFlags()
	flags.String("endpoint", "", "comma-separated gRPC or HTTP addresses of one realm's nodes (default: $REALMLOG_ENDPOINT, else the local fleet)")
	flags.Bool("json", false, "print JSON")
}

// readEndpoints returns the addresses in --endpoint or REALMLOG_ENDPOINT, if any.
func readEndpoints(command *cobra.Command) []string {
	list, _ := command.Flags().GetString("endpoint")
	return strings.FieldsFunc(cmp.Or(list, os.Getenv("REALMLOG_ENDPOINT")), func(c rune) bool { return c == ',' || c == ' ' })
}

// resolveEndpoints returns readEndpoints or else the nodes of realm in the local
// fleet. If realm is empty or not in that fleet, it returns those of defaultFleetRealm.
func resolveEndpoints(command *cobra.Command, realm string) ([]string, error) {
	if endpoints := readEndpoints(command); len(endpoints) > 0 {
		return endpoints, nil
	}
	controlAddress := cmp.Or(os.Getenv("REALMLOG_CONTROL"), defaultControlAddress)
	endpointsByRealm, err := fetchFleetEndpoints(command.Context(), controlAddress)
	if err != nil {
		return nil, fmt.Errorf("no local fleet answers at %s (%w); pass --endpoint, or start one with `realmlog dev`", controlAddress, err)
	}
	if endpoints, found := endpointsByRealm[realm]; found {
		return endpoints, nil
	}
	return endpointsByRealm[defaultFleetRealm], nil
}

func fetchFleetEndpoints(ctx context.Context, controlAddress string) (map[string][]string, error) {
	ctx, cancel := context.WithTimeout(ctx, fleetRequestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+controlAddress+"/v1/fleet", nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET /v1/fleet returned %s", response.Status)
	}
	var fleet struct {
		Realms []struct {
			Name  string `json:"name"`
			Nodes []struct {
				GRPCAddress string `json:"grpc_address"`
			} `json:"nodes"`
		} `json:"realms"`
	}
	if err := json.NewDecoder(response.Body).Decode(&fleet); err != nil {
		return nil, err
	}
	endpointsByRealm := map[string][]string{}
	for _, realm := range fleet.Realms {
		for _, node := range realm.Nodes {
			endpointsByRealm[realm.Name] = append(endpointsByRealm[realm.Name], node.GRPCAddress)
		}
	}
	return endpointsByRealm, nil
}
