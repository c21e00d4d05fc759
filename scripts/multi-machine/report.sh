#!/bin/bash
# Merges the machines' outputs into summary.txt, report.json, phases.md and warnings.txt.
#
# Usage: report.sh REPORT_DIRECTORY OUTPUT_DIRECTORY...
#
# Each OUTPUT_DIRECTORY is a copy of one that run-host.sh wrote. REPORT_DIRECTORY must be new, and keeps them in hosts/.
# The exit status is non-zero if a check is violated. DASNET names the program.
set -euo pipefail

if (($# < 2)); then
  echo "usage: $0 REPORT_DIRECTORY OUTPUT_DIRECTORY..." >&2
  exit 2
fi
report_directory=$1
shift

mkdir -p "$report_directory"
mkdir "$report_directory/hosts"
host_index=0
for output_directory in "$@"; do
  cp -R "$output_directory" "$report_directory/hosts/$((host_index++))"
  if [[ $(cat "$output_directory/exit-status" 2> /dev/null) != 0 ]]; then
    echo "warning: the run in $output_directory failed or has not ended; see its run.log" >&2
  fi
done

# The count of each message over all machines comes first.
warnings=$(find "$report_directory/hosts" -name warnings.gz -exec gzip -dc {} +)
{
  awk '$1 == "count" { count = $2; $1 = $2 = ""; counts[$0] += count } END { for (message in counts) print counts[message] message }' <<< "$warnings" | sort -rn
  sed '/^count /d' <<< "$warnings"
} > "$report_directory/warnings.txt"
"${DASNET:-dasnet}" check "$report_directory/hosts" --report "$report_directory/report.json" --phases "$report_directory/phases.md" |
  tee "$report_directory/summary.txt"
