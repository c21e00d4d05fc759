#!/usr/bin/env bash
# Installs solc and anvil, builds the contracts, and tests them against the Go verifier and a devnet.
# Requires go and Node.js 20.
# With --no-install, it uses the node_modules that are present.
set -euo pipefail
cd "$(dirname "$0")"

[[ ${1:-} == --no-install ]] || npm ci --no-audit --no-fund --ignore-scripts
npm run build
npm run lint
go test -tags contracts -count=1 -v -run '^TestContract' ../test/e2e
