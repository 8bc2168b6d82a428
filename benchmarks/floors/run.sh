#!/usr/bin/env bash
# Measures the CPU time of bare calls, hand-offs, puts and streams, beside Foldlake's own.
#   benchmarks/floors/run.sh DIRECTORY [PATTERN]
# DIRECTORY is on the disk to measure. PATTERN is a regular expression that selects cases by name.
set -euo pipefail

PROJECT_ROOT=$(readlink -f "${BASH_SOURCE[0]}")
PROJECT_ROOT=${PROJECT_ROOT%/benchmarks/*}
# shellcheck source=bin/lib/build.sh
source "$PROJECT_ROOT/bin/lib/build.sh"
# shellcheck source=bin/lib/jdk.sh
source "$PROJECT_ROOT/bin/lib/jdk.sh"
select_jdk

"$PROJECT_ROOT/bin/foldlake" --help >/dev/null
exec "$JAVA_HOME/bin/java" -cp "$(get_build_directory)/*" -Xms1g -Xmx1g -XX:+UseG1GC -XX:+AlwaysPreTouch \
  --add-opens=java.base/java.nio=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  --enable-native-access=ALL-UNNAMED -Dio.netty.leakDetection.level=disabled \
  "$PROJECT_ROOT/benchmarks/floors/src/main/java/io/foldlake/benchmarks/floors/Floors.java" "$@"
