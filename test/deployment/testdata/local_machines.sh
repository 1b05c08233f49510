# Replaces SSH and systemd: a machine is a directory, and a unit is a background process.
set -eEuo pipefail
trap 'echo "failed: $BASH_COMMAND"; tail -n 15 logs/*' ERR
trap 'kill -KILL $(jobs -pr) || true; wait' EXIT
mkdir -p logs

rewrite_paths() { # HOST
  sed -E "s#/usr/local/bin/##; s#/(etc|var/lib)/realmlog#$PWD/machines/$1&#g"
}

copy_file() { # HOST OWNER SOURCE NAME
  mkdir -p "machines/$1/etc/realmlog"
  rewrite_paths "$1" < "$3" > "machines/$1/new"
  mv "machines/$1/new" "machines/$1/etc/realmlog/$4"
}

read_unit_setting() { # HOST UNIT KEY
  rewrite_paths "$1" < "deploy/systemd/$2.service" | sed -n "s/^$3=//p"
}

start_unit() { # HOST UNIT
  local log_path
  log_path=$(mktemp "logs/$1-XXXX")
  (
    set -a
    for path in $(read_unit_setting "$1" "$2" EnvironmentFile); do source "$path"; done
    exec $(read_unit_setting "$1" "$2" ExecStart)
  ) > "$log_path" 2>&1 &
  echo $! > "machines/$1/pid"
  until grep -qE 'node started|worker registered' "$log_path"; do kill -0 $!; sleep 0.05; done
}

run_systemctl() { # HOST VERB UNIT
  if [[ $2 != start ]]; then
    kill "$(< "machines/$1/pid")"
    wait "$(< "machines/$1/pid")"
  fi
  if [[ $2 != stop ]]; then start_unit "$1" "$3"; fi
}
