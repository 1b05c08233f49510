package model

import (
	"errors"
	"fmt"

	"github.com/kolvana/realmlog/api"
)

var errPending = errors.New("it continues in the background")

// ErrPending is the transient error of a scheduler's read whose result a later round will have.
var ErrPending = fmt.Errorf("%w: %w", api.Errorf(api.CodeUnavailable, "a read needs a peer or the archive"), errPending)

// IsPending reports whether err has ErrPending.
func IsPending(err error) bool { return errors.Is(err, errPending) }
