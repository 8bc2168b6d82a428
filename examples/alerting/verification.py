"""Compares the alerts table with a batch query of the source snapshot that it claims to reflect."""

from late_shipments import COLUMNS, WRITER_ID, decode_position

import foldlake

IS_LATE_SQL = "status = 'EXCEPTION' OR (status != 'DELIVERED' AND updated_at > eta)"
PARTITION_COUNT = 4096


def quote_text(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def quote_table(table: foldlake.Table) -> str:
    return quote_text(f"{table.name}/{table.table_id}")


def verify_alerts(client: foldlake.Client, source: foldlake.Table, target: foldlake.Table) -> bool:
    """Print the outcome, and return whether the tables agree. Changes nothing, so the job can be running."""
    # In this order, no commit of the job lies between its last one and the target snapshot.
    head_snapshot_id = target.describe_table()["snapshot_id"]
    last_commit = target.describe_writer(WRITER_ID)
    target_snapshot_id = max(head_snapshot_id, last_commit.snapshot_id)
    position = decode_position(last_commit.source_position, source) if last_commit.source_position else None
    if position is None or position.scanned_row_count is not None:
        print(f"Not verified: the job has not finished its initial scan into table={target.name}")
        return False

    columns = ", ".join(COLUMNS)
    rows = f"""(
        SELECT 1 AS sign, {columns} FROM at_snapshot({quote_table(source)}, {position.snapshot_id})
        WHERE {IS_LATE_SQL}
        UNION ALL
        SELECT -1, {columns} FROM at_snapshot({quote_table(target)}, {target_snapshot_id}))"""
    # Sums of row hashes compare tables of any size in constant memory.
    partitions = client.run_query(
        f"""SELECT hash(shipment_id) % {PARTITION_COUNT} AS partition_index,
            count(*) FILTER (sign = 1) AS alert_count,
            sum(sign) != 0 OR sum(sign * hash({columns})::HUGEINT) != 0 AS is_different
        FROM {rows} GROUP BY ALL"""
    ).to_pylist()
    different_indexes = [
        partition["partition_index"] for partition in partitions if partition["is_different"]
    ]
    print(
        "Not verified:" if different_indexes else "Verified:",
        f"source_snapshot_id={position.snapshot_id} target_snapshot_id={target_snapshot_id}",
        f"expected_alert_count={sum(partition['alert_count'] for partition in partitions)}",
    )
    if different_indexes:
        differences = client.run_query(
            f"""SELECT if(sum(sign) > 0, 'missing', 'unexpected') AS difference, {columns} FROM {rows}
            WHERE hash(shipment_id) % {PARTITION_COUNT} = {different_indexes[0]}
            GROUP BY {columns} HAVING sum(sign) != 0 ORDER BY shipment_id LIMIT 10"""
        )
        print("For example:", *differences.to_pylist(), sep="\n")
    return not different_indexes
