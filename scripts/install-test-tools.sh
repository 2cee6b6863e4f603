# Sourced by test.sh. Installs missing test tools under .build, and adds them to the environment.
# Without micromamba only the Python tools are installed, and the tests of the others are skipped.

install_conda_program() {
  local program=$1 package=$2
  command -v "$program" >/dev/null && return
  [[ -d .build/$package ]] || micromamba create -y -q -p "$PWD/.build/$package" -c conda-forge "$package"
  export PATH=$PATH:$PWD/.build/$package/bin
}

install_java_test_tools() {
  ./mvnw -B -q -f tools/feast/pom.xml dependency:copy-dependencies
  ./mvnw -B -q -f tools/debezium/pom.xml dependency:copy-dependencies
  command -v micromamba >/dev/null || return 0
  install_conda_program postgres postgresql
  install_conda_program valkey-server valkey-server
  install_conda_program prometheus prometheus
  install_conda_program minio minio-server
  if [[ -z ${FEAST_PYTHON:-} ]]; then
    [[ -d .build/feast ]] || micromamba create -y -q -p "$PWD/.build/feast" -c conda-forge feast=0.59.0
    export FEAST_PYTHON=$PWD/.build/feast/bin/python
  fi
}

install_python_tools() {
  [[ -z ${PYTHON:-} ]] || return 0
  export PYTHON=$PWD/.build/python/bin/python
  cmp -s python/environment.yml .build/python/environment.yml && return
  rm -rf .build/python
  if command -v micromamba >/dev/null; then
    micromamba create -y -q -p "$PWD/.build/python" -f python/environment.yml
  else
    python3 -m venv .build/python
    .build/python/bin/pip install -q -e 'python[test]'
  fi
  cp python/environment.yml .build/python/
}
