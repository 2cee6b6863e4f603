from datetime import UTC, datetime

import numpy as np
import pytest

import genlock
from local_cluster import define_source


@pytest.fixture(scope="module", autouse=True)
def _define_members(cluster):
    cluster.apply(
        entities=[{"name": "member", "key": "member_id", "type": "int64"}],
        sources=[define_source("member_rows", ["member"], {"level": "int32"})],
        views=[],
    )


def test_replay_of_an_erased_key_is_superseded(client):
    rows = {"member_id": [7, 8], "event_time": [datetime.now(UTC)] * 2, "level": [1, 2]}
    client.write_rows("member_rows@1", rows)
    client.erase_keys({"member": [8]}, dry_run=True)

    erasure = client.erase_keys({"member": [np.int64(7), "007"]}, wait=True)

    assert erasure.key_counts == {"member": 1}
    assert erasure.time > rows["event_time"][0]
    assert client.write_rows("member_rows@1", rows).superseded_row_count == 1


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"member": "17"}, "expected a list"),
        ({"member": [1.5]}, "expected a string or an integer"),
        ({"member": ["x"]}, "INVALID_ARGUMENT.*member"),
        ({"nobody": [1]}, "NOT_FOUND.*nobody"),
    ],
)
def test_invalid_keys_are_refused(client, keys, message):
    with pytest.raises(genlock.GenlockError, match=message):
        client.erase_keys(keys)
