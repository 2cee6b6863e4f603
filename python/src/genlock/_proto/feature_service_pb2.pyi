from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class FeatureStatus(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    FEATURE_STATUS_UNSPECIFIED: _ClassVar[FeatureStatus]
    FEATURE_STATUS_PRESENT: _ClassVar[FeatureStatus]
    FEATURE_STATUS_NULL: _ClassVar[FeatureStatus]
    FEATURE_STATUS_NOT_FOUND: _ClassVar[FeatureStatus]
    FEATURE_STATUS_STALE: _ClassVar[FeatureStatus]
    FEATURE_STATUS_TRANSFORM_ERROR: _ClassVar[FeatureStatus]
    FEATURE_STATUS_INCOMPLETE: _ClassVar[FeatureStatus]
FEATURE_STATUS_UNSPECIFIED: FeatureStatus
FEATURE_STATUS_PRESENT: FeatureStatus
FEATURE_STATUS_NULL: FeatureStatus
FEATURE_STATUS_NOT_FOUND: FeatureStatus
FEATURE_STATUS_STALE: FeatureStatus
FEATURE_STATUS_TRANSFORM_ERROR: FeatureStatus
FEATURE_STATUS_INCOMPLETE: FeatureStatus

class Values(_message.Message):
    __slots__ = ("type", "data", "data_offsets", "list_offsets")
    TYPE_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    DATA_OFFSETS_FIELD_NUMBER: _ClassVar[int]
    LIST_OFFSETS_FIELD_NUMBER: _ClassVar[int]
    type: str
    data: bytes
    data_offsets: bytes
    list_offsets: bytes
    def __init__(self, type: _Optional[str] = ..., data: _Optional[bytes] = ..., data_offsets: _Optional[bytes] = ..., list_offsets: _Optional[bytes] = ...) -> None: ...

class Column(_message.Message):
    __slots__ = ("name", "values", "nulls")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    NULLS_FIELD_NUMBER: _ClassVar[int]
    name: str
    values: Values
    nulls: bytes
    def __init__(self, name: _Optional[str] = ..., values: _Optional[_Union[Values, _Mapping]] = ..., nulls: _Optional[bytes] = ...) -> None: ...

class ReaderId(_message.Message):
    __slots__ = ("deployment", "manifest_id", "features", "fingerprints")
    class FingerprintsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    DEPLOYMENT_FIELD_NUMBER: _ClassVar[int]
    MANIFEST_ID_FIELD_NUMBER: _ClassVar[int]
    FEATURES_FIELD_NUMBER: _ClassVar[int]
    FINGERPRINTS_FIELD_NUMBER: _ClassVar[int]
    deployment: str
    manifest_id: str
    features: _containers.RepeatedScalarFieldContainer[str]
    fingerprints: _containers.ScalarMap[str, str]
    def __init__(self, deployment: _Optional[str] = ..., manifest_id: _Optional[str] = ..., features: _Optional[_Iterable[str]] = ..., fingerprints: _Optional[_Mapping[str, str]] = ...) -> None: ...

class DescribeReaderRequest(_message.Message):
    __slots__ = ("reader", "manifest_json", "active_manifest_only")
    READER_FIELD_NUMBER: _ClassVar[int]
    MANIFEST_JSON_FIELD_NUMBER: _ClassVar[int]
    ACTIVE_MANIFEST_ONLY_FIELD_NUMBER: _ClassVar[int]
    reader: ReaderId
    manifest_json: str
    active_manifest_only: bool
    def __init__(self, reader: _Optional[_Union[ReaderId, _Mapping]] = ..., manifest_json: _Optional[str] = ..., active_manifest_only: bool = ...) -> None: ...

class DescribeReaderResponse(_message.Message):
    __slots__ = ("keys", "features", "active_manifest_id", "serves_http_reads", "request_fields", "active_model")
    class Key(_message.Message):
        __slots__ = ("name", "type")
        NAME_FIELD_NUMBER: _ClassVar[int]
        TYPE_FIELD_NUMBER: _ClassVar[int]
        name: str
        type: str
        def __init__(self, name: _Optional[str] = ..., type: _Optional[str] = ...) -> None: ...
    class Feature(_message.Message):
        __slots__ = ("name", "type", "view_index")
        NAME_FIELD_NUMBER: _ClassVar[int]
        TYPE_FIELD_NUMBER: _ClassVar[int]
        VIEW_INDEX_FIELD_NUMBER: _ClassVar[int]
        name: str
        type: str
        view_index: int
        def __init__(self, name: _Optional[str] = ..., type: _Optional[str] = ..., view_index: _Optional[int] = ...) -> None: ...
    KEYS_FIELD_NUMBER: _ClassVar[int]
    FEATURES_FIELD_NUMBER: _ClassVar[int]
    ACTIVE_MANIFEST_ID_FIELD_NUMBER: _ClassVar[int]
    SERVES_HTTP_READS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_FIELDS_FIELD_NUMBER: _ClassVar[int]
    ACTIVE_MODEL_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedCompositeFieldContainer[DescribeReaderResponse.Key]
    features: _containers.RepeatedCompositeFieldContainer[DescribeReaderResponse.Feature]
    active_manifest_id: str
    serves_http_reads: bool
    request_fields: _containers.RepeatedCompositeFieldContainer[DescribeReaderResponse.Key]
    active_model: str
    def __init__(self, keys: _Optional[_Iterable[_Union[DescribeReaderResponse.Key, _Mapping]]] = ..., features: _Optional[_Iterable[_Union[DescribeReaderResponse.Feature, _Mapping]]] = ..., active_manifest_id: _Optional[str] = ..., serves_http_reads: bool = ..., request_fields: _Optional[_Iterable[_Union[DescribeReaderResponse.Key, _Mapping]]] = ..., active_model: _Optional[str] = ...) -> None: ...

class GetVectorsRequest(_message.Message):
    __slots__ = ("reader", "vector_count", "keys", "explain", "shared_values", "request_id")
    READER_FIELD_NUMBER: _ClassVar[int]
    VECTOR_COUNT_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    EXPLAIN_FIELD_NUMBER: _ClassVar[int]
    SHARED_VALUES_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    reader: ReaderId
    vector_count: int
    keys: _containers.RepeatedCompositeFieldContainer[Column]
    explain: bool
    shared_values: _containers.RepeatedCompositeFieldContainer[Column]
    request_id: str
    def __init__(self, reader: _Optional[_Union[ReaderId, _Mapping]] = ..., vector_count: _Optional[int] = ..., keys: _Optional[_Iterable[_Union[Column, _Mapping]]] = ..., explain: bool = ..., shared_values: _Optional[_Iterable[_Union[Column, _Mapping]]] = ..., request_id: _Optional[str] = ...) -> None: ...

class GetVectorsResponse(_message.Message):
    __slots__ = ("epoch", "lease_micros", "generations", "statuses", "values", "event_times", "explanations")
    class Explanation(_message.Message):
        __slots__ = ("vector_index", "feature_index", "reason", "message")
        VECTOR_INDEX_FIELD_NUMBER: _ClassVar[int]
        FEATURE_INDEX_FIELD_NUMBER: _ClassVar[int]
        REASON_FIELD_NUMBER: _ClassVar[int]
        MESSAGE_FIELD_NUMBER: _ClassVar[int]
        vector_index: int
        feature_index: int
        reason: str
        message: str
        def __init__(self, vector_index: _Optional[int] = ..., feature_index: _Optional[int] = ..., reason: _Optional[str] = ..., message: _Optional[str] = ...) -> None: ...
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    LEASE_MICROS_FIELD_NUMBER: _ClassVar[int]
    GENERATIONS_FIELD_NUMBER: _ClassVar[int]
    STATUSES_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    EVENT_TIMES_FIELD_NUMBER: _ClassVar[int]
    EXPLANATIONS_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    lease_micros: int
    generations: _containers.RepeatedScalarFieldContainer[int]
    statuses: bytes
    values: _containers.RepeatedCompositeFieldContainer[Values]
    event_times: bytes
    explanations: _containers.RepeatedCompositeFieldContainer[GetVectorsResponse.Explanation]
    def __init__(self, epoch: _Optional[int] = ..., lease_micros: _Optional[int] = ..., generations: _Optional[_Iterable[int]] = ..., statuses: _Optional[bytes] = ..., values: _Optional[_Iterable[_Union[Values, _Mapping]]] = ..., event_times: _Optional[bytes] = ..., explanations: _Optional[_Iterable[_Union[GetVectorsResponse.Explanation, _Mapping]]] = ...) -> None: ...

class WriteRowsRequest(_message.Message):
    __slots__ = ("source", "generation", "revision", "row_count", "columns", "dry_run", "overwrite", "record_key", "prepare_correction", "correction_token")
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    DRY_RUN_FIELD_NUMBER: _ClassVar[int]
    OVERWRITE_FIELD_NUMBER: _ClassVar[int]
    RECORD_KEY_FIELD_NUMBER: _ClassVar[int]
    PREPARE_CORRECTION_FIELD_NUMBER: _ClassVar[int]
    CORRECTION_TOKEN_FIELD_NUMBER: _ClassVar[int]
    source: str
    generation: int
    revision: str
    row_count: int
    columns: _containers.RepeatedCompositeFieldContainer[Column]
    dry_run: bool
    overwrite: bool
    record_key: bool
    prepare_correction: bool
    correction_token: str
    def __init__(self, source: _Optional[str] = ..., generation: _Optional[int] = ..., revision: _Optional[str] = ..., row_count: _Optional[int] = ..., columns: _Optional[_Iterable[_Union[Column, _Mapping]]] = ..., dry_run: bool = ..., overwrite: bool = ..., record_key: bool = ..., prepare_correction: bool = ..., correction_token: _Optional[str] = ...) -> None: ...

class WriteRowsResponse(_message.Message):
    __slots__ = ("row_count", "superseded_row_count", "row_identities", "correction_token", "event_identities")
    ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    SUPERSEDED_ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    ROW_IDENTITIES_FIELD_NUMBER: _ClassVar[int]
    CORRECTION_TOKEN_FIELD_NUMBER: _ClassVar[int]
    EVENT_IDENTITIES_FIELD_NUMBER: _ClassVar[int]
    row_count: int
    superseded_row_count: int
    row_identities: _containers.RepeatedScalarFieldContainer[bytes]
    correction_token: str
    event_identities: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, row_count: _Optional[int] = ..., superseded_row_count: _Optional[int] = ..., row_identities: _Optional[_Iterable[bytes]] = ..., correction_token: _Optional[str] = ..., event_identities: _Optional[_Iterable[bytes]] = ...) -> None: ...

class EraseKeysRequest(_message.Message):
    __slots__ = ("keys", "wait", "dry_run", "idempotency_key")
    class KeyList(_message.Message):
        __slots__ = ("keys",)
        KEYS_FIELD_NUMBER: _ClassVar[int]
        keys: _containers.RepeatedScalarFieldContainer[str]
        def __init__(self, keys: _Optional[_Iterable[str]] = ...) -> None: ...
    class KeysEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: EraseKeysRequest.KeyList
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[EraseKeysRequest.KeyList, _Mapping]] = ...) -> None: ...
    KEYS_FIELD_NUMBER: _ClassVar[int]
    WAIT_FIELD_NUMBER: _ClassVar[int]
    DRY_RUN_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.MessageMap[str, EraseKeysRequest.KeyList]
    wait: bool
    dry_run: bool
    idempotency_key: str
    def __init__(self, keys: _Optional[_Mapping[str, EraseKeysRequest.KeyList]] = ..., wait: bool = ..., dry_run: bool = ..., idempotency_key: _Optional[str] = ...) -> None: ...

class EraseKeysResponse(_message.Message):
    __slots__ = ("epoch", "time_micros", "key_counts", "pending_work")
    class KeyCountsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    TIME_MICROS_FIELD_NUMBER: _ClassVar[int]
    KEY_COUNTS_FIELD_NUMBER: _ClassVar[int]
    PENDING_WORK_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    time_micros: int
    key_counts: _containers.ScalarMap[str, int]
    pending_work: str
    def __init__(self, epoch: _Optional[int] = ..., time_micros: _Optional[int] = ..., key_counts: _Optional[_Mapping[str, int]] = ..., pending_work: _Optional[str] = ...) -> None: ...

class ListDataVersionsRequest(_message.Message):
    __slots__ = ("source", "generation")
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    source: str
    generation: int
    def __init__(self, source: _Optional[str] = ..., generation: _Optional[int] = ...) -> None: ...

class ListDataVersionsResponse(_message.Message):
    __slots__ = ("versions",)
    class Version(_message.Message):
        __slots__ = ("version", "state", "time_micros", "caller", "files", "row_count", "as_of_micros", "expires_at_micros")
        VERSION_FIELD_NUMBER: _ClassVar[int]
        STATE_FIELD_NUMBER: _ClassVar[int]
        TIME_MICROS_FIELD_NUMBER: _ClassVar[int]
        CALLER_FIELD_NUMBER: _ClassVar[int]
        FILES_FIELD_NUMBER: _ClassVar[int]
        ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
        AS_OF_MICROS_FIELD_NUMBER: _ClassVar[int]
        EXPIRES_AT_MICROS_FIELD_NUMBER: _ClassVar[int]
        version: int
        state: str
        time_micros: int
        caller: str
        files: _containers.RepeatedScalarFieldContainer[str]
        row_count: int
        as_of_micros: int
        expires_at_micros: int
        def __init__(self, version: _Optional[int] = ..., state: _Optional[str] = ..., time_micros: _Optional[int] = ..., caller: _Optional[str] = ..., files: _Optional[_Iterable[str]] = ..., row_count: _Optional[int] = ..., as_of_micros: _Optional[int] = ..., expires_at_micros: _Optional[int] = ...) -> None: ...
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    versions: _containers.RepeatedCompositeFieldContainer[ListDataVersionsResponse.Version]
    def __init__(self, versions: _Optional[_Iterable[_Union[ListDataVersionsResponse.Version, _Mapping]]] = ...) -> None: ...

class RollBackSourceRequest(_message.Message):
    __slots__ = ("source", "generation", "to", "dry_run", "idempotency_key")
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    DRY_RUN_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    source: str
    generation: int
    to: int
    dry_run: bool
    idempotency_key: str
    def __init__(self, source: _Optional[str] = ..., generation: _Optional[int] = ..., to: _Optional[int] = ..., dry_run: bool = ..., idempotency_key: _Optional[str] = ...) -> None: ...

class RollBackSourceResponse(_message.Message):
    __slots__ = ("versions", "served", "warnings")
    class VersionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    SERVED_FIELD_NUMBER: _ClassVar[int]
    WARNINGS_FIELD_NUMBER: _ClassVar[int]
    versions: _containers.ScalarMap[str, int]
    served: bool
    warnings: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, versions: _Optional[_Mapping[str, int]] = ..., served: bool = ..., warnings: _Optional[_Iterable[str]] = ...) -> None: ...

class CancelReshardRequest(_message.Message):
    __slots__ = ("keyspace_id",)
    KEYSPACE_ID_FIELD_NUMBER: _ClassVar[int]
    keyspace_id: int
    def __init__(self, keyspace_id: _Optional[int] = ...) -> None: ...

class CancelReshardResponse(_message.Message):
    __slots__ = ("epoch",)
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    def __init__(self, epoch: _Optional[int] = ...) -> None: ...
