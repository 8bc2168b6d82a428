# shellcheck shell=bash
# Defines select_jdk, which exports JAVA_HOME as a JDK of version 25 or later. Needs PROJECT_ROOT.

JDK_VERSION=25
JDK_DIRECTORY="$PROJECT_ROOT/.tools/jdk"

# Succeeds if $1 is the home of a recent enough JDK. Reads a file, which is quicker than a JVM start.
is_supported_jdk() {
  [[ -x "$1/bin/javac" && -r "$1/release" ]] || return 1
  [[ $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= JDK_VERSION))
}

find_jdk() {
  local home path_javac
  path_javac=$(command -v javac) && path_javac=$(readlink -f "$path_javac")
  for home in "${JAVA_HOME:-}" "${path_javac%/bin/javac}" "$JDK_DIRECTORY/lib/jvm" \
    /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if is_supported_jdk "$home"; then
      export JAVA_HOME=$home
      return 0
    fi
  done
  return 1
}

# Prints the installation commands that the package managers of this machine offer, one a line.
# Those that change only the project directory come first.
list_install_commands() {
  local manager package sudo=""
  ((EUID == 0)) || sudo="sudo "
  for manager in micromamba mamba conda; do
    if command -v "$manager" >/dev/null; then
      printf '%s create -y -q -p %q --override-channels -c conda-forge openjdk=%s\n' \
        "$manager" "$JDK_DIRECTORY" "$JDK_VERSION"
      break
    fi
  done
  if command -v apt-get >/dev/null; then
    for package in "openjdk-$JDK_VERSION-jdk-headless" "temurin-$JDK_VERSION-jdk"; do
      echo "${sudo}apt-get update -q && ${sudo}apt-get install -y -q $package"
    done
  fi
  command -v dnf >/dev/null && echo "${sudo}dnf install -y java-$JDK_VERSION-openjdk-devel"
  command -v apk >/dev/null && echo "${sudo}apk add openjdk$JDK_VERSION-jdk"
  command -v brew >/dev/null && echo "brew install openjdk@$JDK_VERSION"
  return 0
}

select_jdk() {
  find_jdk && return 0
  local command commands
  commands=$(list_install_commands)
  while IFS= read -r command; do
    # A command that needs a password is left to the user.
    if [[ -z $command || $command == sudo* ]] && ! { [[ -n $command ]] && sudo -n true 2>/dev/null; }; then
      continue
    fi
    echo "No JDK $JDK_VERSION was found. Running: $command" >&2
    bash -c "$command" >&2 </dev/null && find_jdk && return 0
  done <<<"$commands"
  {
    echo "Foldlake needs JDK $JDK_VERSION. Set JAVA_HOME to one, or install one with any of these commands:"
    [[ -z $commands ]] || echo "  ${commands//$'\n'/$'\n'  }"
    echo "  sdk install java $JDK_VERSION-tem    (with SDKMAN!, https://sdkman.io)"
  } >&2
  return 1
}
