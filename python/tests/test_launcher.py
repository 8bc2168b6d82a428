"""The environment that `bin/foldlake` gives to the JVM."""

import json
import os

import pytest


@pytest.mark.parametrize(
    "variables",
    [
        {},
        {"LC_ALL": "C"},
        {"LANG": "C.UTF-8"},
        {"LANG": "zz_ZZ.UTF-8"},
        {"LC_ALL": "zz_ZZ.UTF-8"},
        {"LANG": "C.UTF-8", "LC_TIME": "zz_ZZ.UTF-8"},
    ],
    ids=str,
)
def test_decodes_non_ascii_arguments_in_each_locale(run_command, monkeypatch, variables):
    for name in [name for name in os.environ if name.startswith(("LC_", "LANG"))]:
        monkeypatch.delenv(name)
    for name, value in variables.items():
        monkeypatch.setenv(name, value)

    result = run_command("sql", "SELECT unicode('ü') AS code_point", "--format", "json")

    assert json.loads(result.stdout) == [{"code_point": ord("ü")}]
