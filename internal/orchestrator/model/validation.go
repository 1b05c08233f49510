package model

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	maxWorkerSlots  = 10_000
	maxWorkerLabels = 100
	// maxDecodedAncestors is the most that a realm of format version 1 sends.
	maxDecodedAncestors = 1_000
)

// JSON has the years 0 to 9999. These bounds leave room to add or subtract several values of time.Duration.
var (
	minTime = time.Date(1000, time.January, 1, 0, 0, 0, 0, time.UTC)
	maxTime = time.Date(9000, time.January, 1, 0, 0, 0, 0, time.UTC)
)

// normalizer is a part of an event's data that the State or another event copies. Anyone with the
// grant for a build stream can append any JSON, so normalize truncates messages and checks the other fields.
type normalizer interface{ normalize() error }

// plainElementTypes have no time.Time and no normalizer. An event can have thousands of them.
var plainElementTypes = map[reflect.Type]bool{
	reflect.TypeFor[string](): true, reflect.TypeFor[api.Instance](): true, reflect.TypeFor[Input](): true,
}

// normalizeValue checks each time.Time and calls each normalizer in the addressable value.
func normalizeValue(value reflect.Value) (err error) {
	switch value.Kind() {
	case reflect.Pointer:
		return normalizeValue(value.Elem())
	case reflect.Slice:
		if plainElementTypes[value.Type().Elem()] {
			return nil
		}
		for index := 0; err == nil && index < value.Len(); index++ {
			err = normalizeValue(value.Index(index))
		}
	case reflect.Struct:
		switch typed := value.Addr().Interface().(type) {
		case *time.Time:
			return validateTime(*typed)
		case normalizer:
			err = typed.normalize()
		}
		for index := 0; err == nil && index < value.NumField(); index++ {
			if field := value.Field(index); field.CanInterface() {
				err = normalizeValue(field)
			}
		}
	}
	return err
}

// validateTime also refuses a zone offset of 24 hours, which encoding/json decodes but does not encode.
func validateTime(instant time.Time) error {
	if !instant.IsZero() && !limitTime(instant).Equal(instant) {
		return fmt.Errorf("time %s is not between the years %d and %d", instant, minTime.Year(), maxTime.Year())
	}
	_, err := instant.MarshalText()
	return err
}

func limitTime(instant time.Time) time.Time {
	return selectEarlier(selectLater(instant, minTime), maxTime)
}

func validateLength(field, text string) error {
	if len(text) > api.MaxStreamBytes {
		return fmt.Errorf("%s has %d bytes; the limit is %d", field, len(text), api.MaxStreamBytes)
	}
	return nil
}

func truncateMessage(message *string) {
	if len(*message) > MaxMessageBytes {
		*message = FormatMessage("%s", *message)
	}
}

// ValidateCapacity checks the slots and labels of a worker.
func ValidateCapacity(slots int, labels []string) (err error) {
	if slots < 1 || slots > maxWorkerSlots {
		return fmt.Errorf("slots %d must be between 1 and %d", slots, maxWorkerSlots)
	}
	if len(labels) > maxWorkerLabels {
		return fmt.Errorf("the worker has %d labels; the limit is %d", len(labels), maxWorkerLabels)
	}
	for _, label := range labels {
		err = cmp.Or(err, api.ValidateText("label", label, api.MaxBuildIDBytes))
	}
	return err
}

func (w *WorkerRegistered) normalize() error { return ValidateCapacity(w.Slots, w.Labels) }

func (w *WorkerProcess) normalize() error { return validateLength("nonce", w.Nonce) }

func (t *TaintCreated) normalize() error { return ValidateReason(t.Reason) }

func (o *RunOutcome) normalize() error {
	truncateMessage(&o.Message)
	return nil
}

func (o *WantOutcome) normalize() error {
	truncateMessage(&o.Message)
	return cmp.Or(validateLength("run_id", o.RunID), validateLength("failed_input", o.FailedInput), validateLength("awaited_input", o.AwaitedInput),
		validateLength("failure_kind", string(o.FailureKind)))
}

func (r *Rank) normalize() error {
	if len(r.Ancestors) > maxDecodedAncestors {
		return fmt.Errorf("ancestors has %d partitions; the limit is %d", len(r.Ancestors), maxDecodedAncestors)
	}
	err := validateLength("root_realm", r.RootRealm)
	for _, name := range r.Ancestors {
		err = cmp.Or(err, partition.Validate(name))
	}
	return err
}

// sealableKinds have streams that end. The scheduler or a worker appends to each other stream for as long as the realm exists.
var sealableKinds = []Kind{KindWant, KindRun, KindTaint, KindBackfill, KindCode, KindOutput, KindLog}

// ValidateSeals refuses to seal a build stream that never ends, because no later append could undo that.
func ValidateSeals(appends []api.StreamAppend) error {
	for index := range appends {
		part := &appends[index]
		if len(part.Events) == 0 || !part.Events[len(part.Events)-1].Seal {
			continue
		}
		realm, _ := api.SplitStream(part.Stream)
		if kind, _ := SplitStream(part.Stream); strings.HasPrefix(part.Stream, StreamPrefix(realm)) && !slices.Contains(sealableKinds, kind) {
			return api.Errorf(api.CodeInvalidArgument, "stream %.255q cannot be sealed, because the builds of its realm append to it", part.Stream)
		}
	}
	return nil
}
