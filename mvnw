#!/usr/bin/env bash
# Runs the pinned Maven version on JDK 25. On first use, the installed Maven (3.6.3 or later)
# downloads that version, so the user's mirror, proxy and credential settings apply.
set -euo pipefail

maven_version=3.9.16
root=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
source "$root/scripts/find-jdk.sh"

distributions=${MAVEN_USER_HOME:-$HOME/.m2}/distributions
maven_home=$distributions/apache-maven-$maven_version

if [[ ! -x $maven_home/bin/mvn ]]; then
  if ! command -v mvn >/dev/null; then
    echo "error: mvn is not on PATH. Install Maven with 'apt install maven' or 'brew install maven'." >&2
    exit 3
  fi
  mkdir -p "$distributions"
  staging=$(mktemp -d "$distributions/staging.XXXXXX")
  (cd "$staging" && mvn -B -q org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy \
    -Dartifact="org.apache.maven:apache-maven:$maven_version:tar.gz:bin" -DoutputDirectory=. >&2)
  tar -xzf "$staging"/*.tar.gz -C "$staging"
  # The rename fails if a concurrent run installed the same version first.
  mv "$staging/apache-maven-$maven_version" "$distributions/" 2>/dev/null || [[ -x $maven_home/bin/mvn ]]
  rm -rf "$staging"
fi

exec "$maven_home/bin/mvn" "$@"
