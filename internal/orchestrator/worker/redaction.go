package worker

import (
	"bytes"
	"io"
	"slices"
	"strconv"
	"strings"
)

const redactionMarker = "[redacted]"

// redactor replaces each run of bytes that belong to occurrences of secrets, also across writes and if they overlap.
// It holds back only an end that a later write could complete to a secret.
type redactor struct {
	// destination must not fail.
	destination io.Writer
	secrets     map[string]string
	pending     []byte
	// coveredCount bytes at the start of pending belong to a secret whose marker has been written.
	coveredCount int
}

func (r *redactor) Write(data []byte) (int, error) {
	if len(r.secrets) == 0 {
		return r.destination.Write(data)
	}
	r.pending = append(r.pending, data...)
	r.writePending(false)
	return len(data), nil
}

// flush writes what is held back.
func (r *redactor) flush() { r.writePending(true) }

func (r *redactor) writePending(isLast bool) {
	secrets := listSecretForms(r.secrets)
	var output []byte
	for ; len(r.pending) > 0; r.pending = r.pending[1:] {
		length, isUndecided := matchSecrets(r.pending, secrets)
		if isUndecided && !isLast {
			break
		}
		if r.coveredCount == 0 && length > 0 {
			output = append(output, redactionMarker...)
		} else if r.coveredCount == 0 {
			output = append(output, r.pending[0])
		}
		r.coveredCount = max(r.coveredCount, length, 1) - 1
	}
	_, _ = r.destination.Write(output)
}

// listSecretForms adds two forms of each value: without the line break of the file that it came from, and as error messages quote it.
func listSecretForms(secrets map[string]string) (forms [][]byte) {
	for _, secret := range secrets {
		trimmed := strings.TrimSpace(secret)
		quoted := strconv.Quote(trimmed)
		for _, form := range slices.Compact([]string{secret, trimmed, quoted[1 : len(quoted)-1]}) {
			forms = append(forms, []byte(form))
		}
	}
	return forms
}

// matchSecrets returns the length of the longest secret that text starts with, and whether text is the start of a longer one.
func matchSecrets(text []byte, secrets [][]byte) (length int, isUndecided bool) {
	for _, secret := range secrets {
		if bytes.HasPrefix(text, secret) {
			length = max(length, len(secret))
		} else if bytes.HasPrefix(secret, text) {
			isUndecided = true
		}
	}
	return length, isUndecided
}

func redactText(text string, secrets map[string]string) string {
	var output strings.Builder
	filter := redactor{destination: &output, secrets: secrets, pending: []byte(text)}
	filter.flush()
	return output.String()
}
