#!/usr/bin/env bash
# Runs all tests and checks. With the argument "java" or "python", it runs only that part.
# The Python tools come from PYTHON, else from .build/python, else from python3.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

part=${1:-all}
if [[ ! $part =~ ^(all|java|python)$ ]]; then
  echo "usage: scripts/test.sh [java|python]" >&2
  exit 2
fi

python=${PYTHON:-$PWD/.build/python/bin/python}
[[ -n ${PYTHON:-} || -x $python ]] || python=python3

check_python_tools() {
  local module missing=()
  for module in grpc google.protobuf numpy pandas pyarrow sklearn hatchling mypy pip pytest ruff; do
    "$python" -c "import $module" 2>/dev/null || missing+=("$module")
  done
  if ((${#missing[@]})); then
    cat >&2 <<END
error: $python cannot import: ${missing[*]}
Install the tools in one of these ways, or run only the Java tests with 'scripts/test.sh java':
  micromamba create -y -p .build/python -f python/environment.yml
  python3 -m venv .build/python && .build/python/bin/pip install -e 'python[test]'
END
    exit 3
  fi
}

run_python_checks() {
  local generated=.build/generated-python
  mkdir -p "$generated"
  scripts/generate-python-protobuf.sh "$generated"
  if ! diff -r -x '__*' "$generated/genlock/_proto" python/src/genlock/_proto; then
    echo "error: the Python messages are out of date; run scripts/generate-python-protobuf.sh" >&2
    exit 1
  fi
  "$python" -m ruff check
  "$python" -m ruff format --check
  "$python" -m mypy --strict tools/extremes
  (cd python && "$python" -m mypy && "$python" -m pytest -q)
  "$python" tools/extremes --seed 1 --duration 30 --workers 4
}

[[ $part == java ]] || check_python_tools
[[ $part == java ]] || "$python" tools/check-mutations --patterns-only
# Independent modules are built and tested together, one for each 8 cores.
[[ $part == python ]] || ./mvnw -B -T 0.125C verify
[[ $part == java ]] || run_python_checks
