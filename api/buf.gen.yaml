version: v2
plugins:
  - local: [go, run, google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12]
    out: .
    opt: paths=source_relative
  - local: [go, run, google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2]
    out: .
    opt: paths=source_relative
  - local: [go, run, github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0]
    out: .
    types: [realmlog.v1.Store, realmlog.v1.Replay]
    opt:
      - paths=source_relative
      - features=marshal+unmarshal_unsafe+size+pool
      # A pooled message reuses its nested messages when it is decoded again.
      - pool=github.com/kolvana/realmlog/api/realmlogv1.AppendBatch
      - pool=github.com/kolvana/realmlog/api/realmlogv1.AppendRequest
      - pool=github.com/kolvana/realmlog/api/realmlogv1.StreamAppend
      - pool=github.com/kolvana/realmlog/api/realmlogv1.NewEvent
      - pool=github.com/kolvana/realmlog/api/realmlogv1.AppendOutcomeBatch
      - pool=github.com/kolvana/realmlog/api/realmlogv1.AppendOutcome
      - pool=github.com/kolvana/realmlog/api/realmlogv1.AppendResult
      - pool=github.com/kolvana/realmlog/api/realmlogv1.EventPage
      - pool=github.com/kolvana/realmlog/api/realmlogv1.StreamPage
      - pool=github.com/kolvana/realmlog/api/realmlogv1.Event
