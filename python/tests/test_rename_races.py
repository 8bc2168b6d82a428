"""Requests that race with a rename of their table."""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import foldlake

TRIAL_COUNT = 40


def test_does_not_drop_a_table_by_its_former_name(cluster, client):
    with foldlake.connect(cluster.get_node(1)["endpoint"]) as other_client, ThreadPoolExecutor(2) as executor:
        for trial in range(TRIAL_COUNT):
            name = f"race_{uuid.uuid4().hex}"
            table = client.create_table(name, {"id": [0]}, "id", bucket_count=1)
            other_pool = other_client.open_table(name).pool

            rename = executor.submit(
                table.pool.run_action, "rename_table", {"table": name, "new_name": f"{name}_new"}
            )
            time.sleep(trial % 10 / 2000)
            drop = executor.submit(other_pool.run_action, "drop_table", {"table": name})

            for request in (rename, drop):
                assert isinstance(request.exception(), foldlake.TableNotFoundError | None)
            if rename.exception() is None:
                client.open_table(f"{name}_new").drop_table()
