# First use

**Question.** What needs a guess when someone has only the README and a fresh clone?

**Method.** A model that had not worked on the project read the README and its pages, then the commands' source, and then
ran commit 81a38e8 with empty module and build caches. Having read the source, it chose some mistakes on purpose, so this
is not a usability study. All times are from 20 shared cores with a load average of about 170.

## What worked as written

| Step | Result |
| --- | --- |
| `go run ./cmd/realmlog dev --demo` | Ready after 24 s, with the downloads |
| `make test` | Passed in 6 min 20 s |
| Tutorial; HTTP examples; both Go examples in another module | As documented |
| Operations on loopback with TLS: two realms, a worker, a replaced node, a rolling restart | As documented. SSH and systemd were replaced by local processes |
| Backup, restore from the file, fork resolution, restore from the mirror | As documented |
| 48 variants of a JSON Lines file, as editors and exports write them | 41 accepted and 7 refused with their line. Data is stored byte for byte |

The module proxy does not serve this module, so `go install ...@latest` and `go get` could not be tried. Installing from the
clone and a `replace` directive work.

## What exited with 0 and did nothing

These were the worst findings, and the tests of the documented commands could not find them.

| Mistake | Cause | Now |
| --- | --- | --- |
| `append events.jsonl` in a script | The file name was the stream, and standard input was empty | Refused, naming `--file` |
| `append STREAM --type T` with `/dev/null` as input | Only a terminal counted as missing input | Refused. An empty file or pipe is still an empty import |
| `user add viewer --password-file FILE` | Every command inherited the client flags, so the user had no password | `serve`, `dev`, `cert` and `user` hide and refuse them |
| `replay --stream-prefix sensor/` | The prefix lacked the realm | An empty replay checks the realm. `--follow` does not, because a site can be added later |
| `want create --timeout 3s` | Ignored without `--wait` | Refused |
| `curl $NODE/v1/streams/... --json ...` | `dev` printed the URL with a trailing slash, and `//v1` got a redirect without a body | `dev` prints no slash |

Defining the client flags on each client command would have been the plain fix, but the root's help would no longer list
them. Hidden copies that refuse a value leave the client commands unchanged.

## What needed a guess

| Mistake | Message before | Now |
| --- | --- | --- |
| `want craete X --wait` | `unknown flag: --wait` | Suggests `create` |
| `replay site-01` | `unknown command "site-01"` | An unexpected argument, with the help command |
| No `--ca` for a node with TLS; the peer port | `error reading server preface: EOF`; `frame too large` | Also names the ports and `--ca` |
| `member remove site-01-2`, `worker drain site-01-worker-1` in a local fleet | Not found in `hq` | The name selects the realm |
| `datadir:` in a node's file | `field datadir not found in type node.Config` | The line and the valid keys, from the checker that job files had |

With that checker, 55 variants of a node's file and a users file gave 28 unchanged results and 27 refusals.

The README compiled the binary twice, with `go run` and then with the other flags of `make build`, which took 47 s more.
It used mirror, prefix and want without a definition, and no page defined position, cursor or founding. Its example now builds
once and is a test, and [Concepts](../docs/concepts.md) has the terms.

## Not changed

- A misspelled `--type` or `--job`, and a stream prefix without a slash, select nothing and are no error. They are valid filters.
- The gRPC port has no server reflection. `grpcurl` works with `-import-path api -proto realmlogv1/store.proto`.
