package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/kolvana/realmlog/internal/base/notify"
)

// maxAttempts covers brief throttling. Callers retry after longer failures.
const maxAttempts = 4

const firstRetryDelay = 200 * time.Millisecond

type bucket struct {
	client *minio.Core
	// uploader does not retry, because the library would rewind a body that the refused request is still sending.
	uploader *minio.Client
	name     string
	// prefix is empty or ends with a slash.
	prefix string
}

// openBucket takes the endpoint, the region and the credentials from the AWS_* environment variables, or the credentials from the shared file.
func openBucket(name, prefix string) (Store, error) {
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("AWS_ENDPOINT_URL must be https://HOST[:PORT] or http://HOST[:PORT]")
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	// With the library's 16 idle connections per host, most requests of a read-ahead would need a handshake.
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	options := minio.Options{
		Transport: transport,
		Creds:     loadCredentials(),
		Secure:    endpoint.Scheme == "https", Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), MaxRetries: maxAttempts,
	}
	client, err := minio.NewCore(endpoint.Host, new(options))
	options.MaxRetries = 1
	uploader, uploaderErr := minio.New(endpoint.Host, &options)
	if prefix != "" {
		prefix += "/"
	}
	return &bucket{client: client, uploader: uploader, name: name, prefix: prefix}, cmp.Or(err, uploaderErr, s3utils.CheckValidBucketName(name))
}

func (b *bucket) convertError(operation, key string, err error) error {
	if err == nil {
		return nil
	}
	switch response := minio.ToErrorResponse(err); response.Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
		// The library gives this code to any 404, also that of a proxy without a route.
		if response.XMLName.Local == "" {
			err = errors.New("status 404 without an S3 error document")
		}
	case minio.InvalidObjectState:
		err = ErrColdStorage
	case minio.InvalidRange:
		err = io.EOF
	case minio.PreconditionFailed:
		err = fs.ErrExist
	}
	return &fs.PathError{Op: operation, Path: fmt.Sprintf("s3://%s/%s%s", b.name, b.prefix, key), Err: err}
}

func (b *bucket) Create(ctx context.Context, key string, data []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	return b.putObject(ctx, key, data, options)
}

func (b *bucket) Replace(ctx context.Context, key string, data []byte) error {
	return b.putObject(ctx, key, data, minio.PutObjectOptions{})
}

func (b *bucket) putObject(ctx context.Context, key string, data []byte, options minio.PutObjectOptions) error {
	if err := validateKey(key); err != nil {
		return err
	}
	// With Content-MD5 the server refuses a body that was damaged in transit.
	options.DisableMultipart, options.SendContentMd5, options.DisableContentSha256 = true, true, true
	for attempt := 1; ; attempt++ {
		_, err := b.uploader.PutObject(ctx, b.name, b.prefix+key, bytes.NewReader(data), int64(len(data)), options)
		if err == nil || attempt == maxAttempts || !isRetryable(err) || notify.Sleep(ctx, rand.N(firstRetryDelay<<attempt)) != nil {
			return b.convertError("create", key, err)
		}
	}
}

// isRetryable includes the conflict that S3 reports when two conditional writes race.
func isRetryable(err error) bool {
	response := minio.ToErrorResponse(err)
	return response.StatusCode >= http.StatusInternalServerError || response.Code == "RequestTimeout" ||
		slices.Contains([]int{0, http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests}, response.StatusCode)
}

func (b *bucket) readBody(ctx context.Context, key string, options minio.GetObjectOptions, read func(io.Reader, http.Header) error) error {
	if err := validateKey(key); err != nil {
		return err
	}
	body, _, header, err := b.client.GetObject(ctx, b.name, b.prefix+key, options)
	if err == nil {
		err = errors.Join(read(body, header), body.Close())
	}
	return b.convertError("read", key, err)
}

func (b *bucket) Read(ctx context.Context, key string) (data []byte, err error) {
	err = b.readBody(ctx, key, minio.GetObjectOptions{}, func(body io.Reader, _ http.Header) (err error) {
		data, err = io.ReadAll(body)
		return err
	})
	return data, err
}

func (b *bucket) ReadRange(ctx context.Context, key string, buffer []byte, offset int64) error {
	var options minio.GetObjectOptions
	expectedLast := offset + int64(len(buffer)) - 1
	if err := options.SetRange(offset, expectedLast); err != nil {
		return err
	}
	return b.readBody(ctx, key, options, func(body io.Reader, header http.Header) error {
		// A response without Content-Range has the whole object, which the library accepts for any offset.
		contentRange := cmp.Or(header.Get("Content-Range"), fmt.Sprintf("bytes 0-%d/*", expectedLast))
		var first, last int64
		if _, err := fmt.Sscanf(contentRange, "bytes %d-%d/", &first, &last); err != nil || first != offset {
			return fmt.Errorf("the response has the range %q, expected bytes %d-%d", contentRange, offset, expectedLast)
		}
		if last < expectedLast {
			return io.EOF
		}
		_, err := io.ReadFull(body, buffer)
		if errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF // The response is too short, not the object.
		}
		return err
	})
}

func (b *bucket) List(ctx context.Context, prefix, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		options := minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}
		if after != "" {
			options.StartAfter = b.prefix + after
		}
		for listed := range b.client.ListObjectsIter(ctx, b.name, options) {
			object := Object{Key: strings.TrimPrefix(listed.Key, b.prefix), Bytes: listed.Size, CreatedAt: listed.LastModified}
			// Some servers list empty directories.
			if listed.Err == nil && validateKey(object.Key) != nil {
				continue
			}
			if !yield(object, b.convertError("list", prefix, listed.Err)) || listed.Err != nil {
				return
			}
		}
		// The library ends a canceled listing as if it were complete.
		if err := ctx.Err(); err != nil {
			yield(Object{}, err)
		}
	}
}

func (b *bucket) Delete(ctx context.Context, keys ...string) error {
	objects := make([]minio.ObjectInfo, len(keys))
	for index, key := range keys {
		if err := validateKey(key); err != nil {
			return err
		}
		objects[index].Key = b.prefix + key
	}
	if len(keys) == 1 {
		return b.convertDeletionError(keys[0], b.client.RemoveObject(ctx, b.name, objects[0].Key, minio.RemoveObjectOptions{}))
	}
	results, err := b.client.RemoveObjectsWithIter(ctx, b.name, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return b.convertDeletionError(keys[0], err)
	}
	for result := range results {
		if err := b.convertDeletionError(cmp.Or(strings.TrimPrefix(result.ObjectName, b.prefix), keys[0]), result.Err); err != nil {
			return err
		}
	}
	// The library ends a canceled deletion as if it were complete.
	return ctx.Err()
}

func (b *bucket) convertDeletionError(key string, err error) error {
	if err = b.convertError("delete", key, err); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
