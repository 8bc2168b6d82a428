import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import foldlake

ENDLESS_QUERY = "SELECT sum(range) FROM range(1000000000000000)"


def test_lists_and_cancels_a_query(client: foldlake.Client) -> None:
    with ThreadPoolExecutor() as executor:
        result = executor.submit(client.run_query, ENDLESS_QUERY)
        cancelled_ids: list[str] = []
        while not cancelled_ids and not result.done():
            time.sleep(0.2)
            cancelled_ids = [
                query["query_id"]
                for query in client.list_queries()
                if query["statement"] == ENDLESS_QUERY and client.cancel_query(query["query_id"])
            ]
        with pytest.raises(foldlake.FoldlakeError, match=f"{cancelled_ids[0]} was cancelled"):
            result.result()
    assert not client.cancel_query(cancelled_ids[0])
