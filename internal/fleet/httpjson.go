package fleet

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/login"
)

// CallJSON sends requestBody as JSON and decodes the answer into responseBody;
// either may be nil. An error answer of a node or the control API is an *api.Error.
func CallJSON(ctx context.Context, client *http.Client, method, url string, requestBody, responseBody any) error {
	var encoded bytes.Buffer
	if requestBody != nil {
		if err := json.NewEncoder(&encoded).Encode(requestBody); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, &encoded)
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode/100 != 2 {
		var failure errorResponse
		if json.Unmarshal(data, &failure) == nil && failure.Error != nil {
			return failure.Error
		}
		return fmt.Errorf("%s %s: status %d: %.200q", method, url, response.StatusCode, data)
	}
	if responseBody == nil {
		return nil
	}
	return json.Unmarshal(data, responseBody)
}

type errorResponse struct {
	Error *api.Error `json:"error"`
}

// newDirectHTTPClient returns a client that ignores proxy settings and keeps no
// idle connections, which would cost a large fleet one open file per node.
func newDirectHTTPClient(credentials login.Credentials) *http.Client {
	client := credentials.NewHTTPClient(&http.Transport{DisableKeepAlives: true})
	client.Timeout = requestTimeout
	return client
}
