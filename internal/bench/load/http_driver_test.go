package load_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/bench/load"
)

func TestSubscriptionThatEndsWithinAnEventReportsAnUnexpectedEOF(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "data: {\"stream\":\"hq/a\",\"id\":\"first\"}\n\ndata: {\"stream\":\"hq/a\",\"id\":\"sec")
	}))
	defer server.Close()
	var ids []string
	var lastError error
	for event, err := range load.NewHTTPDriver([]string{server.URL}, login.Credentials{}).ReadEvents(t.Context(), api.ReadEventsRequest{Wait: true}) {
		if lastError = err; err == nil {
			ids = append(ids, event.ID)
		}
	}
	require.Equal(t, []string{"first"}, ids)
	require.ErrorIs(t, lastError, io.ErrUnexpectedEOF)
}
