package access

import (
	"context"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/server/service"
)

func (b backend) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	return callUnlessDenied(ctx, b.inner.ReadStream, request, requireGrant(ctx, auth.RoleRead, replay.FindRequiredPrefix(request.Stream)))
}

// ReadEvents omits the events that the principal cannot read, unless the filter is strict. Cursors are the same for every principal.
func (b backend) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	principal := auth.PrincipalFrom(ctx)
	if principal.Allows(auth.RoleRead, "") {
		return b.inner.ReadEvents(ctx, request)
	}
	request.Filter.Grants = principal.ListPrefixes(auth.RoleRead, "")
	if request.Filter.Strict {
		return b.readStrictPage(ctx, principal, request)
	}
	requestedPrefix := request.Filter.StreamPrefix
	if err := narrowReplay(principal, request.Realm, &request.Filter); err != nil {
		return api.EventPage{}, err
	}
	page, err := b.inner.ReadEvents(ctx, request)
	if api.CodeOf(err) == api.CodePermissionDenied && request.Filter.StreamPrefix != requestedPrefix {
		// The granted prefix is not exported to this realm, which is an error only if the requested one is not either.
		realm, _ := api.SplitStream(request.Filter.StreamPrefix)
		request.Filter.StreamPrefix = max(realm+"/", requestedPrefix)
		page, err = b.inner.ReadEvents(ctx, request)
	}
	page.Events = slices.DeleteFunc(slices.Clone(page.Events), func(event api.Event) bool { return !canReadEvent(principal, request.Realm, &event) })
	return page, err
}

// narrowReplay returns an error unless principal can read some of the replay of realm with filter, and all of its RequiredPrefixes.
// It narrows filter to the grants as far as one prefix can, which lets the store skip unrelated history.
func narrowReplay(principal *auth.Principal, realm string, filter *api.Filter) error {
	if !filter.Strict {
		if err := requirePrefixes(principal, filter.RequiredPrefixes); err != nil {
			return err
		}
	}
	scope := filter.LiteralPrefix()
	if realm != "" && !strings.HasPrefix(scope, realm+"/") {
		scope = realm + "/"
	}
	prefixes := principal.ListPrefixes(auth.RoleRead, scope)
	if len(prefixes) == 0 {
		return principal.Require(auth.RoleRead, scope)
	}
	if common := service.FindCommonPrefix(prefixes[0], prefixes[len(prefixes)-1]); strings.HasPrefix(common, filter.StreamPrefix) {
		filter.StreamPrefix = common
	}
	return nil
}

func requirePrefixes(principal *auth.Principal, prefixes []string) error {
	for _, required := range prefixes {
		if err := principal.Require(auth.RoleRead, required); err != nil {
			return err
		}
	}
	return nil
}

// AssignCursors needs no grant: it only translates positions that an authorized call has returned.
func (b backend) AssignCursors(ctx context.Context, stream string, events []api.Event) error {
	return b.inner.AssignCursors(ctx, stream, events)
}

// ReadRealmID needs no grant, like AssignCursors.
func (b backend) ReadRealmID(ctx context.Context) (string, error) { return b.inner.ReadRealmID(ctx) }

// ListStreams lists each readable prefix in turn. Filtering one list could
// produce an empty page, which has no last name to continue after.
func (b backend) ListStreams(ctx context.Context, request api.ListStreamsRequest) (list api.StreamList, err error) {
	principal := auth.PrincipalFrom(ctx)
	if principal.Allows(auth.RoleRead, request.Prefix) {
		return b.inner.ListStreams(ctx, request)
	}
	prefixes := principal.ListPrefixes(auth.RoleRead, request.Prefix)
	if len(prefixes) == 0 {
		return list, principal.Require(auth.RoleRead, request.Prefix)
	}
	if request.Limit, err = api.ResolvePageLimit(request.Limit); err != nil {
		return list, err
	}
	list.Streams = []api.StreamInfo{}
	probe := api.ListStreamsRequest{Prefix: request.Prefix, Limit: 1, Stale: request.Stale}
	for _, request.Prefix = range prefixes {
		if request.Limit == 0 {
			return list, nil
		}
		part, err := b.inner.ListStreams(ctx, request)
		if api.CodeOf(err) == api.CodePermissionDenied {
			// As in ReadEvents, only the requested prefix must be exported.
			_, err = b.inner.ListStreams(ctx, probe)
			part.End = true
		}
		if api.CodeOf(err) == api.CodeUnknownRealm {
			continue
		}
		list.Streams = append(list.Streams, part.Streams...)
		if err != nil || !part.End {
			return list, err
		}
		request.Limit -= len(part.Streams)
	}
	list.End = true
	return list, nil
}
