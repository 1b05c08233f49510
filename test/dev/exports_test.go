package dev_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestExportsOfHeadquartersSurviveAResumeAndCanChange(t *testing.T) {
	t.Parallel()
	directory := createDirectory(t)
	refused := startDev(t, directory, "--hq-exports", "site-01/").WaitForExit()
	require.Contains(t, refused.Stderr, `hq-exports: prefix "site-01/" must start with "hq/"`)

	const inbox, employee = "hq/inbox/site-01/note", "hq/employee/42"
	for index, step := range []struct {
		flags    []string
		expected map[string]api.Code
	}{
		{[]string{"--hq-exports", "hq/prices/,hq/inbox/{realm}/"}, map[string]api.Code{inbox: "", employee: api.CodePermissionDenied}},
		{nil, map[string]api.Code{inbox: "", employee: api.CodePermissionDenied}},
		{[]string{"--hq-exports", ""}, map[string]api.Code{inbox: api.CodePermissionDenied, employee: api.CodePermissionDenied}},
		{[]string{"--hq-exports", "hq/"}, map[string]api.Code{inbox: "", employee: ""}},
	} {
		dev := startDev(t, directory, append(step.flags, "--sites", "1", "--nodes", "1", "--hq-nodes", "1", "--workers", "0")...)
		realms := dev.waitForReady().Realms
		if index == 0 {
			appendEvent(t, realms[0], inbox)
			appendEvent(t, realms[0], employee)
		}
		marker := fmt.Sprint("hq/prices/", index)
		appendEvent(t, realms[0], marker)
		site, position := openClient(t, realms[1]), waitForEvent(t, realms[0], marker).Position
		for stream, expected := range step.expected {
			harness.WaitUntil(t, func(ctx context.Context) error {
				if _, err := site.ReadStream(ctx, api.ReadStreamRequest{Stream: stream, MinPosition: position}); api.CodeOf(err) != expected {
					return api.Errorf(api.CodeInternal, "with %q, stream %s gives %v, expected code %q", step.flags, stream, err, expected)
				}
				return nil
			})
		}
		dev.shutDown()
	}
}
