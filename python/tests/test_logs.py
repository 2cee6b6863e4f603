"""Feature logs of every type, of request views and of aggregates."""

import pandas as pd
import pytest

import genlock

DEFINITIONS = """
entities: [{name: logged_item, key: item_id, type: int64}]
sources:
  - {name: logged_items, entities: [logged_item], timestamp_field: time, initial_load: none,
     max_lag: never, columns: [{name: price, type: float64}, {name: images, type: list<bytes>}]}
  - {name: logged_clicks, timestamp_field: time, event_id: id, max_lag: never, max_idle: 1h,
     groupings: [{entities: [logged_item], retention: 1d}], columns: [{name: id, type: string}]}
views:
  - {name: logged_item, source: logged_items, max_staleness: 1h,
     features: [{name: price, type: float64}, {name: images, type: list<bytes>}]}
  - {name: logged_trend, source: logged_clicks, group_by: [logged_item], max_staleness: 1h,
     features: [{name: score, type: float64, function: decayed_sum, expression: "1.0",
                 half_life: 1m, window: 1h}]}
request_views:
  - name: logged_offer
    request: [{name: discount, type: float64}]
    inputs: {item: logged_item}
    features: [{name: price, type: float64, expression: "item.price - request.discount"}]
"""
FEATURES = ["logged_item@1:*", "logged_trend@1:*", "logged_offer@1:*"]


@pytest.fixture(scope="module")
def reader(client, cluster):
    (cluster.directory / "logged.yaml").write_text(DEFINITIONS)
    client.apply_definitions(cluster.directory / "logged.yaml", wait=True)
    client.declare_source_complete("logged_clicks@1", since="beginning", until=None, reason="new")
    now = pd.Timestamp.now("UTC")
    rows = pd.DataFrame({"item_id": [1], "time": now, "price": 9.5, "images": [[b"a"]], "id": "a"})
    client.write_rows("logged_items@1", rows.drop(columns="id"))
    client.write_rows("logged_clicks@1", rows[["item_id", "time", "id"]])
    manifest = cluster.promote("logged", *FEATURES)
    client.set_log_sample("logged", 1)
    return client.open_reader("logged", manifest)


def test_logged_vectors_equal_the_served_ones_and_have_no_skew(client, cluster, reader):
    keys = pd.DataFrame({"item_id": [1, 2], "discount": [0.5, 1.0]})
    served = reader.get_vectors(keys, request_id="a").to_pandas()

    vectors = client.get_logged_reads("logged", "a")[0]["vectors"]
    assert vectors[0]["request"] == {"discount": 0.5}
    assert vectors[0]["values"] == [9.5, ["YQ=="], served["logged_trend:score"][0], 9.0]
    assert vectors[1]["statuses"][0] == "NOT_FOUND"
    skew = client.check_skew("logged")
    assert (skew["mismatch_count"], skew["unchecked_vector_count"]) == (0, 0)

    manifest = genlock.Manifest.read(cluster.directory / "logged.json")
    labels = keys.assign(request_id="a")
    history = client.get_history_location()
    frame = genlock.build_training_set(manifest, labels, history=history, from_log="logged")
    numbers = ["logged_item:price", "logged_trend:score", "logged_offer:price"]
    pd.testing.assert_frame_equal(frame[numbers], served[numbers])


def test_a_sample_keeps_or_drops_all_reads_of_a_request(client, reader):
    client.set_log_sample("logged", 0.5)
    keys = {"item_id": [1], "discount": [0.0]}
    request_ids = [f"request-{number}" for number in range(8)]
    for request_id in 2 * request_ids:
        reader.get_vectors(keys, request_id=request_id)

    def count_reads(request_id):
        try:
            return len(client.get_logged_reads("logged", request_id))
        except genlock.GenlockError as error:
            if error.code != "NOT_FOUND":
                raise
            return 0

    assert set(map(count_reads, request_ids)) == {0, 2}


@pytest.mark.parametrize("sample", [-0.1, 1.5])
def test_a_sample_outside_its_range_is_refused(client, reader, sample):
    with pytest.raises(genlock.GenlockError, match="from 0 to 1"):
        client.set_log_sample("logged", sample)
