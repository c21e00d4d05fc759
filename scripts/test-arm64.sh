#!/usr/bin/env bash
# Runs the light node's tests for arm64, the architecture of phones. Requires qemu-aarch64 (Debian: qemu-user).
set -euo pipefail
cd "$(dirname "$0")/.."

CGO_ENABLED=0 GOOS=linux GOARCH=arm64 go test -exec qemu-aarch64 "$@" ./light/...
