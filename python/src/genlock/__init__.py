"""The Python client of Genlock: reads under a manifest, writes, rollouts and training sets."""

from genlock._async_client import AsyncClient, AsyncFeatureReader, connect_async
from genlock._batch import Explanation, FeatureBatch, FeatureStatus
from genlock._client import Client, FeatureReader, connect
from genlock._data_versions import DataVersion, SourceRollback
from genlock._erasure import Erasure
from genlock._errors import GenlockError
from genlock._loads import LoadResult
from genlock._manifest import Manifest
from genlock._offline import build_manifest, validate_definitions
from genlock._rollouts import ActiveModel, DefinitionsResult, Rollout
from genlock._status import Feature, Watch
from genlock._training import build_training_set
from genlock._writes import WriteResult

__all__ = [
    "ActiveModel",
    "AsyncClient",
    "AsyncFeatureReader",
    "Client",
    "DataVersion",
    "DefinitionsResult",
    "Erasure",
    "Explanation",
    "Feature",
    "FeatureBatch",
    "FeatureReader",
    "FeatureStatus",
    "GenlockError",
    "LoadResult",
    "Manifest",
    "Rollout",
    "SourceRollback",
    "Watch",
    "WriteResult",
    "build_manifest",
    "build_training_set",
    "connect",
    "connect_async",
    "validate_definitions",
]
