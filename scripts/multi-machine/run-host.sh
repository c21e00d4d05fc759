#!/bin/bash
# Runs one machine's share of a plan. After a power loss, the same command continues the run.
#
# Usage: run-host.sh PLAN_DIRECTORY ADDRESS START DATA_DIRECTORY OUTPUT_DIRECTORY
#
# ADDRESS is this machine's address in the plan, and START the same time on every machine, in Unix seconds.
# OUTPUT_DIRECTORY receives all that report.sh needs, and last the file exit-status. DASNET names the program.
set -uo pipefail

if (($# != 5)); then
  echo "usage: $0 PLAN_DIRECTORY ADDRESS START DATA_DIRECTORY OUTPUT_DIRECTORY" >&2
  exit 2
fi
plan_directory=$1 address=$2 start=$3 data_directory=$4 output_directory=$5
max_warnings_per_message=4

mkdir -p "$output_directory" || exit
"${DASNET:-dasnet}" devnet run --plan "$plan_directory" --host "$address" --start "$start" \
  --data-dir "$data_directory" --history-dir "$output_directory/history" >> "$output_directory/run.log" 2>&1
exit_status=$?

# Keeps the first lines of each message, and then counts all of them.
grep -shE '"level":"(WARN|ERROR)"|^panic:|^fatal error:' "$data_directory"/logs/*.log |
  awk -v limit="$max_warnings_per_message" '
    { message = match($0, /"msg":"[^"]*"/) ? substr($0, RSTART, RLENGTH) : $0 }
    ++counts[message] <= limit
    END { for (message in counts) print "count", counts[message], message }' |
  gzip > "$output_directory/warnings.gz"
echo "$exit_status" > "$output_directory/exit-status"
exit "$exit_status"
