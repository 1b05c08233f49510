package httpapi

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"strconv"

	"golang.org/x/sync/semaphore"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/chunktree"
)

// maxOutputDownloads bounds the responses with a chunked output, each of which holds up to chunktree.Concurrency chunks.
const maxOutputDownloads = 16

func serveOutput(builds api.Builds, chunks api.ChunkReader) handlerFunc {
	downloads := semaphore.NewWeighted(maxOutputDownloads)
	return func(writer http.ResponseWriter, request *http.Request) error {
		parameters := parseQuery(request)
		selected := api.PartitionRequest{Partition: request.PathValue("name"), LastGood: parameters.takeBool("last_good")}
		output, err := callRead(request.Context(), parameters, budget.ChargeOutputReads(builds), selected)
		switch {
		case err != nil:
			return err
		case output.URI == "":
			setOutputHeaders(writer, output)
			writeBody(writer, http.StatusOK, "application/octet-stream", output.Data)
			return nil
		case !output.IsChunked() || chunks == nil:
			return api.Errorf(api.CodeFailedPrecondition, "the output of partition %q is not in the store but at %q", output.Partition, output.URI)
		case !downloads.TryAcquire(1):
			return api.Errorf(api.CodeOverloaded, "the node is sending %d large outputs; retry", maxOutputDownloads)
		}
		defer downloads.Release(1)
		return writeChunkedOutput(writer, request, chunks, output)
	}
}

func setOutputHeaders(writer http.ResponseWriter, output api.OutputContent) {
	writer.Header().Set("Realmlog-Run-Id", output.RunID)
	if output.Outdated != "" {
		writer.Header().Set("Realmlog-Outdated", string(output.Outdated))
	}
}

// writeChunkedOutput answers with an error if the first chunk is unreadable. A later failure closes the connection before Content-Length is reached.
func writeChunkedOutput(writer http.ResponseWriter, request *http.Request, chunks api.ChunkReader, output api.OutputContent) error {
	content := chunktree.NewReader(request.Context(), chunks.ReadChunk, output.Instance, output.Output)
	defer content.Close()
	buffered := bufio.NewReader(content)
	if _, err := buffered.Peek(1); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	setOutputHeaders(writer, output)
	writer.Header().Set("Content-Type", "application/octet-stream")
	if tree, _ := output.FindChunkTree(); tree.IsDirectory {
		writer.Header().Set("Content-Type", "application/x-tar")
	}
	writer.Header().Set("Content-Length", strconv.FormatInt(output.SizeBytes, 10))
	if request.Method != http.MethodHead {
		_, _ = io.Copy(deadlineWriter{writer}, io.LimitReader(buffered, output.SizeBytes))
	}
	return nil
}
