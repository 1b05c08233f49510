package grpcapi

import (
	"context"
	"errors"
	"io"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/protoconv"
)

type maintenanceServer struct {
	pb.UnimplementedMaintenanceServer
	maintenance api.Maintenance
}

func (s maintenanceServer) Verify(ctx context.Context, _ *pb.VerifyRequest) (*pb.VerifyReport, error) {
	report, err := s.maintenance.Verify(ctx)
	return protoconv.ToMessage(report, &pb.VerifyReport{}), protoconv.ToStatusError(err)
}

func (s maintenanceServer) Backup(request *pb.BackupRequest, stream pb.Maintenance_BackupServer) error {
	return protoconv.ToStatusError(s.maintenance.Backup(stream.Context(), protoconv.FromMessage[api.BackupRequest](request), backupWriter{stream}))
}

type backupWriter struct{ stream pb.Maintenance_BackupServer }

func (w backupWriter) Write(data []byte) (int, error) {
	if err := w.stream.Send(&pb.BackupChunk{Data: data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (s maintenanceServer) CheckRestoreTarget(ctx context.Context, _ *pb.CheckRestoreTargetRequest) (*pb.RestoreTarget, error) {
	target, err := s.maintenance.CheckRestoreTarget(ctx)
	return protoconv.ToMessage(target, &pb.RestoreTarget{}), protoconv.ToStatusError(err)
}

func (s maintenanceServer) Restore(stream pb.Maintenance_RestoreServer) error {
	return s.serveRestore(stream, false)
}

func (s maintenanceServer) PlanRestore(stream pb.Maintenance_PlanRestoreServer) error {
	return s.serveRestore(stream, true)
}

func (s maintenanceServer) serveRestore(stream pb.Maintenance_RestoreServer, isDryRun bool) error {
	first, err := stream.Recv()
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	request := api.RestoreRequest{
		IncarnationID: first.GetIncarnationId(), IgnoreCopies: first.GetIgnoreCopies(), FromArchive: api.HistoryID(first.GetFromArchive()), DryRun: isDryRun,
		IgnoreArchive: first.GetIgnoreArchive(), ArchiveHistory: api.HistoryID(first.GetArchiveHistory()), AcceptClock: first.GetAcceptClock(),
	}
	incarnation, err := s.maintenance.Restore(stream.Context(), request, &restoreReader{stream: stream, unread: first.GetData()})
	if err != nil {
		return protoconv.ToStatusError(err)
	}
	return stream.SendAndClose(protoconv.ToMessage(incarnation, &pb.Incarnation{}))
}

type restoreReader struct {
	stream pb.Maintenance_RestoreServer
	unread []byte
}

func (r *restoreReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		chunk, err := r.stream.Recv()
		if err != nil {
			return 0, err
		}
		r.unread = chunk.Data
	}
	byteCount := copy(buffer, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}

func (s maintenanceServer) FenceMirror(ctx context.Context, request *pb.FenceRequest) (*pb.Incarnation, error) {
	return callConverted(ctx, s.maintenance.FenceMirror, request, &pb.Incarnation{})
}

func (s maintenanceServer) ResolveFork(ctx context.Context, request *pb.ResolveForkRequest) (*pb.ForkResolution, error) {
	return callConverted(ctx, s.maintenance.ResolveFork, request, &pb.ForkResolution{})
}

func (s maintenanceServer) AcceptBareVersions(ctx context.Context, request *pb.AcceptBareVersionsRequest) (*pb.BareVersionAcceptance, error) {
	return callConverted(ctx, s.maintenance.AcceptBareVersions, request, &pb.BareVersionAcceptance{})
}

func (s maintenanceServer) Promote(ctx context.Context, request *pb.PromoteRequest) (*pb.Promotion, error) {
	return callConverted(ctx, s.maintenance.Promote, request, &pb.Promotion{})
}

func (s maintenanceServer) Recover(ctx context.Context, request *pb.RecoverRequest) (*pb.Recovery, error) {
	return callConverted(ctx, s.maintenance.Recover, request, &pb.Recovery{})
}

func (s maintenanceServer) RetireRealm(ctx context.Context, request *pb.RetireRequest) (*pb.Retirement, error) {
	return callConverted(ctx, s.maintenance.RetireRealm, request, &pb.Retirement{})
}

func (s maintenanceServer) RepairArchive(ctx context.Context, request *pb.RepairArchiveRequest) (*pb.ArchiveRepair, error) {
	return callConverted(ctx, s.maintenance.RepairArchive, request, &pb.ArchiveRepair{})
}
