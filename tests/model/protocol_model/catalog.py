"""The models by name."""

from typing import Any

from .batched_put import BatchedPutModel
from .compaction import CompactionModel
from .conditions import ConditionsModel
from .head_batches import HeadBatchesModel
from .hedging import HedgingModel
from .orphans import OrphansModel
from .publication import PublicationModel
from .recovery import RecoveryModel
from .retention import RetentionModel
from .rounds import RoundsModel
from .search import Model

MODELS: dict[str, type[Model[Any]]] = {
    "batched_put": BatchedPutModel,
    "rounds": RoundsModel,
    "hedging": HedgingModel,
    "orphans": OrphansModel,
    "recovery": RecoveryModel,
    "head_batches": HeadBatchesModel,
    "publication": PublicationModel,
    "compaction": CompactionModel,
    "retention": RetentionModel,
    "conditions": ConditionsModel,
}
