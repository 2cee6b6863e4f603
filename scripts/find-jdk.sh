# shellcheck shell=bash
# Sourced by ./genlock and ./mvnw. Exports JAVA_HOME as a JDK 25, or exits with installation advice.

is_jdk_25() {
  [[ -x $1/bin/javac && -r $1/release && $(<"$1/release") == *'JAVA_VERSION="25'* ]]
}

find_jdk_25() {
  local candidate javac
  is_jdk_25 "${JAVA_HOME:-}" && return
  javac=$(command -v javac) && javac=$(readlink -f "$javac")
  for candidate in "${javac%/bin/javac}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_jdk_25 "$candidate"; then
      JAVA_HOME=$candidate
      return
    fi
  done
  return 1
}

if ! find_jdk_25; then
  cat >&2 <<'MESSAGE'
error: Genlock needs JDK 25, and none was found in JAVA_HOME, on PATH or in the usual directories.
Install one, for example with `apt install openjdk-25-jdk` or `brew install --cask temurin@25`,
or set JAVA_HOME to an existing installation.
MESSAGE
  exit 3
fi
export JAVA_HOME
