#!/usr/bin/env bash
# Runs all tests and checks. With the argument "java" or "python", it runs only that part.
# It installs its tools under .build. PYTHON names an interpreter that already has the Python ones.
# With "--quick" it installs nothing, and runs the Java tests except those of the modules simulator
# and e2e, and those with the tag "slow".
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

part=${1:-all}
if [[ ! $part =~ ^(all|java|python|--quick)$ ]]; then
  echo "usage: scripts/test.sh [java|python|--quick]" >&2
  exit 2
fi

if [[ $part == --quick ]]; then
  # A separate directory, so that a full build does not reuse classes that no linter has checked.
  exec ./mvnw -B -T 0.5C -Dquick -DskipTests=false -DforkCount=2 -DexcludedGroups=slow \
    -Dbuild.subdirectory=target/quick -pl '!simulator,!benchmarks,!e2e' test
fi

source scripts/install-test-tools.sh
install_python_tools
python=$PYTHON

run_java_checks() {
  "$python" tools/check-mutations --patterns-only
  rm -rf ./*/target/surefire-reports
  # Independent modules are built and tested together, one for each 8 cores.
  ./mvnw -B -T 0.125C verify
}

check_python_messages() {
  local generated=.build/generated-python
  mkdir -p "$generated"
  scripts/generate-python-protobuf.sh "$generated"
  if ! diff -r -x '__*' "$generated/genlock/_proto" python/src/genlock/_proto; then
    echo "error: the Python messages are out of date; run scripts/generate-python-protobuf.sh" >&2
    exit 1
  fi
}

run_python_checks() {
  "$python" -m ruff check
  "$python" -m ruff format --check
  "$python" -m mypy --strict tools/extremes
  (cd python && "$python" -m mypy && "$python" -m pytest -q -rs)
  "$python" tools/extremes --seed 1 --duration 30 --workers 4
}

[[ $part == python ]] || install_java_test_tools
[[ $part == java ]] || check_python_messages
if [[ $part == all ]] && (($(nproc) >= 16)); then
  # The first Java modules leave most cores idle. The build precedes them, so that one Maven downloads at a time.
  ./genlock --version
  run_python_checks >.build/python-checks.log 2>&1 &
  python_pid=$!
  trap 'wait; cat .build/python-checks.log' EXIT
  run_java_checks
  wait "$python_pid"
else
  [[ $part == python ]] || run_java_checks
  [[ $part == java ]] || run_python_checks
fi
[[ $part == python ]] || "$python" tools/list-skipped-tests ./*/target/surefire-reports/*.xml
