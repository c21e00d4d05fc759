#!/usr/bin/env bash
# Installs, builds, lints and tests the browser package.
# Requires go, Node.js 20, openssl, and Chromium on PATH or in $CHROMIUM.
set -euo pipefail
cd "$(dirname "$0")"

npm ci --no-audit --no-fund
npm run build
npm run lint
npm test
