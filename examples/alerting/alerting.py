"""Maintains the table of late shipments on the cluster at FOLDLAKE_ENDPOINT, until it is stopped."""

import argparse
import sys

from late_shipments import WRITER_ID, AlertingJob, open_target
from verification import verify_alerts

import foldlake


def run_command(options: argparse.Namespace) -> None:
    with foldlake.connect() as client:
        source = client.open_table(options.source)
        target = open_target(client, source, options.target)
        if options.verify:
            if target.describe_writer(WRITER_ID).sequence == 0:
                AlertingJob(source, target).complete_initial_scan()
            sys.exit(0 if verify_alerts(client, source, target) else 1)
        job = AlertingJob(source, target)
        print(f"Maintaining table={target.name} from snapshot_id={job.position.snapshot_id}", flush=True)
        job.complete_initial_scan()
        job.follow_changes()


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="run.sh", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--source", default="shipments", help="the table to read")
    parser.add_argument("--target", default="late_shipments", help="the table to write; created if missing")
    parser.add_argument(
        "--verify",
        action="store_true",
        help="compare the target with a query of the source and exit; fills it first if no job ever has",
    )
    try:
        run_command(parser.parse_args())
    except foldlake.SequenceError as error:
        sys.exit(f"Another instance of the job has taken over. {error}")
    except foldlake.FoldlakeError as error:
        sys.exit(str(error))
    except KeyboardInterrupt:
        sys.exit(130)


if __name__ == "__main__":
    main()
