#!/bin/sh
# Runs the binary "$0.target" of the previous release, without the configuration keys that it would refuse.
set -eu
if [ "${2-}" = --config ]; then
  subcommand=$1 config=$3
  shift 3
  awk '/^[a-z]/ { is_new_key = /^(clock_step_delay|exports):/ } !is_new_key' "$config" >"$config.$subcommand"
  set -- "$subcommand" --config "$config.$subcommand" "$@"
fi
exec "$0.target" "$@"
