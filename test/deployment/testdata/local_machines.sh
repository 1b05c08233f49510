# Replaces the machines and systemd: a machine is a directory, and a unit is a background process.
set -eEuo pipefail
trap 'echo "failed: $BASH_COMMAND"; tail -n 15 "$root"/logs/*' ERR
trap 'kill -KILL $(jobs -pr) || true; wait' EXIT
root=$PWD
machine=
mkdir -p logs shims

# `realmlog join --systemd` calls this program. The shell then does what it has asked for.
printf '#!/bin/sh\necho "$@" > "%s/shims/request"\n' "$root" > shims/systemctl
chmod +x shims/systemctl
PATH=$root/shims:$PATH

rewrite_paths() { # HOST
  sed -E "s#/usr/local/bin/##; s#/(etc|var/lib)/realmlog#$root/machines/$1&#g"
}

read_unit_setting() { # HOST UNIT KEY
  rewrite_paths "$1" < "$root/deploy/systemd/$2.service" | sed -n "s/^$3=//p"
}

start_unit() { # HOST UNIT
  local log_path input_path
  log_path=$(mktemp "$root/logs/$1-XXXX")
  input_path=$(read_unit_setting "$1" "$2" StandardInput)
  input_path=${input_path#file:}
  env -u REALMLOG_CA $(read_unit_setting "$1" "$2" ExecStart) < "${input_path:-/dev/null}" > "$log_path" 2>&1 &
  echo $! > "$root/machines/$1/pid"
  until grep -qE 'node started|worker registered' "$log_path"; do kill -0 $!; sleep 0.05; done
}

run_systemctl() { # HOST VERB UNIT
  if [[ $2 == stop || $2 == restart ]]; then
    kill "$(< "$root/machines/$1/pid")"
    wait "$(< "$root/machines/$1/pid")"
  fi
  if [[ $2 != stop ]]; then start_unit "$1" "$3"; fi
}

systemctl() { run_systemctl "$machine" "$1" "${@: -1}"; }

install() {
  if [[ -z $machine ]]; then command install "$@"; return; fi
  local path
  mkdir -p "$root/machines/$machine/etc/realmlog"
  for path; do
    if [[ -f $path ]]; then rewrite_paths "$machine" < "$path" > "$root/machines/$machine/etc/realmlog/$path"; fi
  done
}

# All machines share one file system and one default address, so `join` gets the flags that would be its defaults.
realmlog() {
  local directory=$root/machines/$machine
  if [[ $1 != join ]]; then
    command realmlog "$@"
    return
  elif [[ $* == *--worker* ]]; then
    command realmlog "$@" --dir "$directory/var/lib/realmlog-worker" --key-file "$directory/etc/realmlog/worker.key"
  else
    command realmlog "$@" --dir "$directory/var/lib/realmlog" --host "$machine" \
      --grpc-port "$first_port" --peer-port "$((first_port + 1))" --http-port "$((first_port + 3))"
  fi
  systemctl $(< "$root/shims/request")
}

run_on_machine() { # HOST
  machine=$1
  mkdir -p "machines/$machine"
  if [[ -d hq/$machine ]]; then cd "hq/$machine"; else cd "machines/$machine"; fi
  run_block
  cd "$root"
  machine=
}
