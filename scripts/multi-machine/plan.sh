#!/bin/bash
# Writes the plan of a devnet on several machines. docs/devnet.md has the steps.
#
# Usage: plan.sh PLAN_DIRECTORY SCENARIO PRODUCER READER STORAGE RELAYS LIGHT [FLAG...]
#
# The last five are the machines of each role: addresses or ranges such as 'host{2..65}', separated by commas.
# GATEWAYS and FOLLOWERS optionally list the machines of the gateways, and of their followers if those run elsewhere.
# FLAGs go to "dasnet devnet plan". DASNET names the program, and BASE_PORT the first port of each machine.
set -euo pipefail

if (($# < 7)); then
  echo "usage: $0 PLAN_DIRECTORY SCENARIO PRODUCER READER STORAGE RELAYS LIGHT [FLAG...]" >&2
  exit 2
fi
plan_directory=$1 scenario=$2
shift 2

hosts="base_port = ${BASE_PORT:-12000}"$'\nhost = [\n'
add_hosts() {
  local role=$2 addresses address
  if [[ ! $1 =~ ^[A-Za-z0-9._{},-]+$ ]]; then
    echo "invalid $role addresses '$1', expected names or ranges separated by commas" >&2
    exit 2
  fi
  IFS=, read -ra addresses <<< "$1"
  for address in "${addresses[@]}"; do
    hosts+="  { name = \"$address\", roles = [\"$role\"] },"$'\n'
  done
}
for role in producer reader storage relay light; do
  add_hosts "$1" "$role"
  shift
done
[[ -z ${GATEWAYS:-} ]] || add_hosts "$GATEWAYS" gateway
[[ -z ${FOLLOWERS:-} ]] || add_hosts "$FOLLOWERS" follower

mkdir -p "$plan_directory"
echo "$hosts]" > "$plan_directory/hosts.toml"
"${DASNET:-dasnet}" devnet plan --hosts "$plan_directory/hosts.toml" --scenario "$scenario" --output "$plan_directory" "$@"
