# shellcheck shell=bash

# Prints the first Java home of version 25 or later that has the program bin/$1. It reads each
# home's `release` file, because `java -version` would cost a JVM start.
find_java_home() {
  local program=$1 minimum_version=25 home path_program
  path_program=$(readlink -f "$(command -v "$program")" 2>/dev/null) || true
  for home in "${JAVA_HOME:-}" "${path_program%/bin/*}" /usr/lib/jvm/* /opt/java/* \
    ~/.sdkman/candidates/java/* ~/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if [[ -x $home/bin/$program && -f $home/release ]] &&
      [[ $(<"$home/release") =~ JAVA_VERSION=\"([0-9]+) ]] &&
      ((BASH_REMATCH[1] >= minimum_version)); then
      echo "$home"
      return
    fi
  done
  cat >&2 <<END
wayline: found no JDK $minimum_version or later in JAVA_HOME, on PATH or in the usual directories.
Install one, or set JAVA_HOME to one that you have:
  Debian 13, Ubuntu   sudo apt-get install openjdk-$minimum_version-jdk-headless
  macOS               brew install --cask temurin@$minimum_version
  Other systems       https://adoptium.net/temurin/releases/?version=$minimum_version
END
  return 1
}

# Resets the options that a launcher changes to the caller's list $1. With an exported SHELLOPTS or
# BASHOPTS, the command of `lease run` or `work` inherits them.
wayline_restore_options() {
  local option
  for option in errexit nounset pipefail noclobber noglob keyword; do
    if [[ :$1: == *:$option:* ]]; then set -o "$option"; else set +o "$option"; fi
  done
  if [[ :$1: == *:failglob:* ]]; then shopt -s failglob; fi
}
