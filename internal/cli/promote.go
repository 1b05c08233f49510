package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
)

const (
	// restartTimeout bounds the wait for nodes that restart in a new history.
	restartTimeout      = 5 * time.Minute
	restartPollInterval = 100 * time.Millisecond
)

func newPromoteCommand() *cobra.Command {
	var request api.PromoteRequest
	command := &cobra.Command{
		Use:   "promote",
		Short: "Make a standby serve the realm of headquarters",
		Long: "Run this against the standby. While headquarters is linked, it hands over the events of every current history first, or the command fails. " +
			"Otherwise its events that the standby lacks are lost. After an interruption, repeat the command.",
		Example: "  realmlog promote --endpoint standby-1:7401 --dry-run\n  realmlog promote --endpoint standby-1:7401 --yes",
		Args:    rejectArguments,
		RunE:    func(command *cobra.Command, _ []string) error { return runPromotion(command, request) },
	}
	flags := command.Flags()
	flags.BoolVar(&request.DryRun, "dry-run", false, "print the plan and change nothing")
	flags.BoolVar(&request.Planned, "planned", false, "fail unless headquarters hands over every event")
	flags.BoolVar(&request.Force, "force", false, "do not wait for a linked headquarters to hand over")
	flags.BoolVar(&request.Cancel, "cancel", false, "at a headquarters that a planned switch has left fenced: serve again")
	command.MarkFlagsMutuallyExclusive("planned", "force", "cancel")
	addConfirmationFlag(command)
	return command
}

func runPromotion(command *cobra.Command, request api.PromoteRequest) error {
	realm := fleet.Standby
	if request.Cancel {
		realm = fleet.HQ
	}
	endpoints, err := resolveEndpoints(command, realm)
	if err != nil {
		return err
	}
	promote := func(ctx context.Context, request api.PromoteRequest) (api.Promotion, error) {
		return callWithNewClient(ctx, command, endpoints, func(admin *client.Client) (api.Promotion, error) { return admin.Promote(ctx, request) })
	}
	result, err := promote(command.Context(), api.PromoteRequest{Planned: request.Planned, Force: request.Force, Cancel: request.Cancel, DryRun: true})
	if err != nil {
		return err
	}
	if request.Cancel {
		return cancelPlannedSwitch(command, request, result, promote)
	}
	if request.Planned {
		if err := checkForkArchives(result); err != nil {
			return err
		}
	}
	verb := "would promote"
	if result.IsComplete {
		verb = "already promoted"
	} else if !request.DryRun {
		if err := requireConfirmation(command, "promote "+describePromotion(result)); err != nil {
			return err
		}
		// The link may fail before the request, which must not turn this plan into a loss.
		request.Planned = result.IsLossless
		verb = "promoted"
		err = repeatAcrossRestarts(command.Context(), func(ctx context.Context) (bool, error) {
			next, err := promote(ctx, request)
			if err == nil && next.IsComplete {
				next.Logs, next.Omitted = result.Logs, result.Omitted
				next.Logs[0].Position = next.ParentPosition
			}
			if err == nil {
				result = next
			}
			return next.IsComplete, err
		})
		if err != nil {
			return err
		}
	}
	return printResult(command, result, func(output io.Writer) { fmt.Fprintln(output, verb, describePromotion(result)) })
}

// cancelPlannedSwitch continues runPromotion at a headquarters that a planned switch has left fenced. The parameter result is that of the dry run.
func cancelPlannedSwitch(command *cobra.Command, request api.PromoteRequest, result api.Promotion, promote func(context.Context, api.PromoteRequest) (api.Promotion, error)) (err error) {
	verb := "would cancel"
	description := fmt.Sprintf("the planned switch, and continue realm %s here at position %d", result.Realm, result.ParentPosition)
	if !request.DryRun {
		verb = "canceled"
		if err = requireConfirmation(command, "cancel "+description); err == nil {
			result, err = promote(command.Context(), request)
		}
	}
	if err != nil {
		return err
	}
	return printResult(command, result, func(output io.Writer) { fmt.Fprintln(output, verb, description) })
}

// callWithNewClient is for nodes that may have changed their realm, because a client keeps to that of its first answer.
func callWithNewClient[T any](ctx context.Context, command *cobra.Command, endpoints []string, call func(*client.Client) (T, error)) (result T, _ error) {
	connection, err := newClient(command, client.Config{Endpoints: endpoints})
	if err != nil {
		return result, err
	}
	defer connection.Close()
	if err := connection.Connect(ctx); err != nil {
		return result, explainConnectionError(command, err)
	}
	return call(connection)
}

// repeatAcrossRestarts calls step until it is complete, or has failed for restartTimeout.
func repeatAcrossRestarts(ctx context.Context, step func(context.Context) (isComplete bool, _ error)) error {
	for deadline := time.Now().Add(restartTimeout); ; {
		isComplete, err := step(ctx)
		if err == nil && isComplete || err != nil && !isRestartError(err) {
			return err
		}
		if notify.Sleep(ctx, restartPollInterval) != nil || time.Now().After(deadline) {
			return errors.Join(errors.New("the nodes have not completed the request; repeat the command"), err)
		}
	}
}

// isRestartError reports whether err can come from nodes that are restarting. Until all have, they differ in their realm.
func isRestartError(err error) bool {
	return api.IsTransient(err) || api.CodeOf(err) == api.CodeOutcomeUnknown || isMixedRealmsError(err)
}

func isMixedRealmsError(err error) bool {
	return api.CodeOf(err) == api.CodeInvalidArgument && strings.Contains(err.Error(), client.MixedRealmsMessage)
}

// checkForkArchives returns an error if plan omits fork archives that only the primary has.
func checkForkArchives(plan api.Promotion) error {
	var names []string
	for _, log := range plan.Omitted {
		if log.Source == "realm "+plan.Realm {
			names = append(names, log.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return api.Errorf(api.CodeFailedPrecondition, "nothing is promoted, because the standby lacks the fork archives %s, which realm %q cannot hand over; "+
		"back that realm up, and repeat the command without --planned to switch with all other events", strings.Join(names, ", "), plan.Realm)
}

func describePromotion(promotion api.Promotion) string {
	// Omitted has the standby's own log, and then fork archives. It is empty, and so unknown, for an earlier promotion.
	outcome := "no event is lost"
	if len(promotion.Omitted) != 1 {
		outcome = "every current history is kept whole"
	}
	loss := "its later events are lost, and sites resend theirs"
	if promotion.IsLossless {
		loss = "headquarters hands over its later events, so " + outcome
	}
	if promotion.IsLossless && promotion.IsComplete {
		loss = outcome
	} else if promotion.IsComplete {
		loss += "\n" + bareVersionsAdvice
	}
	lines := []string{fmt.Sprintf("the standby to realm %s at position %d (%s); %s", promotion.Realm, promotion.ParentPosition, promotion.ParentTime.Format(time.RFC3339), loss)}
	lines = append(lines, describeLogs(promotion.Logs, describeRestoredLog)...)
	return strings.Join(append(lines, describeLogs(promotion.Omitted, func(log api.RestoredLog) string {
		return fmt.Sprintf("no longer served: %s, which has %d events", log.Name, log.Position)
	})...), "\n")
}
