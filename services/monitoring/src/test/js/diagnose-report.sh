#!/usr/bin/env bash
# Prints the problems of the cluster report in the file $1. Compiles into the directory $2.
set -euo pipefail

PROJECT_ROOT=$(readlink -f "${BASH_SOURCE[0]}")
PROJECT_ROOT=${PROJECT_ROOT%/services/*}
# shellcheck source=bin/lib/build.sh
source "$PROJECT_ROOT/bin/lib/build.sh"
# shellcheck source=bin/lib/jdk.sh
source "$PROJECT_ROOT/bin/lib/jdk.sh"
select_jdk

classpath="$(get_build_directory)/*"
"$JAVA_HOME/bin/javac" -proc:none -cp "$classpath" -d "$2" \
  "$PROJECT_ROOT/services/monitoring/src/test/java/io/foldlake/monitoring/DiagnosisMain.java"
exec "$JAVA_HOME/bin/java" -cp "$2:$classpath" io.foldlake.monitoring.DiagnosisMain <"$1"
