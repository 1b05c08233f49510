package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

func newLinkCommand() *cobra.Command {
	var request api.SetLinkRequest
	sendRequest := func(command *cobra.Command, arguments []string) error {
		request.Realms, request.Remove = arguments[0], command.Name() == "unset"
		return withClient(command, "", func(ctx context.Context, connection *client.Client) error {
			setting, err := connection.SetLinkSetting(ctx, request)
			if err != nil {
				return err
			}
			reportDelayedSites(command, connection, request.Realms)
			if request.Remove {
				return printResult(command, map[string]string{"removed": setting.Realms}, func(output io.Writer) {
					fmt.Fprintf(output, "removed the link setting of %s\n", setting.Realms)
				})
			}
			return printLinkSettings(command, setting, setting)
		})
	}
	set := &cobra.Command{
		Use:     "set REALMS",
		Short:   "Replace both bandwidth caps of the sites that match a pattern",
		Example: "  realmlog link set 'site-*' --upload-mbit-s 10 --endpoint hq-1:7401",
		Args:    requireArgument("REALMS"),
		RunE:    sendRequest,
	}
	set.Flags().Float64Var(&request.UploadMbitPerSecond, "upload-mbit-s", 0, "cap on what a site sends; 0 is no cap")
	set.Flags().Float64Var(&request.DownloadMbitPerSecond, "download-mbit-s", 0, "cap on what a site receives; 0 is no cap")
	set.MarkFlagsOneRequired("upload-mbit-s", "download-mbit-s")
	return newGroupCommand("link", "Cap the sites' uplinks from headquarters", set,
		&cobra.Command{Use: "unset REALMS", Short: "Remove the setting of a pattern", Args: requireArgument("REALMS"), RunE: sendRequest},
		&cobra.Command{Use: "list", Short: "List the link settings that a realm has", Args: rejectArguments, RunE: listLinkSettings})
}

func listLinkSettings(command *cobra.Command, _ []string) error {
	settings, err := fetchAllPages(command, func(ctx context.Context, connection *client.Client, request api.PageRequest) ([]api.LinkSetting, string, error) {
		page, err := connection.ListLinkSettings(ctx, request)
		return page.LinkSettings, page.Next, err
	})
	if err != nil {
		return err
	}
	return printLinkSettings(command, api.LinkSettingList{LinkSettings: settings}, settings...)
}

func printLinkSettings(command *cobra.Command, result any, settings ...api.LinkSetting) error {
	formatLimit := func(mbitPerSecond float64) string {
		if mbitPerSecond == 0 {
			return "no cap"
		}
		return fmt.Sprintf("%v Mbit/s", mbitPerSecond)
	}
	return printResult(command, result, func(output io.Writer) {
		writeRow(output, "REALMS", "UPLOAD", "DOWNLOAD")
		for _, setting := range settings {
			writeRow(output, setting.Realms, formatLimit(setting.UploadMbitPerSecond), formatLimit(setting.DownloadMbitPerSecond))
		}
	})
}
