package objectstore

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMalformedCredentialsFileIsNamedWithoutItsSecret(t *testing.T) {
	const secret = "topsecret"
	isSigned := make(chan bool, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isSigned <- strings.Contains(request.Header.Get("Authorization"), "Credential=name/")
		writer.WriteHeader(http.StatusNoContent)
	}))
	defer server.Close()
	for _, entry := range os.Environ() {
		if name, _, _ := strings.Cut(entry, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	path := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	t.Setenv("AWS_CONFIG_FILE", path+"-absent")
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
	t.Setenv("AWS_REGION", "region")
	store, err := Open("s3://bucket")
	require.NoError(t, err)
	sendRequest := func(content string) error {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return store.Delete(t.Context(), "key")
	}

	require.NoError(t, store.Delete(t.Context(), "key"))
	require.False(t, <-isSigned)
	require.NoError(t, sendRequest("[other]\n"))
	require.False(t, <-isSigned)
	for content, cause := range map[string]string{
		"[default\n": "unclosed section",
		"[default]\naws_secret_access_key " + secret:   "key-value delimiter not found",
		"[default]\naws_secret_access_key = " + secret: "partial static credentials",
	} {
		err := sendRequest(content)
		require.ErrorContains(t, err, cause)
		require.NotContains(t, err.Error(), secret)
	}
	require.NoError(t, sendRequest("[default]\naws_access_key_id = name\naws_secret_access_key = "+secret))
	require.True(t, <-isSigned)
}
