# shellcheck shell=bash
# Defines the functions that find and write the builds in dist/. Needs PROJECT_ROOT.

DIST_DIRECTORY=$PROJECT_ROOT/dist
RETAINED_BUILD_COUNT=8

# Prints a checksum of the names and contents of the sources, which a copy of the tree preserves.
# The arguments are module directories, relative to PROJECT_ROOT.
compute_source_checksum() {
  find pom.xml "${@/%//pom.xml}" "${@/%//src/main}" -type f -exec cksum {} + |
    LC_ALL=C sort | cksum | tr ' ' -
}

# Prints the directory of the build of the current sources, which need not exist yet.
get_build_directory() {
  echo "$DIST_DIRECTORY/build-$(cd "$PROJECT_ROOT" && compute_source_checksum core/* services/* tools/* client benchmarks)"
}

# As get_build_directory, for the Flink connector and the billing example.
get_billing_directory() {
  echo "$DIST_DIRECTORY/billing-$(cd "$PROJECT_ROOT" && compute_source_checksum core/common client connectors/flink examples/billing)"
}

# Builds into the directory $1. Each build has its own, because running JVMs open jars lazily.
build_project() {
  mkdir -p "$DIST_DIRECTORY"
  exec 9>"$DIST_DIRECTORY/.lock"
  if command -v flock >/dev/null; then flock 9; fi
  [[ ! -d $1 ]] || return 0
  echo "Building Foldlake with $JAVA_HOME" >&2
  local staging_directory=$DIST_DIRECTORY/.staging-$$
  rm -rf "$DIST_DIRECTORY"/.staging-*
  cd "$PROJECT_ROOT"
  # The pattern below would also match the jar of another version.
  rm -f tools/cli/target/foldlake-cli-*.jar
  if ! ./mvnw -B -q -T4 -pl tools/cli -am -Dmaven.test.skip=true "-Ddist.directory=$staging_directory" \
    package >&2 </dev/null 9>&-; then
    echo "The build failed. A first build needs access to Maven Central." >&2
    return 1
  fi
  cp tools/cli/target/foldlake-cli-*.jar "$staging_directory"
  # Builds share the libraries that did not change.
  local jar previous_build
  previous_build=$(list_builds | sed -n 1p)
  for jar in "$staging_directory"/*.jar; do
    if cmp -s "$jar" "$previous_build/${jar##*/}"; then ln -f "$previous_build/${jar##*/}" "$jar" || true; fi
  done
  mv "$staging_directory" "$1"
  list_builds | tail -n "+$((RETAINED_BUILD_COUNT + 1))" | while IFS= read -r build; do rm -rf "$build"; done
}

# Prints the builds, the newest first.
list_builds() {
  ls -dt "$DIST_DIRECTORY"/build-* 2>/dev/null || true
}
