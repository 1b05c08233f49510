package cli

import (
	"context"
	"errors"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
)

func newServeCommand() *cobra.Command {
	var configPath string
	var logLevel slog.Level
	options := node.Options{Release: readRelease()}
	command := &cobra.Command{
		Use:   "serve --config FILE",
		Short: "Run one node",
		Args:  rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := node.LoadConfig(configPath)
			if err != nil {
				return err
			}
			handler := slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: logLevel})
			slog.SetDefault(slog.New(handler))
			return serveNode(command.Context(), config, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "the node's YAML configuration `file`")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error")
	flags.BoolVar(&options.Insecure, "insecure", false, "listen and ship beyond loopback without TLS, so that anyone on the network can read, append and run jobs")
	flags.BoolVar(&options.FaultInjection, "fault-injection", false, "accept disk and clock faults from `realmlog dev`")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	cobra.CheckErr(flags.MarkHidden("fault-injection"))
	return command
}

func serveNode(ctx context.Context, config node.Config, options node.Options) error {
	memory.SetHeapLimit()
	for {
		err := node.Run(ctx, config, options)
		switch {
		case ctx.Err() != nil:
			return err
		case errors.Is(err, store.ErrDiverged):
			slog.Error("restarting to rebuild this node from its peers", "error", err)
		case errors.Is(err, store.ErrAbandoned):
			slog.Warn("restarting without a realm", "error", err)
		default:
			return err
		}
	}
}
