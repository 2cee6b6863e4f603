#!/usr/bin/env bash
# Builds dist/genlock-VERSION.tar.gz: the command, the deployment files, the docs, the Python
# package, and a Maven repository with the Java client.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

version=$(./genlock --version)
name=genlock-${version##* }
staging=$PWD/dist/$name
rm -rf "$staging"
mkdir -p "$staging"

distribution=$(GENLOCK_PRINT_DISTRIBUTION=1 ./genlock)
cp -r "$distribution/bin" "$distribution/lib" "$distribution/lakehouse" LICENSE ./*.md deploy docs "$staging"
scripts/build-previous-release.sh
cp -r .build/previous-release "$staging"
mkdir "$staging/tools"
cp "$distribution"/tools/genlock-harness-*.jar "$staging/tools"
# With these, the README's commands also work in the archive.
ln -s bin/genlock "$staging/genlock"
tar -c --exclude=__pycache__ examples python/{pyproject.toml,src} | tar -x -C "$staging"
# Adds what the docs link to, such as feature_service.proto. A dead link fails the release.
{
  grep -ohP '\]\(\.\./\K[^)#]+' docs/*.md
  grep -ohP '\]\(\.\./\.\./\K[^)#]+' docs/internals/*.md || true
} | sort -u | xargs cp -r --parents -t "$staging"
./mvnw -B -q -Dquick -Dmaven.test.skip -Dmaven.install.skip -pl client -am deploy \
  "-DaltDeploymentRepository=release::file://$staging/maven"

tar -C dist --owner=0 --group=0 -czf "dist/$name.tar.gz" "$name"
rm -rf "$staging"
echo "dist/$name.tar.gz"
