"""A secured node, through the examples of docs/operating/security.md and through stock clients."""

import os
import re
import subprocess
import sys

import pytest
from conftest import PROJECT_ROOT, Cluster
from pyarrow import fs
from test_alerting import generate_shipments
from test_guides import read_examples

import foldlake


@pytest.fixture(scope="module")
def environment(tmp_path_factory):
    """Return the variables of an administrator of a secured node."""
    cluster = Cluster(tmp_path_factory.mktemp("secured"))
    try:
        cluster.run_command(
            "start", "--secure", "--nodes=1", f"--base-port={cluster.base_port}", "--memory=1g"
        )
        yield {
            "FOLDLAKE_ENDPOINT": cluster.get_node(0)["endpoint"],
            "FOLDLAKE_CA_FILE": str(cluster.directory / "credentials/ca.crt"),
            "FOLDLAKE_TOKEN_FILE": str(cluster.directory / "credentials/admin.token"),
        }
    finally:
        cluster.run_command("stop")


@pytest.fixture
def admin(environment, monkeypatch):
    for name, value in environment.items():
        monkeypatch.setenv(name, value)
    with foldlake.connect() as client:
        yield client


def get_http_address(environment):
    return f"127.0.0.1:{int(environment['FOLDLAKE_ENDPOINT'].rpartition(':')[2]) + 3}"


def test_runs_the_guide(admin, environment, tmp_path):
    rows = {"id": [1, 2], "status": ["CREATED", "DELIVERED"]}
    admin.create_table("shipments", rows, "id").upsert_rows(rows)
    variables = {
        **os.environ,
        "PATH": f"{PROJECT_ROOT / 'bin'}{os.pathsep}{os.environ['PATH']}",
        "PYTHONPATH": str(PROJECT_ROOT / "python/src"),
        "REQUESTS_CA_BUNDLE": environment["FOLDLAKE_CA_FILE"],
        "SSL_CERT_FILE": environment["FOLDLAKE_CA_FILE"],
        "AWS_EC2_METADATA_DISABLED": "true",
    }
    creation = re.search(r"^foldlake token create .*", read_examples("operating/security.md", "sh"), re.M)[0]
    subprocess.run(["bash", "-ec", creation], cwd=tmp_path, env=variables, check=True)
    source = (
        read_examples("operating/security.md", "python")
        .replace("grpc+tls://server-a.example.com:7400", environment["FOLDLAKE_ENDPOINT"])
        .replace("server-a.example.com:7403", get_http_address(environment))
        .replace("ca.crt", environment["FOLDLAKE_CA_FILE"])
    )

    output = subprocess.check_output([sys.executable, "-c", source], cwd=tmp_path, env=variables, text=True)

    assert output.splitlines() == re.findall(r"# prints (.*)", source)
    token = (tmp_path / "billing.token").read_text()
    with foldlake.connect(token=token) as reader, pytest.raises(foldlake.PermissionDeniedError):
        reader.open_table("shipments").upsert_rows(rows)


def test_reports_wrong_credentials_at_once(admin, monkeypatch):
    with pytest.raises(foldlake.UnauthenticatedError, match="form"):
        foldlake.connect(token="wrong")
    with monkeypatch.context() as patch, pytest.raises(foldlake.UnauthenticatedError, match="no token"):
        patch.delenv("FOLDLAKE_TOKEN_FILE")
        foldlake.connect()
    monkeypatch.delenv("FOLDLAKE_CA_FILE")
    with pytest.raises(foldlake.UnauthenticatedError, match="FOLDLAKE_CA_FILE"):
        foldlake.connect()


def test_checks_the_signature_of_s3_requests(admin, environment):
    table = admin.create_table("signed", {"id": [1]}, "id")
    with open(environment["FOLDLAKE_TOKEN_FILE"]) as file:
        token = file.read().strip()

    def read_metadata(**credentials):
        files = fs.S3FileSystem(
            endpoint_override=get_http_address(environment),
            region="us-east-1",
            tls_ca_file_path=environment["FOLDLAKE_CA_FILE"],
            **credentials,
        )
        return files.open_input_stream(f"foldlake/{table.table_id}/0/table.metadata.json").read()

    token_id = token.split("_")[1]
    assert b"format-version" in read_metadata(access_key=token_id, secret_key=token)
    for credentials in [{"anonymous": True}, {"access_key": token_id, "secret_key": "wrong"}]:
        with pytest.raises(OSError, match="ACCESS_DENIED"):
            read_metadata(**credentials)


def test_runs_the_alerting_example_with_read_on_its_source(admin, environment):
    rows = generate_shipments(list(range(100)), 0)
    source = admin.create_table("alert_source", rows, "shipment_id")
    snapshot_id = source.upsert_rows(rows).snapshot_id
    rights = {"alert_source": "read", "alert_target": "admin"}
    token = source.pool.run_action("create_token", {"name": "alerting", "rights": rights})["token"]
    variables = {**os.environ, "FOLDLAKE_TOKEN": token, "PYTHONPATH": str(PROJECT_ROOT / "python/src")}
    options = ["--verify", "--source=alert_source", "--target=alert_target"]

    output = subprocess.check_output(
        [sys.executable, PROJECT_ROOT / "examples/alerting/alerting.py", *options], env=variables, text=True
    )

    assert output.startswith("Verified")
    assert (source.list_consumers(), source.list_tags()) == ({"alert_target": snapshot_id}, {})
