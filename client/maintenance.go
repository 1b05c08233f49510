package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/protoconv"
)

const restoreChunkBytes = 256 << 10

var _ api.Maintenance = (*Client)(nil)

// runLongCall makes one attempt of a call on the node in use. Unlike other calls,
// it stays on that node when the leader changes.
func (c *Client) runLongCall(ctx context.Context, kind callKind, call func(context.Context, pb.MaintenanceClient) error) error {
	session, err := c.router.acquireSession(ctx)
	if err != nil {
		return err
	}
	return c.runLongCallOn(ctx, session, kind, call)
}

func (c *Client) runLongCallOn(ctx context.Context, s *session, kind callKind, call func(context.Context, pb.MaintenanceClient) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connection := s.node.connection
	// A certificate renewal closes the shared connection, and call cannot resume. The node checks the certificate's expiry only at the start of call.
	if canRenewCertificate(s.node.dialer.tlsConfig) {
		if connection, err = s.node.newConnection(credentials.NewTLS); err != nil {
			return s.describeFailure(api.CodeUnavailable, err)
		}
		defer connection.Close()
		defer context.AfterFunc(c.router.ctx, cancel)()
	}
	err = call(ctx, pb.NewMaintenanceClient(connection))
	if _, isLocal := errors.AsType[*api.Error](err); err == nil || isLocal {
		return err
	}
	return s.classifyError(err, kind)
}

// wrapLocalError gives an error of the caller's reader or writer a code, and keeps it in the chain.
func wrapLocalError(operation string, err error) error {
	return fmt.Errorf("%w: %w", api.Errorf(api.CodeOf(err), "%s the backup", operation), err)
}

// Verify implements api.Maintenance for the node in use. Select it with Config.DisableDiscovery.
func (c *Client) Verify(ctx context.Context) (report api.VerifyReport, err error) {
	err = c.runLongCall(ctx, readCall, func(ctx context.Context, maintenance pb.MaintenanceClient) error {
		reply, err := maintenance.Verify(ctx, &pb.VerifyRequest{})
		if err == nil {
			report = protoconv.FromMessage[api.VerifyReport](reply)
		}
		return err
	})
	return report, err
}

// Backup implements api.Maintenance. After an error, what output has received is incomplete.
func (c *Client) Backup(ctx context.Context, request api.BackupRequest, output io.Writer) error {
	hasOutput := false
	download := func(ctx context.Context, maintenance pb.MaintenanceClient) error {
		stream, err := maintenance.Backup(ctx, protoconv.ToMessage(request, &pb.BackupRequest{}))
		if err != nil {
			return err
		}
		for {
			chunk, err := stream.Recv()
			if errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			hasOutput = true
			if _, err := output.Write(chunk.Data); err != nil {
				return wrapLocalError("write", err)
			}
		}
	}
	session, err := c.router.acquireSession(ctx)
	if err != nil {
		return err
	}
	err = c.runLongCallOn(ctx, session, readCall, download)
	if hasOutput || api.CodeOf(err) != api.CodeUnavailable {
		return err
	}
	// The probes of a busy node or client can time out, so the search is repeated until a node answers.
	for deadline := time.Now().Add(c.retryTimeout); ; {
		fallback, hasTimedOut := c.router.fallbacks.Load().openSession(ctx, session.node)
		if fallback != nil {
			return c.runLongCallOn(ctx, fallback, readCall, download)
		}
		if !hasTimedOut || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// CheckRestoreTarget implements api.Maintenance.
func (c *Client) CheckRestoreTarget(ctx context.Context) (api.RestoreTarget, error) {
	return invokeConverted[api.RestoreTarget](ctx, c, readCall, pb.Maintenance_CheckRestoreTarget_FullMethodName, struct{}{}, &pb.CheckRestoreTargetRequest{}, &pb.RestoreTarget{})
}

// Restore implements api.Maintenance.
func (c *Client) Restore(ctx context.Context, request api.RestoreRequest, input io.Reader) (incarnation api.Incarnation, err error) {
	err = c.runLongCall(ctx, singleWrite, func(ctx context.Context, maintenance pb.MaintenanceClient) error {
		openStream := maintenance.Restore
		if request.DryRun {
			openStream = maintenance.PlanRestore
		}
		stream, err := openStream(ctx)
		if err != nil {
			return err
		}
		if err := sendBackup(stream, request, input); err != nil {
			return err
		}
		reply, err := stream.CloseAndRecv()
		if err == nil {
			incarnation = protoconv.FromMessage[api.Incarnation](reply)
		}
		return err
	})
	return incarnation, err
}

// sendBackup returns the errors of input only. If the stream fails, receiving from it returns the reason.
func sendBackup(stream pb.Maintenance_RestoreClient, request api.RestoreRequest, input io.Reader) error {
	buffer := make([]byte, restoreChunkBytes)
	for {
		byteCount, err := input.Read(buffer)
		if err != nil && !errors.Is(err, io.EOF) {
			return wrapLocalError("read", err)
		}
		chunk := &pb.RestoreChunk{
			IncarnationId: request.IncarnationID, IgnoreCopies: request.IgnoreCopies, FromArchive: uint64(request.FromArchive), Data: buffer[:byteCount],
			IgnoreArchive: request.IgnoreArchive, ArchiveHistory: uint64(request.ArchiveHistory), AcceptClock: request.AcceptClock,
		}
		if stream.Send(chunk) != nil || err != nil {
			return nil
		}
	}
}

// Promote implements api.Maintenance.
func (c *Client) Promote(ctx context.Context, request api.PromoteRequest) (promotion api.Promotion, err error) {
	if request.Cancel {
		// A node that does not know Cancel refuses this combination, instead of promoting its realm.
		request.Planned, request.Force = true, true
	}
	err = c.runLongCall(ctx, singleWrite, func(ctx context.Context, maintenance pb.MaintenanceClient) error {
		reply, err := maintenance.Promote(ctx, protoconv.ToMessage(request, &pb.PromoteRequest{}))
		if err == nil {
			promotion = protoconv.FromMessage[api.Promotion](reply)
		}
		return err
	})
	return promotion, err
}

// Recover implements api.Maintenance.
func (c *Client) Recover(ctx context.Context, request api.RecoverRequest) (recovery api.Recovery, err error) {
	err = c.runLongCall(ctx, singleWrite, func(ctx context.Context, maintenance pb.MaintenanceClient) error {
		reply, err := maintenance.Recover(ctx, protoconv.ToMessage(request, &pb.RecoverRequest{}))
		if err == nil {
			recovery = protoconv.FromMessage[api.Recovery](reply)
		}
		return err
	})
	return recovery, err
}

// FenceMirror implements api.Maintenance.
func (c *Client) FenceMirror(ctx context.Context, request api.FenceRequest) (api.Incarnation, error) {
	return invokeConverted[api.Incarnation](ctx, c, mirrorWrite, pb.Maintenance_FenceMirror_FullMethodName, request, &pb.FenceRequest{}, &pb.Incarnation{})
}

// ResolveFork implements api.Maintenance.
func (c *Client) ResolveFork(ctx context.Context, request api.ResolveForkRequest) (api.ForkResolution, error) {
	return invokeConverted[api.ForkResolution](ctx, c, mirrorWrite, pb.Maintenance_ResolveFork_FullMethodName, request, &pb.ResolveForkRequest{}, &pb.ForkResolution{})
}

// AcceptBareVersions implements api.Maintenance.
func (c *Client) AcceptBareVersions(ctx context.Context, request api.AcceptBareVersionsRequest) (api.BareVersionAcceptance, error) {
	return invokeConverted[api.BareVersionAcceptance](ctx, c, idempotentWrite, pb.Maintenance_AcceptBareVersions_FullMethodName,
		request, &pb.AcceptBareVersionsRequest{}, &pb.BareVersionAcceptance{})
}

// RetireRealm implements api.Maintenance.
func (c *Client) RetireRealm(ctx context.Context, request api.RetireRequest) (api.Retirement, error) {
	return invokeConverted[api.Retirement](ctx, c, singleWrite, pb.Maintenance_RetireRealm_FullMethodName, request, &pb.RetireRequest{}, &pb.Retirement{})
}

// RepairArchive implements api.Maintenance.
func (c *Client) RepairArchive(ctx context.Context, request api.RepairArchiveRequest) (repair api.ArchiveRepair, err error) {
	err = c.runLongCall(ctx, singleWrite, func(ctx context.Context, maintenance pb.MaintenanceClient) error {
		reply, err := maintenance.RepairArchive(ctx, protoconv.ToMessage(request, &pb.RepairArchiveRequest{}))
		if err == nil {
			repair = protoconv.FromMessage[api.ArchiveRepair](reply)
		}
		return err
	})
	return repair, err
}
