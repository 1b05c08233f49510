package fleet

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"

	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

// ControlClient calls the control API of a running `realmlog dev`.
type ControlClient struct {
	address    string
	httpClient *http.Client
}

// NewControlClient returns a client for the control API at address, which is host:port.
func NewControlClient(address string) *ControlClient {
	return &ControlClient{address: address, httpClient: newDirectHTTPClient(login.Credentials{})}
}

// Call sends one control request, as CallJSON does.
func (c *ControlClient) Call(ctx context.Context, method, path string, requestBody, responseBody any) error {
	return CallJSON(ctx, c.httpClient, method, "http://"+c.address+path, requestBody, responseBody)
}

// DescribeFleet returns the fleet's realms, processes and links.
func (c *ControlClient) DescribeFleet(ctx context.Context) (description Description, err error) {
	if _, port, err := net.SplitHostPort(c.address); err != nil || strings.Contains(port, "/") {
		return description, fmt.Errorf("control address %q must be HOST:PORT, such as %s", c.address, DefaultControlAddress)
	}
	if err := c.Call(ctx, http.MethodGet, "/v1/fleet", nil, &description); err != nil {
		return description, fmt.Errorf("no local fleet answers at %s; start one with `realmlog dev`: %w", c.address, err)
	}
	return description, nil
}

// SetLinkStates sets the state of every link of a realm, or of the one link that
// name refers to, and keeps their other settings. It returns the names of the links.
func (c *ControlClient) SetLinkStates(ctx context.Context, name string, state linkproxy.State) (linkNames []string, err error) {
	description, err := c.DescribeFleet(ctx)
	if err != nil {
		return nil, err
	}
	for _, link := range description.Links {
		if link.From == name || link.To == name {
			linkNames = append(linkNames, link.Name)
		}
	}
	if len(linkNames) == 0 {
		linkNames = []string{name}
	}
	for _, linkName := range linkNames {
		var settings linkproxy.Settings
		path := "/v1/links/" + url.PathEscape(linkName)
		if err := c.Call(ctx, http.MethodGet, path, nil, &settings); err != nil {
			return nil, err
		}
		settings.State, settings.Direction = state, linkproxy.DirectionBoth
		if err := c.Call(ctx, http.MethodPut, path, settings, nil); err != nil {
			return nil, err
		}
	}
	return linkNames, nil
}
