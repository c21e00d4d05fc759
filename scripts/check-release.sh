#!/usr/bin/env bash
# Builds a release for this machine, and checks that the executable and the npm package have its version.
set -euo pipefail
cd "$(dirname "$0")/.."

# The release script reinstalls web/node_modules, so it runs in a copy.
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
mkdir "$directory/source"
find . \( -name node_modules -o -name .git -o -name dist -o -path ./contracts/build \) -prune -o -type f -print0 |
	xargs -0 cp --parents --target-directory "$directory/source"
platform=$(go env GOOS)/$(go env GOARCH)
PLATFORMS="$platform js/wasm" OUTPUT_DIRECTORY=$directory "$directory/source/scripts/release.sh" v9.8.7

cd "$directory"
sha256sum --check SHA256SUMS
tar -xzf dasnet_v9.8.7_*.tar.gz --strip-components 1
./dasnet version | grep '^dasnet v9\.8\.7 '
tar -xzf dasnet-light-9.8.7.tgz
grep '"version": "9.8.7"' package/package.json
ls package/LICENSE package/dist/{index.js,worker.js,light.wasm}
