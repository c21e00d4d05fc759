#!/bin/bash
# Runs the other scripts of this directory with eight hosts on the loopback addresses of one Linux machine.
#
# Usage: rehearse.sh DIRECTORY SCENARIO [FLAG...]
#
# DIRECTORY must be new. FLAGs override the small sizes below. STARTUP_SECONDS is the time before the first block.
set -euo pipefail

if (($# < 2)); then
  echo "usage: $0 DIRECTORY SCENARIO [FLAG...]" >&2
  exit 2
fi
scripts=$(dirname "$0") directory=$1 scenario=$2
shift 2

mkdir "$directory"
"$scripts/plan.sh" "$directory/plan" "$scenario" 127.0.0.1 127.0.0.2 '127.0.0.{3..4}' '127.0.0.{5..6}' '127.0.0.{7..8}' \
  --storage 12 --relays 18 --light 400 --block-size 64KiB "$@"
start=$(($(date +%s) + ${STARTUP_SECONDS:-20}))
for address in 127.0.0.{1..8}; do
  "$scripts/run-host.sh" "$directory/plan" "$address" "$start" "$directory/data/$address" "$directory/output/$address" &
done
wait
"$scripts/report.sh" "$directory/report" "$directory"/output/*
