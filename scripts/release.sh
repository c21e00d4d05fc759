#!/usr/bin/env bash
# Builds release archives, the npm package and their SHA256SUMS.
#
# Usage: scripts/release.sh [VERSION]    VERSION defaults to `git describe`.
#   PLATFORMS         space-separated GOOS/GOARCH pairs (default: all seven); js/wasm is the npm package
#   OUTPUT_DIRECTORY  default: dist/ in the repository
# Requires go, git and tar, and npm for js/wasm.
set -euo pipefail

repository=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
version=${1:-$(git -C "$repository" describe --tags --match 'v*' --always --dirty)}
platforms=${PLATFORMS:-linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64 windows/arm64 js/wasm}
if [[ $# -gt 1 || ! $version =~ ^[A-Za-z0-9][A-Za-z0-9.+_-]*$ ]]; then
	echo "usage: scripts/release.sh [VERSION], where VERSION consists of letters, digits and .+_-" >&2
	exit 2
fi

output_directory=${OUTPUT_DIRECTORY:-$repository/dist}
mkdir -p "$output_directory"
output_directory=$(cd "$output_directory" && pwd)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
documents_directory=$staging_directory/documents

# stage_document PATH copies a file or directory of the repository to $documents_directory,
# together with everything that its Markdown pages link to, directly or through other pages.
stage_document() {
	local source=$repository/$1 target=$documents_directory/$1 child link
	if [[ -d $source ]]; then
		for child in "$source"/*; do
			stage_document "$1/${child##*/}"
		done
	elif [[ ! -e $target ]]; then
		mkdir -p "${target%/*}"
		cp "$source" "$target"
		[[ $1 == *.md ]] || return 0
		for link in $(sed '/^ *```/,/^ *```/d' "$source" | grep -oE '\]\([^):# ]+[)#]'); do
			stage_document "$(dirname "$1")/${link:2:${#link}-3}"
		done
	fi
}

# stage_files GOOS GOARCH DIRECTORY fills DIRECTORY with one archive's content.
stage_files() {
	mkdir -p "$3"
	CGO_ENABLED=0 GOOS=$1 GOARCH=$2 go build -C "$repository" -trimpath \
		-ldflags "-s -w -X github.com/baltra/dasnet/internal/base/buildinfo.releaseVersion=$version" -o "$3/" ./cmd/dasnet
	cp -R "$documents_directory/." "$3/"
}

# write_zip NAME archives the staged directory NAME. It uses git as the archiver
# because zip(1) is absent from many build hosts.
write_zip() (
	cd "$staging_directory/$1"
	git init -q
	git -c core.autocrlf=false add --force .
	git -c core.autocrlf=false archive --prefix "$1/" -o "$output_directory/$1.zip" "$(git write-tree)"
)

# get_package_version prints $version in the form that npm requires. One that is no semantic version,
# such as a commit, becomes a prerelease of the version in package.json.
get_package_version() {
	if [[ $version =~ ^v?([0-9]+\.[0-9]+\.[0-9]+(-[A-Za-z0-9.-]+)?)(\+.*)?$ ]]; then
		echo "${BASH_REMATCH[1]}"
	else
		echo "$(npm pkg get version | tr -d '"')-dev-${version//[^A-Za-z0-9]/-}"
	fi
}

# write_package builds the npm package, and prints the name of its file. It changes no tracked file.
write_package() {
	cd "$repository/web"
	rm -rf dist
	npm ci --no-audit --no-fund >&2
	npm run build >&2
	mkdir "$staging_directory/package"
	cp -R package.json README.md dist ../LICENSE "$staging_directory/package"
	cd "$staging_directory/package"
	npm version --no-git-tag-version --allow-same-version "$(get_package_version)" >&2
	npm pack --ignore-scripts --loglevel warn --pack-destination "$output_directory"
}

for path in LICENSE README.md CHANGELOG.md docs deploy; do
	stage_document "$path"
done

archives=()
for platform in $platforms; do
	if [[ $platform == js/wasm ]]; then
		name=$(
			set -e # A command substitution does not inherit it.
			write_package
		)
		archives+=("$name")
		continue
	fi
	os=${platform%/*} architecture=${platform#*/}
	name=dasnet_${version}_${os}_${architecture}
	echo "building $name" >&2
	stage_files "$os" "$architecture" "$staging_directory/$name"
	if [[ $os == windows ]]; then
		write_zip "$name"
		archives+=("$name.zip")
	else
		tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
		archives+=("$name.tar.gz")
	fi
done

cd "$output_directory"
checksum_command=(sha256sum)
command -v sha256sum >/dev/null || checksum_command=(shasum -a 256)
"${checksum_command[@]}" "${archives[@]}" | tee SHA256SUMS
