package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth"
)

// selectsFleet reports whether a `realmlog user` command is sent to a realm. Otherwise it uses a users file.
// Without a flag that decides, that is so if isFleetDefault.
func (u *userFlags) selectsFleet(command *cobra.Command, isFleetDefault bool) (bool, error) {
	flags := command.Flags()
	if flags.Changed("file") && flags.Changed("realms") {
		return false, newUsageError(command, "--realms sends the user to headquarters, and cannot be combined with --file")
	}
	if !flags.Changed("file") && (flags.Changed("realms") || hasRealmFlag(command) || isFleetDefault) {
		return true, nil
	}
	return false, rejectCredentialFlags(command)
}

func (u *userFlags) addFleetUser(command *cobra.Command, name string) (err error) {
	if len(u.realms) == 0 {
		return newUsageError(command, "--realms must name the realms that accept the user, such as hq or 'site-*'")
	}
	request := api.AddUserRequest{Name: name, Realms: u.realms, Grants: u.grants, Replace: u.replacesUser}
	if u.readsPassword {
		if request.Password, err = readPassword(command.InOrStdin()); err != nil {
			return err
		}
	}
	return withClient(command, "", func(ctx context.Context, connection *client.Client) error {
		if u.tokenPath != "" {
			// The file comes first, so that no user has a token that nobody knows.
			request.Token = auth.GenerateToken()
			if err := u.writeToken(request.Token); err != nil {
				return err
			}
		}
		user, err := connection.AddUser(ctx, request)
		if err != nil && u.tokenPath != "" && api.CodeOf(err) != api.CodeOutcomeUnknown {
			return errors.Join(err, os.Remove(u.tokenPath))
		}
		if err != nil {
			return err
		}
		reportDelayedSites(command, connection, user.Realms...)
		return printResult(command, user, func(output io.Writer) {
			fmt.Fprintf(output, "added user %s to %s\n", user.Name, strings.Join(user.Realms, ", "))
		})
	})
}

func removeFleetUser(command *cobra.Command, name string) error {
	return withClient(command, "", func(ctx context.Context, connection *client.Client) error {
		if err := requireConfirmation(command, fmt.Sprintf("remove user %s from the fleet", name)); err != nil {
			return err
		}
		if _, err := connection.RemoveUser(ctx, api.RemoveUserRequest{Name: name}); err != nil {
			return err
		}
		reportDelayedSites(command, connection)
		fmt.Fprintf(command.ErrOrStderr(), "Note: a user %q in a realm's own users file is another user, and stays valid; `realmlog user remove --file` removes it.\n", name)
		return printResult(command, map[string]string{"removed": name}, func(output io.Writer) { fmt.Fprintf(output, "removed user %s from the fleet\n", name) })
	})
}

func listFleetUsers(command *cobra.Command) error {
	users, err := fetchAllPages(command, func(ctx context.Context, connection *client.Client, request api.PageRequest) ([]api.User, string, error) {
		page, err := connection.ListUsers(ctx, request)
		return page.Users, page.Next, err
	})
	if err != nil {
		return err
	}
	return printResult(command, api.UserList{Users: users}, func(output io.Writer) {
		writeRow(output, "NAME", "REALMS", "TOKEN", "PASSWORD", "GRANTS")
		for _, user := range users {
			writeRow(output, user.Name, strings.Join(user.Realms, ","), user.HasToken, user.HasPassword, strings.Join(user.Grants, " "))
		}
	})
}
