package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
)

// clientMethod is a method expression of client.Client, such as (*client.Client).GetWant.
type clientMethod[Request, Response any] = func(*client.Client, context.Context, Request) (Response, error)

// callAndPrint calls method through connectClient for realm and prints the response.
func callAndPrint[Request, Response any](command *cobra.Command, realm string, method clientMethod[Request, Response], request Request, writeText func(io.Writer, Response)) error {
	return withClient(command, realm, func(ctx context.Context, builds *client.Client) error {
		response, err := method(builds, ctx, request)
		if err != nil {
			return err
		}
		return printResult(command, response, func(output io.Writer) { writeText(output, response) })
	})
}

// resource describes the subcommands for a kind of Item that has an ID.
type resource[Item any] struct {
	noun          string
	get           clientMethod[api.GetRequest, Item]
	describeState func(Item) (state string, hasSucceeded bool)
}

// newIDCommand returns a command that calls run with its ID argument and the realm to connect to.
func (r resource[Item]) newIDCommand(verb, summary string, run func(command *cobra.Command, realm, id string) error) *cobra.Command {
	return &cobra.Command{
		Use:   verb + " [REALM/]ID",
		Short: summary,
		Args:  requireArgument("ID"),
		RunE: func(command *cobra.Command, arguments []string) error {
			realm, err := r.findRealm(command, arguments[0])
			if err != nil {
				return err
			}
			return run(command, realm, arguments[0])
		},
	}
}

// findRealm returns the realm of the local fleet that stores id, if the user has named none.
func (r resource[Item]) findRealm(command *cobra.Command, id string) (string, error) {
	if realm := extractRealm(id); realm != "" || isRealmSelected(command) {
		return realm, nil
	}
	endpointsByRealm, err := fetchFleetEndpoints(command)
	if err != nil {
		return "", err
	}
	// The nodes of a promoted standby serve only headquarters.
	if slices.Equal(endpointsByRealm[fleet.Standby], endpointsByRealm[fleet.HQ]) {
		delete(endpointsByRealm, fleet.Standby)
	}
	realms := slices.Sorted(maps.Keys(endpointsByRealm))
	var group errgroup.Group
	for index, realm := range realms {
		group.Go(func() error {
			builds, err := newClient(command, client.Config{Endpoints: endpointsByRealm[realm]})
			if err != nil {
				return err
			}
			defer builds.Close()
			_, err = r.get(builds, command.Context(), api.GetRequest{ID: realm + "/" + id})
			if api.CodeOf(err) == api.CodeNotFound {
				realms[index], err = "", nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return "", fmt.Errorf("searching every realm for %s %q, which REALM/ID avoids: %w", r.noun, id, err)
	}
	switch realms = slices.DeleteFunc(realms, func(realm string) bool { return realm == "" }); len(realms) {
	case 0:
		return "", api.Errorf(api.CodeNotFound, "no realm of the local fleet has %[1]s %[2]q; see `realmlog %[1]s list`", r.noun, id)
	case 1:
		return realms[0], nil
	default:
		return "", fmt.Errorf("%s %q exists in realms %s; name one as REALM/ID", r.noun, id, strings.Join(realms, ", "))
	}
}

func (r resource[Item]) newShowCommand() *cobra.Command {
	return r.newIDCommand("show", "Show a "+r.noun, func(command *cobra.Command, realm, id string) error {
		return callAndPrint(command, realm, r.get, api.GetRequest{ID: id}, writeFields)
	})
}

func (r resource[Item]) newCancelCommand(summary string, cancel clientMethod[api.CancelRequest, Item]) *cobra.Command {
	var reason string
	command := r.newIDCommand("cancel", summary, func(command *cobra.Command, realm, id string) error {
		return callAndPrint(command, realm, cancel, api.CancelRequest{ID: id, Reason: reason}, writeFields)
	})
	command.Flags().StringVar(&reason, "reason", "", "why the "+r.noun+" is canceled")
	return command
}

func (r resource[Item]) newWaitCommand() *cobra.Command {
	command := r.newIDCommand("wait", "Wait until a "+r.noun+" ends; the exit status is 0 only if it succeeded", func(command *cobra.Command, realm, id string) error {
		return withClient(command, realm, func(_ context.Context, builds *client.Client) error { return r.waitAndPrint(command, builds, id) })
	})
	addWaitTimeoutFlag(command)
	return command
}

func addWaitTimeoutFlag(command *cobra.Command) {
	command.Flags().Duration("timeout", 0, "stop waiting after this long (default: never)")
}

func (r resource[Item]) waitAndPrint(command *cobra.Command, builds *client.Client, id string) error {
	timeout, _ := command.Flags().GetDuration("timeout")
	ctx, cancel := context.WithTimeout(command.Context(), cmp.Or(timeout, math.MaxInt64))
	defer cancel()
	stopProgress := r.startProgress(ctx, command, builds, id)
	item, err := r.get(builds, ctx, api.GetRequest{ID: id, Wait: true})
	// An outage of the realm delays the outcome but does not decide it.
	for api.IsTransient(err) && ctx.Err() == nil {
		item, err = r.get(builds, ctx, api.GetRequest{ID: id, Wait: true})
	}
	stopProgress()
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("stopped waiting for %s %s, which is not canceled: %w", r.noun, id, ctx.Err())
	}
	if err != nil {
		return err
	}
	if err := printResult(command, item, func(output io.Writer) { writeFields(output, item) }); err != nil {
		return err
	}
	if state, hasSucceeded := r.describeState(item); !hasSucceeded {
		return fmt.Errorf("%s %s ended as %s", r.noun, id, state)
	}
	return nil
}

// startProgress shows the state of id on a terminal until the returned function is called.
func (r resource[Item]) startProgress(ctx context.Context, command *cobra.Command, builds *client.Client, id string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		progress := newProgressLine(command)
		defer progress.clear()
		for isTerminal(command.ErrOrStderr()) && notify.Sleep(ctx, time.Second) == nil {
			if item, err := r.get(builds, ctx, api.GetRequest{ID: id}); err == nil {
				state, _ := r.describeState(item)
				progress.update("%s %s: %s", r.noun, id, state)
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// newCreateCommand returns a command that calls create with its partition argument and its --id.
func (r resource[Item]) newCreateCommand(summary, example string, create func(command *cobra.Command, builds api.Builds, id, partition string) (Item, error)) *cobra.Command {
	var id string
	var wait bool
	command := &cobra.Command{
		Use:     "create REALM/PATH",
		Short:   summary,
		Example: example,
		Args:    requireArgument("one REALM/PATH (quote a range, so that the shell does not expand it)"),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("timeout") && !wait {
				return newUsageError(command, "--timeout needs --wait")
			}
			id = cmp.Or(id, api.NewID())
			return withClient(command, extractRealm(arguments[0]), func(_ context.Context, builds *client.Client) error {
				item, err := create(command, builds, id, arguments[0])
				if err != nil {
					return suggestRetryWithID(err, id)
				}
				if wait {
					return r.waitAndPrint(command, builds, id)
				}
				return printResult(command, item, func(output io.Writer) { writeFields(output, item) })
			})
		},
	}
	command.Flags().StringVar(&id, "id", "", "ID that makes the command repeatable (default: a new UUIDv7)")
	command.Flags().BoolVar(&wait, "wait", false, "wait until the "+r.noun+" ends")
	addWaitTimeoutFlag(command)
	return command
}
