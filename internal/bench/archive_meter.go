package bench

import (
	"cmp"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"time"
)

const (
	// maxIdleArchiveConnections is what a node keeps itself.
	maxIdleArchiveConnections = 256
	archiveHeaderTimeout      = time.Minute
)

// startArchiveMeter counts in archiveRequestCount the requests of the nodes that run with the returned environment.
// It does so only for an S3 endpoint without TLS, because a signature names the host to which a node sends its request.
func (r *run) startArchiveMeter(archiveURL string) (environment []string, err error) {
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")))
	if !strings.HasPrefix(archiveURL, "s3://") || err != nil || endpoint.Scheme != "http" {
		return nil, nil //nolint:nilerr // A node reports an invalid endpoint.
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{MaxIdleConnsPerHost: maxIdleArchiveConnections}
	server := &http.Server{ReadHeaderTimeout: archiveHeaderTimeout, Handler: &httputil.ReverseProxy{
		Transport: transport,
		Rewrite: func(request *httputil.ProxyRequest) {
			r.archiveRequestCount.Add(1)
			request.Out.URL.Scheme, request.Out.URL.Host = endpoint.Scheme, endpoint.Host
		},
	}}
	go func() { _ = server.Serve(listener) }()
	r.addCleanup(transport.CloseIdleConnections)
	r.addCleanup(func() { _ = server.Close() })
	return []string{"AWS_ENDPOINT_URL_S3=http://" + listener.Addr().String()}, nil
}
