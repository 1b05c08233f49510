package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/node"
)

func newInitCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:     "init",
		Short:   "Initialize a new realm. All nodes must be running and empty",
		Example: "  realmlog init --endpoint 10.0.1.11:7401\n  realmlog init --config /etc/realmlog/node.yaml",
		Args:    rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			admin, status, err := connectToMembers(command, configPath)
			if err != nil {
				return err
			}
			defer admin.Close()
			if err := admin.Init(command.Context()); err != nil {
				return err
			}
			return printResult(command, map[string]any{"realm": status.Realm, "members": status.Members}, func(output io.Writer) {
				fmt.Fprintf(output, "founded realm %s with %d nodes\n", status.Realm, len(status.Members))
			})
		},
	}
	addMembersConfigFlag(command, &configPath)
	return command
}

func addMembersConfigFlag(command *cobra.Command, configPath *string) {
	command.Flags().StringVar(configPath, "config", "", "a node's configuration `file`, whose members are the endpoints and whose certificate is the default login")
}

// connectToMembers connects to a realm that does not serve yet, and returns the status of a node.
func connectToMembers(command *cobra.Command, configPath string) (*client.Client, api.Status, error) {
	endpoints, err := selectMemberEndpoints(command, configPath)
	if err != nil {
		return nil, api.Status{}, err
	}
	admin, err := newClient(command, client.Config{Endpoints: endpoints})
	if err != nil {
		return nil, api.Status{}, err
	}
	status, err := admin.Status(command.Context())
	if err != nil {
		_ = admin.Close()
		return nil, status, explainConnectionError(command, err)
	}
	return admin, status, nil
}

func selectMemberEndpoints(command *cobra.Command, configPath string) ([]string, error) {
	endpoints := readEndpoints(command)
	if configPath == "" && len(endpoints) > 0 {
		return endpoints, nil
	}
	if configPath == "" || command.Flags().Changed("endpoint") {
		return nil, errors.New("pass either --endpoint or --config")
	}
	config, err := node.LoadConfig(configPath)
	if files := config.TLS; files != nil {
		setDefaultLogin(command, login.Settings{CA: files.CA, Identity: login.Identity{Certificate: files.Certificate, Key: files.Key}})
	}
	endpoints = nil
	for _, member := range config.Members {
		endpoints = append(endpoints, member.GRPCAddress)
	}
	return endpoints, err
}
