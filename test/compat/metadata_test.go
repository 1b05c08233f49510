package compat_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kurrent-io/KurrentDB-Client-Go/kurrentdb"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func (c connection) trySetMetadata(stream, text string) error {
	event := newEvents("$metadata")[0]
	event.Data = []byte(text)
	return c.tryAppend("$$"+stream, kurrentdb.Any{}, event)
}

func (c connection) readTypes(stream string, from kurrentdb.StreamPosition, direction kurrentdb.Direction) string {
	c.t.Helper()
	return c.collectTypes(c.ReadStream(c.ctx, stream, kurrentdb.ReadStreamOptions{From: from, Direction: direction, ResolveLinkTos: true}, 100))
}

func TestMetadataHidesEventsFromStreamReads(t *testing.T) {
	_, c := startSingleNode(t)
	var metadata kurrentdb.StreamMetadata
	metadata.SetMaxCount(2)
	metadata.AddCustomProperty("owner", "shop")
	require.NoError(t, extractError(c.SetStreamMetadata(c.ctx, "s", kurrentdb.AppendToStreamOptions{StreamState: kurrentdb.NoStream{}}, metadata)))
	stored, err := c.GetStreamMetadata(c.ctx, "s", kurrentdb.ReadStreamOptions{})
	require.NoError(t, err)
	require.Equal(t, &metadata, stored)
	requireCode(t, kurrentdb.ErrorCodeResourceNotFound, extractError(c.readStream("s")))

	require.NoError(t, c.tryAppend("s", kurrentdb.NoStream{}, newEvents("A B C D")...))
	for _, test := range []struct{ metadata, expectedForward, expectedBackward string }{
		{`{"$tb":1}`, "B C D", "D C B"},
		{`{"$tb":9}`, "", ""},
		{`{"$tb":3,"$maxCount":2}`, "D", "D"},
		{`{"$maxAge":18446744073709551615,"$maxCount":18446744073709551615,"$acl":{}}`, "A B C D", "D C B A"},
		{`{"$tb":1,"$maxCount":2,"$maxAge":3600}`, "C D", "D C"},
	} {
		require.NoError(t, c.trySetMetadata("s", test.metadata))
		require.Equal(t, test.expectedForward, c.readTypes("s", kurrentdb.Start{}, kurrentdb.Forwards), test.metadata)
		require.Equal(t, test.expectedBackward, c.readTypes("s", kurrentdb.End{}, kurrentdb.Backwards), test.metadata)
	}
	require.Empty(t, c.readTypes("s", kurrentdb.Revision(1), kurrentdb.Backwards))
	subscription, err := c.SubscribeToStream(c.ctx, "s", kurrentdb.SubscribeToStreamOptions{From: kurrentdb.Start{}})
	require.NoError(t, err)
	requireMessages(t, subscription, "C D |")
	c.appendEvents("s", newEvents("E F G")...)
	requireMessages(t, subscription, "E F G")
	for prefix, expected := range map[string]string{"s": "A B C D E F G |", "@hq/s": "A B C D E F G |", "$$s": strings.Repeat("$metadata ", 6) + "|"} {
		filter := &kurrentdb.SubscriptionFilter{Type: kurrentdb.StreamFilterType, Prefixes: []string{prefix}}
		all, err := c.SubscribeToAll(c.ctx, kurrentdb.SubscribeToAllOptions{From: kurrentdb.Start{}, Filter: filter})
		require.NoError(t, err)
		requireMessages(t, all, expected)
	}
}

func TestMaxAgeHidesExactlyTheOlderEvents(t *testing.T) {
	_, c := startSingleNode(t)
	require.NoError(t, c.trySetMetadata("s-1", `{"$maxAge":1}`))
	harness.WaitUntil(t, func(context.Context) error {
		c.appendEvents("s-1", newEvents("A")...)
		all, err := c.readStream("$ce-s")
		require.NoError(t, err)
		earliestCutoff := time.Now().Add(-time.Second)
		visible, err := c.readStream("s-1")
		require.NoError(t, err)
		latestCutoff, hiddenCount := time.Now().Add(-time.Second), len(all)-len(visible)
		if hiddenCount < 3 || len(visible) == 0 {
			return fmt.Errorf("%d of %d events are hidden", hiddenCount, len(all))
		}
		require.Less(t, all[hiddenCount-1].CreatedDate, latestCutoff)
		require.GreaterOrEqual(t, visible[0].CreatedDate, earliestCutoff)
		return nil
	})
}

func TestMetadataWithoutEffectIsRefused(t *testing.T) {
	_, c := startSingleNode(t)
	requireCode(t, kurrentdb.ErrorCodeUnsupportedFeature,
		c.trySetMetadata("s", `{"$acl":{"$r":["admin"]}}`), c.trySetMetadata("s", `{"$acl":"$systemStreamAcl"}`),
		c.trySetMetadata("s", `{"$tb":9223372036854775807}`),
		c.trySetMetadata("$ce-s", "{}"), c.trySetMetadata("$all", "{}"), c.trySetMetadata("build/job/report", "{}"),
	)
	for _, text := range []string{"[]", `{"$maxCount":-1}`, `{"$maxAge":"1h"}`} {
		require.ErrorContains(t, c.trySetMetadata("s", text), "invalid_argument")
	}
	requireCode(t, kurrentdb.ErrorCodeResourceNotFound, extractError(c.readStream("$$s")))

	longestName := strings.Repeat("s", api.MaxStreamBytes-len("hq/"))
	c.appendEvents(longestName, newEvents("A")...)
	require.Error(t, c.trySetMetadata(longestName, "{}"))
	require.Equal(t, "A", c.readTypes(longestName, kurrentdb.Start{}, kurrentdb.Forwards))
}

func TestMetadataAndProjectionsApplyToMirrors(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	hq, site := connectClient(t, local, "hq", ""), connectClient(t, local, "site-01", "")
	site.appendEvents("valve-1", newEvents("Opened Closed")...)
	require.NoError(t, hq.trySetMetadata("@site-01/valve-1", `{"$maxCount":1}`))
	local.WaitForMirror("hq", "site-01")
	hq.appendEvents("valve-2", newEvents("Opened")...)
	require.Equal(t, "Closed", site.readTypes("valve-1", kurrentdb.Start{}, kurrentdb.Forwards))
	for stream, expected := range map[string]string{
		"@site-01/valve-1": "Closed", "$ce-valve": "Opened", "$ce-@site-*/valve": "Opened Closed", "$et-Opened": "Opened Opened",
	} {
		require.Equal(t, expected, hq.readTypes(stream, kurrentdb.Start{}, kurrentdb.Forwards), stream)
	}
}

func TestMetadataAndProjectionsNeedTheGrantsOfTheirStreams(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}, TLS: true, CertificateDirectory: prepareCertificates(t)})
	admin, shop := connectClient(t, local, "hq", adminUserInfo), connectClient(t, local, "hq", "shop:"+password+"@")
	admin.appendEvents("salary-1", newEvents("Paid")...)
	shop.appendEvents("order-1", newEvents("Created Paid")...)
	require.NoError(t, admin.trySetMetadata("salary-1", "{}"))
	require.NoError(t, shop.trySetMetadata("audit", "{}"))
	require.NoError(t, shop.trySetMetadata("order-1", `{"$maxCount":1}`))
	require.Equal(t, "Paid", shop.readTypes("order-1", kurrentdb.Start{}, kurrentdb.Forwards))
	require.Equal(t, "Created Paid", shop.readTypes("$ce-order", kurrentdb.Start{}, kurrentdb.Forwards))
	requireCode(t, kurrentdb.ErrorCodeAccessDenied,
		shop.trySetMetadata("salary-1", "{}"), extractError(shop.readStream("$$salary-1")), extractError(shop.readStream("$$audit")),
		extractError(shop.readStream("$ce-salary")), extractError(shop.SubscribeToStream(shop.ctx, "$ce-salary", kurrentdb.SubscribeToStreamOptions{})),
	)
	allLinks, err := admin.readStream("$et-Paid")
	require.NoError(t, err)
	require.Len(t, allLinks, 2)
	permittedLinks, err := shop.readStream("$et-Paid")
	require.NoError(t, err)
	require.Equal(t, allLinks[1:], permittedLinks)
}
