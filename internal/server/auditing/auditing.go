// Package auditing records the administrative calls of a node's APIs in its audit trail.
// Its decorators follow those of package access, so that a client without the grant cannot fill the log.
package auditing

import (
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/audit"
)

// performer is audit.Trail.Perform, audit.Trail.PerformFirst or skipRecord.
type performer func(context.Context, audit.Action, func() error) error

func skipRecord(_ context.Context, _ audit.Action, perform func() error) error { return perform() }

func skipDryRun(perform performer, isDryRun bool) performer {
	if isDryRun {
		return skipRecord
	}
	return perform
}

// callRecorded calls method. Its request, which must have no secrets, becomes the details of the record.
func callRecorded[Request, Response any](
	ctx context.Context, perform performer, name, target string, method func(context.Context, Request) (Response, error), request Request,
) (Response, error) {
	return callWithAction(ctx, perform, audit.Action{Name: name, Target: target, Details: request}, method, request)
}

func callWithAction[Request, Response any](
	ctx context.Context, perform performer, action audit.Action, method func(context.Context, Request) (Response, error), request Request,
) (response Response, err error) {
	err = perform(ctx, action, func() (err error) {
		response, err = method(ctx, request)
		return err
	})
	return response, err
}

// assignID gives a request its ID before it is recorded, so that the record names what it has created.
func assignID(id *string) {
	if *id == "" {
		*id = api.NewID()
	}
}
