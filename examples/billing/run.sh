#!/usr/bin/env bash
# Runs the billing job against FOLDLAKE_ENDPOINT, on Flink in this process. `run.sh --help` lists the options.
set -euo pipefail

EXAMPLE_DIRECTORY=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
PROJECT_ROOT=${EXAMPLE_DIRECTORY%/examples/*}
# shellcheck source=bin/lib/build.sh
source "$PROJECT_ROOT/bin/lib/build.sh"
# shellcheck source=bin/lib/jdk.sh
source "$PROJECT_ROOT/bin/lib/jdk.sh"
select_jdk

# Each build has its own directory, because a running job opens its jars lazily.
build_directory=$DIST_DIRECTORY/billing-release
if [[ -f $PROJECT_ROOT/pom.xml ]]; then build_directory=$(get_billing_directory); fi
if [[ ! -d $build_directory ]]; then
  mkdir -p "$PROJECT_ROOT/dist"
  (
    if command -v flock >/dev/null; then flock 9; fi
    [[ ! -d $build_directory ]] || exit 0
    echo "Building the Flink connector and the billing example" >&2
    cd "$PROJECT_ROOT"
    # The patterns below would also match the jars of another version.
    rm -f connectors/flink/target/*-bundle.jar examples/billing/target/*.jar
    ./mvnw -B -q -Pflink -pl examples/billing -am -Dmaven.test.skip=true package >&2 </dev/null 9>&-
    staging_directory=$(mktemp -d dist/.staging-XXXXXX)
    cp connectors/flink/target/*-bundle.jar examples/billing/target/{*.jar,classpath.txt} "$staging_directory"
    mv "$staging_directory" "$build_directory"
    ls -dt dist/billing-* | tail -n +4 | xargs rm -rf
  ) 9>"$PROJECT_ROOT/dist/.lock"
fi

# In the archive, Flink's jars are in the build directory.
classpath="$build_directory/*"
if [[ -f $build_directory/classpath.txt ]]; then classpath+=:$(<"$build_directory/classpath.txt"); fi
exec "$JAVA_HOME/bin/java" --add-opens=java.base/java.nio=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  --enable-native-access=ALL-UNNAMED -XX:+UseParallelGC -Dorg.slf4j.simpleLogger.defaultLogLevel=error \
  "-Dbilling.stateDirectory=$PROJECT_ROOT/data/billing" \
  -cp "$classpath" io.foldlake.examples.billing.BillingCommand "$@"
