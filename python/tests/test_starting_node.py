"""What a node answers while it starts."""

import http.client
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from iceberg_engines import get_http_url


def get_status(address, path):
    connection = http.client.HTTPConnection(address.hostname, address.port, timeout=30)
    try:
        connection.request("HEAD", path)
        return connection.getresponse().status
    except OSError:
        return None
    finally:
        connection.close()


def test_starting_node_does_not_deny_an_iceberg_table(cluster, table):
    address = urlsplit(get_http_url(cluster, 2))
    path = f"/iceberg/v1/namespaces/main/tables/{table.name}"
    cluster.kill_node(2)
    deadline = time.monotonic() + 120
    while get_status(address, path) is not None:
        assert time.monotonic() < deadline

    with ThreadPoolExecutor(1) as executor:
        start = executor.submit(cluster.start_nodes)
        while (status := get_status(address, path)) != 204:
            assert status in (None, 503)
            assert time.monotonic() < deadline
            time.sleep(0.005)
        start.result()
