#!/usr/bin/env bash
# Applies each patch of this directory to a temporary copy of the repository, and
# counts by check the seeds at which the whole-system simulation catches it.
# Exits with status 1 if a bug is not caught.
#
# Usage: run.sh [SEED_COUNT [COMMIT]]. The default commit is in the file COMMIT.
# PATCH_SET=retention TESTS=WhileDeleting selects the patches of that subdirectory.
set -euo pipefail

patch_directory=$(cd "$(dirname "$0")/${PATCH_SET:-}" && pwd)
seed_count=${1:-40}
commit=${2:-$(cat "$patch_directory/COMMIT")}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
git -C "$(git -C "$patch_directory" rev-parse --show-toplevel)" archive "$commit" | tar -x -C "$work_directory"
cd "$work_directory"

exit_status=0
for patch_file in "$patch_directory"/*.patch; do
	git apply "$patch_file"
	go test -c -trimpath -o system.test ./test/simulation/system
	git apply --reverse "$patch_file"
	echo "$(basename "$patch_file" .patch), $seed_count seeds:"
	if ./system.test -test.run "${TESTS:-SurvivesRandomFaults}" -simulation.count "$seed_count" >output.txt; then
		echo "  not caught"
		exit_status=1
	fi
	sed -nE 's/.*seed [0-9]+: (at [^:]+: )?(not within [^:]+: )?([^:]+).*/\3/p' output.txt | sort | uniq -c | sort -rn
done
exit "$exit_status"
