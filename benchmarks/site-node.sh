#!/bin/sh
# A --node-binary for `realmlog bench`. Each node of site-01 gets NODE_CORES cores of its own, from core 0 on.
# Run the benchmark itself on the remaining cores, as in `taskset -c 20-31 bin/realmlog bench ...`.
#
# If CGROUP names a writable cgroup with the memory controller, node N runs in its child realmlog-N, which enforces 2 GiB
# and remains afterwards. Otherwise a node only gets the heap limit of a 2 GiB machine.
set -eu
binary=${NODE_BINARY:-$(dirname "$0")/../bin/realmlog}
core_count=${NODE_CORES:-4}

join_cgroup() {
	mkdir -p "$1"
	limit_file=$1/memory.max
	[ -e "$limit_file" ] || limit_file=$1/memory.limit_in_bytes
	echo $((2 << 30)) >"$limit_file"
	echo $$ >"$1/cgroup.procs"
}

for number in 1 2 3 4 5; do
	case "$*" in
	*site-01-$number*)
		export GOMAXPROCS="$core_count" GOMEMLIMIT=1GiB
		if [ -n "${CGROUP:-}" ]; then
			unset GOMEMLIMIT
			join_cgroup "$CGROUP/realmlog-$number"
		fi
		exec taskset -c $((core_count * (number - 1)))-$((core_count * number - 1)) "$binary" "$@"
		;;
	esac
done
exec "$binary" "$@"
