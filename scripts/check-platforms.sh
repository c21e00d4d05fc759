#!/usr/bin/env bash
# Checks that the wallet packages cross-compile, and that gobind binds all of light/mobile.
set -euo pipefail
cd "$(dirname "$0")/.."

module=github.com/baltra/dasnet
gobind_version=v0.0.0-20260709172247-6129f5bee9d5

for platform in android/arm64 darwin/arm64 windows/amd64 js/wasm; do
	echo "compiling light for $platform"
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build ./light/...
done

output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT
# gobind must be a dependency of the module in which it runs, so it gets a temporary one.
repository=$PWD
cd "$output_directory"
go mod init wallet
go mod edit -require "$module@v0.0.0" -replace "$module=$repository"
go build -mod=mod "$module/light/mobile"
go get -tool "golang.org/x/mobile/cmd/gobind@$gobind_version"
go tool gobind -lang=go,java,objc -outdir . "$module/light/mobile"
# gobind succeeds on an unsupported type, and leaves a comment in place of the declaration.
if grep -r '// skipped' "$output_directory"; then
	echo "gobind cannot bind these declarations of light/mobile" >&2
	exit 1
fi
echo "gobind binds every declaration of light/mobile"
