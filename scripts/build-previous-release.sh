#!/usr/bin/env bash
# Builds the registry jars of release 0.3.0 from the git history into .build/previous-release/lib,
# unless they are there. A node replays older logs with them; see docs/internals/registry.md.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

commit=79ae4caaa8f2ce77921d28612ee227fdacd16874
output=$PWD/.build/previous-release
sources=$PWD/.build/previous-release-sources

mkdir -p .build
exec 9>.build/previous-release.lock
if command -v flock >/dev/null; then flock 9; else perl -e 'flock(STDIN, 2)' <&9; fi
[[ ! -d $output ]] || exit 0

if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
  echo "error: this checkout lacks commit $commit; in a shallow clone, run 'git fetch --unshallow'" >&2
  exit 3
fi
echo "Building the registry of release 0.3.0..." >&2
rm -rf "$sources"
mkdir "$sources"
trap 'rm -rf "$sources"' EXIT
git archive "$commit" | tar -x -C "$sources"
# The state machine needs no consensus, network or metrics library.
"$sources/mvnw" -f "$sources/pom.xml" -B -q -Dquick -Dmaven.test.skip -pl registry -am \
  package dependency:copy-dependencies -DincludeScope=runtime \
  -DexcludeGroupIds=org.apache.ratis,io.netty,io.grpc,io.micrometer,org.slf4j </dev/null 9>&- >&2
mkdir "$sources/release"
mv "$sources/registry/target/dependency" "$sources/release/lib"
cp "$sources"/registry/target/genlock-registry-0.3.0.jar "$sources/release/lib"
# The directory must not appear before its files are on disk.
sync "$sources"/release/lib/*.jar
mv "$sources/release" "$output"
