"""Runs the examples of the guides, and the installation."""

import os
import re
import shutil
import subprocess
import sys

import pytest
from conftest import PROJECT_ROOT


def read_examples(page, language):
    examples = re.findall(
        rf"^```{language}\n(.*?)^```", (PROJECT_ROOT / "docs" / page).read_text(), re.S | re.M
    )
    assert examples
    return "".join(examples)


@pytest.mark.parametrize("page", ["using/python.md", "using/streaming.md", "using/conditional-commits.md"])
def test_runs_a_python_guide(cluster, monkeypatch, capsys, page):
    monkeypatch.setenv("FOLDLAKE_ENDPOINT", cluster.get_node(0)["endpoint"])
    source = read_examples(page, "python")

    exec(source, {})

    assert capsys.readouterr().out.splitlines() == re.findall(r"# prints (.*)", source)


@pytest.mark.parametrize(
    "page",
    [
        "using/import-export.md",
        "using/merge-rules.md",
        "using/row-ttl.md",
        "using/schema-changes.md",
        "using/tags-and-restore.md",
    ],
)
def test_runs_a_command_line_guide(cluster, tmp_path, page):
    source = read_examples(page, "sh")
    environment = {
        **os.environ,
        "FOLDLAKE_ENDPOINT": cluster.get_node(0)["endpoint"],
        "PATH": f"{PROJECT_ROOT / 'bin'}{os.pathsep}{os.environ['PATH']}",
    }

    output = subprocess.check_output(["bash", "-ec", source], cwd=tmp_path, env=environment, text=True)

    expected_lines = re.findall(r"# prints (.*)", source)
    assert expected_lines
    assert [line for line in output.splitlines() if line in expected_lines] == expected_lines


def test_installs_from_a_wheel_and_from_a_git_url(tmp_path):
    repository = tmp_path / "repository"
    shutil.copytree(PROJECT_ROOT / "python", repository / "python")
    for arguments in ("init -q", "add .", "-c user.name=test -c user.email=test@example.com commit -qm test"):
        subprocess.run(["git", *arguments.split()], cwd=repository, check=True)
    pip = [sys.executable, "-m", "pip", "-q"]
    offline = ["--no-index", "--no-deps", "--no-build-isolation"]
    subprocess.run([*pip, "wheel", *offline, "-w", tmp_path, repository / "python"], check=True)

    for index, source in enumerate(
        [*tmp_path.glob("*.whl"), f"git+{repository.as_uri()}#subdirectory=python"]
    ):
        target = tmp_path / f"site-{index}"
        subprocess.run([*pip, "install", *offline, "--target", target, source], check=True)
        script = "import foldlake; print(foldlake.__file__)"
        assert subprocess.check_output([sys.executable, "-c", script], cwd=target, text=True).startswith(
            str(target)
        )
        assert (target / "foldlake/py.typed").exists()
    assert index == 1
