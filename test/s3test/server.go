// Package s3test starts a real S3 server on loopback, behind a proxy that injects faults.
package s3test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/harness"
)

// Bucket is the name of a server's only bucket.
const Bucket = "archive"

const accessKey, secretKey, region = "test", "testsecret", "us-east-1"

// Fault handles a request in place of the server, to which forward passes it.
type Fault func(writer http.ResponseWriter, request *http.Request, forward http.Handler)

// Server ends with its test.
type Server struct {
	// Environment has the NAME=VALUE entries with which a process reaches the server.
	Environment []string
	fault       atomic.Pointer[Fault]
}

// SetFault applies fault to all further requests, or none if it is nil.
func (s *Server) SetFault(fault Fault) { s.fault.Store(&fault) }

// Start runs the SeaweedFS binary that REALMLOG_TEST_SEAWEEDFS names, or else versitygw, which it builds.
func Start(t testing.TB) *Server {
	const portCount = 8
	firstPort := harness.ReservePorts(t, portCount)
	address := fmt.Sprint("127.0.0.1:", firstPort)
	command := newServerCommand(t, firstPort)
	keys := []string{"AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey}
	command.Env, command.SysProcAttr = keys, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	admin, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, MaxRetries: 1})
	require.NoError(t, err)
	harness.WaitUntil(t, func(ctx context.Context) error { return admin.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{}) })

	server := &Server{}
	// The Host header stays, because it is signed.
	forward := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.Out.URL.Scheme, request.Out.URL.Host = "http", address }}
	transport := &http.Transport{MaxIdleConnsPerHost: 256}
	forward.Transport = transport
	t.Cleanup(transport.CloseIdleConnections)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if fault := server.fault.Load(); fault != nil && *fault != nil {
			(*fault)(writer, request, forward)
			return
		}
		forward.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	server.Environment = append([]string{"AWS_ENDPOINT_URL=" + proxy.URL, "AWS_ENDPOINT_URL_S3=" + proxy.URL, "AWS_REGION=" + region}, keys...)
	return server
}

func newServerCommand(t testing.TB, firstPort int) *exec.Cmd {
	if weed := os.Getenv("REALMLOG_TEST_SEAWEEDFS"); weed != "" {
		command := exec.Command(weed, "server", "-dir="+t.TempDir(), "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.peers=none",
			"-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=100", "-s3", "-s3.port.iceberg=0")
		for index, service := range []string{"s3", "master", "volume", "filer"} {
			port := firstPort + 2*index
			command.Args = append(command.Args, fmt.Sprintf("-%s.port=%d", service, port), fmt.Sprintf("-%s.port.grpc=%d", service, port+1))
		}
		return command
	}
	binary, err := buildVersitygw()
	require.NoError(t, err)
	return exec.Command(binary, "--access", accessKey, "--secret", secretKey, "--port", fmt.Sprint("127.0.0.1:", firstPort), "--quiet", "--keep-alive", "posix", t.TempDir())
}

// buildVersitygw returns a path in the build cache. The server has a module of its own, so it is no dependency of realmlog.
var buildVersitygw = sync.OnceValues(func() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", err
	}
	build := exec.Command("go", "tool", "-n", "versitygw")
	build.Dir, build.Stderr = filepath.Join(filepath.Dir(string(moduleFile)), "test", "s3test", "versitygw"), os.Stderr
	path, err := build.Output()
	return strings.TrimSpace(string(path)), err
})
