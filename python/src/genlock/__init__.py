"""The Python client of Genlock: reads under a pinned manifest, writes, and training sets."""

from genlock._async_client import AsyncClient, AsyncFeatureReader, connect_async
from genlock._batch import FeatureBatch, FeatureStatus
from genlock._client import Client, FeatureReader, connect
from genlock._data_versions import DataVersion, SourceRollback
from genlock._erasure import Erasure
from genlock._errors import GenlockError
from genlock._manifest import Manifest
from genlock._training import build_training_set
from genlock._writes import WriteResult

__all__ = [
    "AsyncClient",
    "AsyncFeatureReader",
    "Client",
    "DataVersion",
    "Erasure",
    "FeatureBatch",
    "FeatureReader",
    "FeatureStatus",
    "GenlockError",
    "Manifest",
    "SourceRollback",
    "WriteResult",
    "build_training_set",
    "connect",
    "connect_async",
]
