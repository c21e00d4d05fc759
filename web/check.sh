#!/usr/bin/env bash
# Installs, builds, lints and tests the browser package.
# Requires go, Node.js 20, openssl, script (util-linux), and Chromium and Firefox on PATH or in $CHROMIUM and $FIREFOX.
# With --no-install, it uses the node_modules that are present.
set -euo pipefail
cd "$(dirname "$0")"

[[ ${1:-} == --no-install ]] || npm ci --no-audit --no-fund
npm run build
npm run lint
npm test
