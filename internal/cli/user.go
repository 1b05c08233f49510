package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

// maxPasswordInputBytes exceeds the longest password that bcrypt accepts.
const maxPasswordInputBytes = 1 << 10

// userFlags are the flags of the `realmlog user` commands.
type userFlags struct {
	path, tokenPath             string
	realms, grants              []string
	readsPassword, replacesUser bool
}

func newUserCommand() *cobra.Command {
	var u userFlags
	command := newGroupCommand("user", "Manage the users of the fleet, or edit a users file", u.newAddCommand(), u.newRemoveCommand(), u.newListCommand())
	command.Long = "With --realms, --endpoint or --via, these commands are sent to headquarters. With --file, they use that users file.\n" +
		"Without either, add edits users.yaml; so do remove and list if that file has the user or exists."
	command.PersistentFlags().StringVar(&u.path, "file", "users.yaml", "the users `file`")
	return command
}

func (u *userFlags) newListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the users and their grants",
		Args:  rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			if isFleet, err := u.selectsFleet(command, isMissingFile(u.path)); err != nil {
				return err
			} else if isFleet {
				return listFleetUsers(command)
			}
			file, err := auth.ReadUsersFile(u.path)
			if err != nil {
				return err
			}
			return printResult(command, file, func(output io.Writer) {
				writeRow(output, "NAME", "TOKEN", "PASSWORD", "GRANTS")
				for _, user := range file.Users {
					writeRow(output, user.Name, user.TokenSHA256 != "", user.PasswordBcrypt != "", strings.Trim(fmt.Sprint(user.Grants), "[]"))
				}
			})
		},
	}
}

func (u *userFlags) newAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME",
		Short: "Add a user, who logs in with a token, a password or a certificate issued afterwards",
		Example: "  realmlog user add support --realms 'site-*' --grant read --write-token support.token --endpoint hq-1:7401\n" +
			"  realmlog user add sensors --grant append:site-01/sensor/ --write-token sensors.token --file users.yaml",
		Args: requireArgument("NAME"),
		RunE: func(command *cobra.Command, arguments []string) error {
			if isFleet, err := u.selectsFleet(command, false); err != nil {
				return err
			} else if isFleet {
				return u.addFleetUser(command, arguments[0])
			}
			return u.editFile(command, "added", arguments[0], u.addUser)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&u.realms, "realms", nil, "comma-separated `patterns` of the realms that accept the user, such as hq,site-*")
	flags.StringArrayVar(&u.grants, "grant", nil, "`ROLE[:STREAM_PREFIX]` with the role read, append, worker or admin; repeatable")
	flags.StringVar(&u.tokenPath, "write-token", "", "generate a token and write it to this new `file`")
	flags.BoolVar(&u.readsPassword, "password-stdin", false, "read a password from standard input")
	flags.BoolVar(&u.replacesUser, "replace", false, "replace an existing user, whose token and password become invalid")
	return command
}

func (u *userFlags) newRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a user",
		Args:  requireArgument("NAME"),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := auth.ReadUsersFile(u.path)
			isFleetDefault := errors.Is(err, fs.ErrNotExist) || err == nil && file.FindUser(arguments[0]) == nil && isRealmSelected(command)
			if isFleet, err := u.selectsFleet(command, isFleetDefault); err != nil {
				return err
			} else if isFleet {
				return removeFleetUser(command, arguments[0])
			}
			return u.editFile(command, "removed", arguments[0], u.removeUser)
		},
	}
	addConfirmationFlag(command)
	return command
}

// editFile calls edit under a lock, so that concurrent commands lose no change.
func (u *userFlags) editFile(command *cobra.Command, verb, name string, edit func(*cobra.Command, *auth.UsersFile, string) error) error {
	lock, err := new(vfs.OS).Lock(u.path + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	file, err := auth.ReadUsersFile(u.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := edit(command, &file, name); err != nil {
		return err
	}
	if err := file.Write(u.path); err != nil {
		return err
	}
	return printResult(command, map[string]string{verb: name, "file": u.path}, func(output io.Writer) {
		fmt.Fprintf(output, "%s user %s; copy %s to every node of the realm\n", verb, name, u.path)
	})
}

func (u *userFlags) addUser(command *cobra.Command, file *auth.UsersFile, name string) error {
	if err := certs.ValidateName(name); err != nil {
		return err
	}
	user := auth.User{Name: name, Grants: make([]auth.Grant, len(u.grants)), AdditionTime: time.Now().UTC()}
	if existing := file.FindUser(name); existing != nil {
		user.AdditionTime = existing.AdditionTime
	}
	if file.RemoveUser(name) && !u.replacesUser {
		return fmt.Errorf("%s already has user %q; pass --replace to replace its grants, token and password", u.path, name)
	}
	for index, text := range u.grants {
		if err := user.Grants[index].UnmarshalText([]byte(text)); err != nil {
			return err
		}
	}
	if u.readsPassword {
		password, err := readPassword(command.InOrStdin())
		if err == nil {
			err = user.SetPassword(password)
		}
		if err != nil {
			return err
		}
	}
	if u.tokenPath != "" {
		if err := u.writeToken(user.GenerateToken()); err != nil {
			return err
		}
	}
	file.Users = append(file.Users, user)
	return nil
}

func (u *userFlags) writeToken(token string) error {
	if _, err := os.Lstat(u.tokenPath); err == nil {
		return fmt.Errorf("--write-token %s already exists; name a new file", u.tokenPath)
	}
	return auth.WriteSecret(u.tokenPath, token)
}

func readPassword(input io.Reader) (string, error) {
	if isTerminal(input) {
		return "", errors.New("--password-stdin needs a pipe or a file, because a terminal would display the password")
	}
	content, err := io.ReadAll(io.LimitReader(input, maxPasswordInputBytes))
	if err != nil {
		return "", err
	}
	return login.ParseSecret("standard input", content)
}

func (u *userFlags) removeUser(command *cobra.Command, file *auth.UsersFile, name string) error {
	if !file.RemoveUser(name) {
		return fmt.Errorf("%s has no user %q; see `realmlog user list`", u.path, name)
	}
	file.RecordRemoval(name, time.Now())
	return requireConfirmation(command, fmt.Sprintf("remove user %s from %s", name, u.path))
}
