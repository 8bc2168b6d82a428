# shellcheck shell=bash
# Defines select_python, which sets PYTHON to an interpreter with the test tools. Needs PROJECT_ROOT.

PYTHON_DIRECTORY="$PROJECT_ROOT/.tools/python"

# Creates the environment on first use, and again when its package list changes.
select_python() {
  local requirements=$PROJECT_ROOT/python/requirements-test.txt manager
  PYTHON=$PYTHON_DIRECTORY/bin/python
  if cmp -s "$requirements" "$PYTHON_DIRECTORY/requirements.txt"; then return 0; fi
  echo "Installing the Python test tools in $PYTHON_DIRECTORY" >&2
  rm -rf "$PYTHON_DIRECTORY"
  if manager=$(command -v micromamba || command -v mamba || command -v conda); then
    # conda-forge has other names for two of the packages, and ships Flight apart from pyarrow.
    # shellcheck disable=SC2046
    "$manager" create -y -q -p "$PYTHON_DIRECTORY" --override-channels -c conda-forge python=3.13 libarrow-flight \
      $(sed 's/^duckdb/python-duckdb/; s/^matplotlib/matplotlib-base/' "$requirements") >&2
  else
    python3 -m venv "$PYTHON_DIRECTORY"
    "$PYTHON" -m pip install -q -r "$requirements" >&2
  fi
  cp "$requirements" "$PYTHON_DIRECTORY/requirements.txt"
}
