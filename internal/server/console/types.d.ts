// Types for tsc only. Those of the API have the fields of the Go package api that the console reads.

type Content = Node | string | undefined | false;
type Query = Record<string, string | undefined>;

/** Loads a view. `query` has the parameters of its link, and `signal` aborts when the user leaves it. */
type View = (query: Query, status: Status, signal: AbortSignal) => Promise<Content[]>;

interface Status {
  realm: string;
  node: string;
  state: string;
  leader: string;
  term: number;
  position: number;
  cursor: number;
  ready: boolean;
  detail?: string;
  release: string;
  members: Member[];
}

interface RemoteRealm {
  mirror: MirrorStatus;
  link?: LinkStatus;
  state: string;
  releases?: string[];
  inbound_backlog?: number;
  drain_seconds?: number;
  catching_up?: boolean;
}

interface FleetSummary {
  realm_count: number;
  state_counts: Record<string, number | undefined>;
  release_counts: Record<string, number>;
  disconnected: string[];
  warnings: { realm: string; kind: string; message: string }[];
  warning_count: number;
  slowest?: RemoteRealm;
  catching_up_count: number;
  inbound_backlog: number;
  unknown_backlog_count: number;
  outbound_backlog: number;
  events_per_second: number;
}

interface Overview {
  summary: FleetSummary;
  remotes: RemoteRealm[];
  next?: string;
  problems?: { kind: string; message: string }[];
  placement?: PlacementStatus;
}

interface AllowedActions {
  want: boolean;
  backfill: boolean;
  taint: boolean;
  cancel_run: boolean;
  drain_worker: boolean;
}

interface PlacementStatus {
  segments: number;
  under_replicated_segments: number;
  under_replicated_events: number;
  nodes: { name: string; events: number; draining?: boolean }[];
}

interface Member {
  name: string;
  peer_address: string;
  grpc_address: string;
  http_address: string;
  learner: boolean;
  reachable: boolean;
  serving: boolean;
  storage?: boolean;
}

interface MirrorStatus {
  realm: string;
  position: number;
  source_position: number;
  last_contact: string | null;
  events_per_second: number;
  fork?: string;
  retired?: boolean;
  health?: { state: string; problems: { kind: string; message: string }[] };
}

interface LinkStatus {
  rejects_history?: boolean;
  realm: string;
  connected: boolean;
  last_contact: string | null;
  backlog: number;
  node?: string;
  remote_node?: string;
}

interface StoredEvent {
  stream: string;
  version: number;
  position: number;
  id: string;
  type: string;
  time: string;
  data?: string;
  data_base64?: string;
  metadata?: string;
  metadata_base64?: string;
}

interface StreamPage {
  events: StoredEvent[];
  last_version: number;
  sealed: boolean;
}

interface StreamList {
  streams: { stream: string; last_version: number; sealed: boolean }[];
  end: boolean;
}

interface Instance {
  partition: string;
  run_id: string;
}

interface Partition {
  partition: string;
  state: string;
  job?: string;
  run_id?: string;
  message?: string;
  updated_at?: string;
  output?: { size_bytes: number; sha256: string; uri?: string };
  inputs?: Instance[];
  code_version?: string;
  omitted_inputs?: string[];
  unconfirmed?: boolean;
  consumers?: Instance[];
  consumers_truncated?: boolean;
}

interface Want {
  id: string;
  realm: string;
  partition: string;
  state: string;
  source: string;
  pending_delivery?: boolean;
  stale?: boolean;
  unconfirmed?: boolean;
  run_id?: string;
  message?: string;
  created_at: string;
  expires_at?: string;
  ended_at?: string;
}

interface Blocker {
  kind: string;
  partition: string;
  depth: number;
  run_id?: string;
  message: string;
}

interface Run {
  id: string;
  realm: string;
  partition: string;
  state: string;
  want_ids: string[] | null;
  want_ids_truncated?: boolean;
  job: string;
  code_version?: string;
  sources?: { stream_prefix: string; time_field?: string }[];
  pending_delivery?: boolean;
  refusal?: string;
  command: string[];
  worker: string;
  attempt: number;
  inputs?: Instance[];
  reason?: string;
  message?: string;
  scheduled_at: string;
  started_at?: string;
  ended_at?: string;
}

interface BuildWorker {
  name: string;
  realm: string;
  state: string;
  slots: number;
  labels?: string[];
  registered_at: string;
  quarantine_reason?: string;
  pending_action?: string;
  pending_delivery?: boolean;
  refusal?: string;
}

interface BuildRequest {
  id: string;
  realm: string;
  partition: string;
  state: string;
  pending_delivery?: boolean;
  message?: string;
  created_at?: string;
  ended_at?: string;
  progress?: OperationProgress;
}

interface Backfill extends BuildRequest {
  first_partition: string;
  last_partition: string;
  total_count: number;
  satisfied_count: number;
  failed_count: number;
}

interface Taint extends BuildRequest {
  reason?: string;
  partitions: string[];
  canceled_runs?: Instance[];
  partitions_truncated?: boolean;
}

type OperationProgress = Record<
  `${"realm" | "pending" | "running" | "succeeded" | "failed" | "canceled" | "unknown"}_count`,
  number
>;

interface Operation extends BuildRequest {
  kind: "want" | "backfill" | "taint";
  progress: OperationProgress;
  requests?: { realm: string; id?: string; state: string; message?: string; total_count?: number }[];
  next?: string;
}

interface Job {
  name: string;
  realm: string;
  partition: string;
  realms?: string[];
  schedule?: { cron: string };
  code_version?: string;
  canary_realms?: string[];
  canary?: { realms: string[]; code_version: string };
  updated_at: string;
}

interface Dataset {
  prefix: string;
  realms: string[];
  columns: string[];
  states: string[][];
}

/** The item type of each build list, by its name in the path and in the answer. */
interface BuildItems {
  wants: Want;
  runs: Run;
  partitions: Partition;
  workers: BuildWorker;
  backfills: Backfill;
  taints: Taint;
  operations: Operation;
  jobs: Job;
}

interface Column<Row> {
  title: string;
  render: (row: Row) => Content;
  className?: "number" | "wrap" | "preview";
}
