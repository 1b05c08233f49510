package client

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/protoconv"
)

// dialer has the security settings of a client's connections.
type dialer struct {
	tlsConfig *tls.Config
	// authorization is the value of the Authorization header, if any.
	authorization string
	realm         *expectedRealm
}

// parseEndpoints returns the endpoints of config as HOST:PORT, and how to dial them.
func parseEndpoints(config Config) ([]string, dialer, error) {
	d := dialer{tlsConfig: config.TLS, realm: new(expectedRealm)}
	var addresses []string
	for _, endpoint := range config.Endpoints {
		parsed, err := parseEndpoint(endpoint)
		if err != nil {
			return nil, d, err
		}
		if parsed.Scheme == "https" && d.tlsConfig == nil {
			d.tlsConfig = &tls.Config{}
		}
		addresses = append(addresses, parsed.Host)
	}
	if config.Token != "" {
		d.authorization = "Bearer " + config.Token
	} else if config.Username != "" {
		d.authorization = "Basic " + base64.StdEncoding.EncodeToString([]byte(config.Username+":"+config.Password))
	}
	if d.authorization != "" && d.tlsConfig == nil {
		return nil, d, api.Errorf(api.CodeInvalidArgument, "a token or password requires TLS")
	}
	if len(addresses) == 0 {
		return nil, d, api.Errorf(api.CodeInvalidArgument, "at least one endpoint is required")
	}
	return addresses, d, nil
}

func parseEndpoint(endpoint string) (*url.URL, error) {
	if strings.Contains(endpoint, "@") {
		return nil, api.Errorf(api.CodeInvalidArgument, "an endpoint must not contain a user name or password")
	}
	text := strings.TrimSuffix(strings.TrimSpace(endpoint), "/")
	if !strings.Contains(text, "://") {
		text = "grpc://" + text
	}
	parsed, err := url.Parse(text)
	if err != nil || parsed.Port() == "" || parsed.Path != "" || parsed.Scheme != "grpc" && parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, api.Errorf(api.CodeInvalidArgument, "endpoint %q must be HOST:PORT, http://HOST:PORT or https://HOST:PORT", endpoint)
	}
	return parsed, nil
}

func (d dialer) buildSecurityOptions(newCredentials func(*tls.Config) credentials.TransportCredentials) []grpc.DialOption {
	if d.tlsConfig == nil {
		return []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}
	}
	options := []grpc.DialOption{grpc.WithTransportCredentials(newCredentials(reloadRoots(d.tlsConfig)))}
	if d.tlsConfig.VerifyConnection != nil {
		options = append(options, grpc.WithChainUnaryInterceptor(new(revocationFetcher).interceptUnary))
	}
	if d.authorization != "" {
		options = append(options, grpc.WithPerRPCCredentials(d))
	} else if canRenewCertificate(d.tlsConfig) {
		options = append(options, grpc.WithUnaryInterceptor(interceptUnaryRefusal), grpc.WithStreamInterceptor(interceptStreamRefusal))
	}
	return options
}

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (d dialer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": d.authorization}, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (dialer) RequireTransportSecurity() bool { return true }

// fetchHTTPStatus asks the HTTP port at address for the status, which names the gRPC addresses.
func (d dialer) fetchHTTPStatus(ctx context.Context, address string) (api.Status, error) {
	location := url.URL{Scheme: "http", Host: address, Path: "/v1/status"}
	if d.tlsConfig != nil {
		location.Scheme = "https"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location.String(), nil)
	if err != nil {
		return api.Status{}, err
	}
	if d.authorization != "" {
		request.Header.Set("Authorization", d.authorization)
	}
	response, err := (&http.Transport{TLSClientConfig: reloadRoots(d.tlsConfig), DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return api.Status{}, err
	}
	defer response.Body.Close()
	var body struct {
		api.Status
		Error *api.Error `json:"error"`
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, protoconv.MaxResponseBytes)).Decode(&body); err != nil {
		return api.Status{}, err
	}
	if body.Error != nil && (body.Error.Code == api.CodeUnauthenticated || body.Error.Code == api.CodePermissionDenied) {
		return api.Status{}, body.Error
	}
	if body.Realm == "" {
		return api.Status{}, fmt.Errorf("GET %s returned %s without a realm", &location, response.Status)
	}
	return body.Status, nil
}
