package s3test_test

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/objectstore"
	"github.com/kolvana/realmlog/test/s3test"
)

func openStore(t *testing.T, location string) objectstore.Store {
	store, err := objectstore.Open(location)
	require.NoError(t, err)
	return store
}

func startBucket(t *testing.T) (*s3test.Server, objectstore.Store) {
	server := s3test.Start(t)
	for _, entry := range server.Environment {
		name, value, _ := strings.Cut(entry, "=")
		t.Setenv(name, value)
	}
	require.NoError(t, openStore(t, "s3://"+s3test.Bucket+"/fleet-2").Create(t.Context(), "a", []byte("of another prefix")))
	return server, openStore(t, "s3://"+s3test.Bucket+"/fleet")
}

func listKeys(t *testing.T, store objectstore.Store, prefix, after string) (keys []string) {
	for object, err := range store.List(t.Context(), prefix, after) {
		require.NoError(t, err)
		require.EqualValues(t, len(object.Key), object.Bytes)
		keys = append(keys, object.Key)
	}
	return keys
}

func TestBucketAndDirectoryKeepTheContractOfAStore(t *testing.T) {
	_, bucket := startBucket(t)
	for name, store := range map[string]objectstore.Store{"bucket": bucket, "directory": openStore(t, "file://"+t.TempDir())} {
		t.Run(name, func(t *testing.T) {
			ctx, keys := t.Context(), []string{"log/1", "log/2", "log/3", "manifest/1"}
			for _, key := range keys {
				require.NoError(t, store.Create(ctx, key, []byte(key)))
			}
			require.ErrorIs(t, store.Create(ctx, "log/1", []byte("other")), fs.ErrExist)
			require.ErrorIs(t, store.Create(ctx, "../outside", nil), fs.ErrInvalid)
			part := make([]byte, 3)
			require.NoError(t, store.ReadRange(ctx, "log/1", part, 2))
			require.Equal(t, "g/1", string(part))
			for _, offset := range []int64{3, 5, 9} {
				require.ErrorIs(t, store.ReadRange(ctx, "log/1", part, offset), io.EOF, "offset %d", offset)
			}
			require.ErrorIs(t, store.ReadRange(ctx, "log/4", part, 0), fs.ErrNotExist)
			require.NoError(t, store.Replace(ctx, "log/1", []byte("other")))
			require.NoError(t, store.ReadRange(ctx, "log/1", part, 2))
			require.Equal(t, "her", string(part))
			require.Equal(t, keys, listKeys(t, store, "", ""))
			require.Equal(t, keys[1:3], listKeys(t, store, "log/", "log/1"))
			require.NoError(t, store.Create(ctx, "manifest/garbage", []byte("garbage")))
			require.NoError(t, store.Delete(ctx, "manifest/1"))
			require.NoError(t, store.Delete(ctx, "manifest/1"))
			require.NoError(t, store.Delete(ctx, "manifest/1", "manifest/garbage", "manifest/missing"))
			_, deletedErr := store.Read(ctx, "manifest/garbage")
			require.ErrorIs(t, deletedErr, fs.ErrNotExist)
			require.Equal(t, keys[:3], listKeys(t, store, "", ""))

			canceled, cancel := context.WithCancel(ctx)
			cancel()
			var listErr error
			for _, listErr = range store.List(canceled, "", "") {
				continue
			}
			require.ErrorIs(t, listErr, context.Canceled)

			// SeaweedFS takes a second for each contender, so the races run at the same time.
			const raceCount, writerCount = 10, 4
			winners := map[string]chan string{}
			var writers sync.WaitGroup
			for race := range raceCount {
				key, raceWinners := fmt.Sprint("race/", race), make(chan string, writerCount)
				winners[key] = raceWinners
				for writer := range writerCount {
					writers.Go(func() {
						if content := fmt.Sprint(writer); store.Create(ctx, key, []byte(content)) == nil {
							raceWinners <- content
						}
					})
				}
			}
			writers.Wait()
			for key, raceWinners := range winners {
				require.Len(t, raceWinners, 1)
				content, err := store.Read(ctx, key)
				require.NoError(t, err)
				require.Equal(t, <-raceWinners, string(content))
			}
		})
	}
}

func TestCreateWhoseAnswerIsLostFindsItsOwnObject(t *testing.T) {
	server, store := startBucket(t)
	var requestCount atomic.Int64
	server.SetFault(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if requestCount.Add(1) > 1 {
			forward.ServeHTTP(writer, request)
			return
		}
		forward.ServeHTTP(httptest.NewRecorder(), request)
		writer.WriteHeader(http.StatusServiceUnavailable)
	})
	require.ErrorIs(t, store.Create(t.Context(), "a", []byte("a")), fs.ErrExist)
	require.Equal(t, []string{"a"}, listKeys(t, store, "", ""))
}

func TestMissingBucketOrDirectoryIsNoMissingObject(t *testing.T) {
	startBucket(t)
	for _, location := range []string{"s3://absent/fleet", "file://" + t.TempDir() + "/unmounted"} {
		_, err := openStore(t, location).Read(t.Context(), "a")
		require.Error(t, err)
		require.NotErrorIs(t, err, fs.ErrNotExist, location)
	}
}

func newErrorFault(status int, code string) s3test.Fault {
	return func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		http.Error(writer, "<Error><Code>"+code+"</Code></Error>", status)
	}
}

func TestFailureOfAProxyIsNoMissingOrShortObject(t *testing.T) {
	server, store := startBucket(t)
	require.NoError(t, store.Create(t.Context(), "a", []byte("content")))
	for name, fault := range map[string]s3test.Fault{
		"no route": func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			http.NotFound(writer, request)
		},
		"ignored range": func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			request.Header.Del("Range")
			http.ServeContent(writer, request, "a", time.Now(), strings.NewReader("content"))
		},
		"lost body": func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
			response := httptest.NewRecorder()
			forward.ServeHTTP(response, request)
			maps.Copy(writer.Header(), response.Header())
			writer.Header().Del("Content-Length")
			writer.WriteHeader(response.Code)
		},
	} {
		t.Run(name, func(t *testing.T) {
			server.SetFault(fault)
			err := store.ReadRange(t.Context(), "a", make([]byte, 3), 2)
			require.Error(t, err)
			require.NotErrorIs(t, err, fs.ErrNotExist)
			require.NotErrorIs(t, err, io.EOF)
		})
	}
}

func TestDeleteSucceedsIfTheServerReportsAMissingKey(t *testing.T) {
	server, store := startBucket(t)
	server.SetFault(newErrorFault(http.StatusNotFound, "NoSuchKey"))
	require.NoError(t, store.Delete(t.Context(), "a"))
}

func TestUploadIsRetriedAfterARequestTimeout(t *testing.T) {
	server, store := startBucket(t)
	server.SetFault(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		server.SetFault(nil)
		newErrorFault(http.StatusBadRequest, "RequestTimeout")(writer, request, forward)
	})
	require.NoError(t, store.Create(t.Context(), "a", []byte("a")))
}

func TestInvalidLocationIsRefused(t *testing.T) {
	for _, location := range []string{"", "/archive", "file://archive", "s3://", "s3://user:password@bucket", "https://example.com/bucket"} {
		_, err := objectstore.Open(location)
		require.ErrorIs(t, err, fs.ErrInvalid, location)
		require.NotContains(t, err.Error(), "password")
	}
}
