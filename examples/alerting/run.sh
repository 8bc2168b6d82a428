#!/usr/bin/env bash
# Runs the alerting job against FOLDLAKE_ENDPOINT. `run.sh --help` lists the options.
set -euo pipefail

EXAMPLE_DIRECTORY=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
PROJECT_ROOT=${EXAMPLE_DIRECTORY%/examples/*}
PYTHON=python3
if ! "$PYTHON" -c 'import pyarrow.flight; pyarrow.ipc.Alignment' 2>/dev/null; then
  # There is no pyarrow 21 or later with Flight, so the project's own environment is used.
  # shellcheck source=bin/lib/python.sh
  source "$PROJECT_ROOT/bin/lib/python.sh"
  select_python
fi
PYTHONPATH=$PROJECT_ROOT/python/src exec "$PYTHON" "$EXAMPLE_DIRECTORY/alerting.py" "$@"
