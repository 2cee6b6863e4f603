#!/usr/bin/env bash
# Generates the Python messages from the gateway's .proto file, below the directory $1 or else in
# the package. They are committed, so that installing the package needs no compiler.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# Generated code needs a runtime at least as new as its compiler; see python/pyproject.toml.
version=3.25.9
platform=linux-$(uname -m | sed s/aarch64/aarch_64/)
protoc=.build/protoc/protoc-$version-$platform.exe
if [[ ! -x $protoc ]]; then
  ./mvnw -B -q -N dependency:copy -DoutputDirectory=.build/protoc \
    -Dartifact="com.google.protobuf:protoc:$version:exe:$platform"
  chmod +x "$protoc"
fi
output_directory=${1:-python/src}
"$protoc" -Igenlock/_proto=gateway/src/main/protobuf/genlock/v1 \
  --python_out="$output_directory" --pyi_out="$output_directory" genlock/_proto/feature_service.proto
