"""Searches one model with all its guards, and prints the shortest violation without each of them."""

import argparse

from .catalog import MODELS
from .search import search_states

parser = argparse.ArgumentParser(prog="protocol_model", description=__doc__)
parser.add_argument("model", choices=MODELS)
model_type = MODELS[parser.parse_args().model]
for guard in (None, *model_type.guard_type):
    result = search_states(model_type(guard))
    outcome = result.violation or "no violation"
    print(f"removed_guard={guard and guard.name} state_count={result.state_count}: {outcome}")
    for description in result.shortest_trace:
        print(f"    {description}")
