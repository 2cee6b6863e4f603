"""Trains a delivery-time model, serves it, changes a unit, retrains, canaries, and rolls back.

The cluster then rolls a bad model back by itself. It changes the window of an aggregate.
If the cluster has a history node, it then trains from history, and checks the logged vectors.
It needs scikit-learn, the genlock package, the genlock command (on PATH, or GENLOCK_COMMAND) and a
running cluster (the local default, or GENLOCK_URL). The data is synthetic.
"""

import json
import os
import pickle
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas as pd
from sklearn.ensemble import RandomForestRegressor
from sklearn.metrics import mean_absolute_error

import genlock

DEPLOYMENT = "delivery_time"
RESTAURANT_COUNT = 200
DEFINITIONS = """
entities:
  - {name: restaurant, key: restaurant_id, type: int64}
sources:
  - name: kitchen_stats
    entities: [restaurant]
    timestamp_field: event_time
    initial_load: none
    max_lag: never
    columns:
      - {name: prep_seconds, type: float64, unit: s}
      - {name: open_orders, type: int32}
views:
  - name: kitchen
    source: kitchen_stats
    max_staleness: 2h
    features:
      - {name: prep_time, type: float64, unit: s, expression: "prep_seconds"}
      - {name: open_orders, type: int32}
"""
ORDER_DEFINITIONS = """
sources:
  - name: kitchen_orders
    timestamp_field: event_time
    event_id: order_id
    groupings:
      - {entities: [restaurant], retention: 1d}
    max_lag: never
    max_idle: 10m
    columns:
      - {name: order_id, type: int64}
views:
  - name: kitchen_load
    source: kitchen_orders
    group_by: [restaurant]
    max_staleness: 2m
    features:
      - {name: order_count, type: int64, function: count, window: 15m}
"""


def run_genlock(*arguments):
    """Runs the genlock command, and returns its JSON output."""
    print("  $ genlock", *arguments)
    command = [os.environ.get("GENLOCK_COMMAND", "genlock"), *arguments, "--json"]
    process = subprocess.run(command, stdout=subprocess.PIPE)
    if process.returncode != 0:
        sys.exit(process.returncode)
    return json.loads(process.stdout)


def generate_data():
    """Returns two days of hourly kitchen rows, and the orders that were placed meanwhile."""
    generator = np.random.default_rng(7)
    times = pd.date_range(end=pd.Timestamp.now("UTC"), periods=48, freq="h")
    history = pd.MultiIndex.from_product(
        [range(RESTAURANT_COUNT), times], names=["restaurant_id", "event_time"]
    ).to_frame(index=False)
    history["prep_seconds"] = generator.uniform(240, 1800, len(history))
    history["open_orders"] = generator.poisson(4, len(history))

    orders = history[history["event_time"] < times[-1]].sample(5000, random_state=7)
    orders["event_time"] += pd.to_timedelta(generator.integers(0, 3600, len(orders)), unit="s")
    orders["distance_km"] = generator.uniform(0.5, 8, len(orders))
    orders["delivery_minutes"] = (
        orders.pop("prep_seconds") / 60
        + 1.5 * orders.pop("open_orders")
        + 3 * orders["distance_km"]
        + generator.normal(0, 2, len(orders))
    )
    return history, orders.sort_values("event_time")


def train_model(definitions, orders, history_file, model_directory):
    """Registers the definitions, and saves a model together with its manifest."""
    model_directory.mkdir()
    (model_directory / "features.yaml").write_text(definitions)
    applied = run_genlock("apply", model_directory / "features.yaml", "--wait")
    view = f"kitchen@{applied['views'][0]['generation']}"
    source = f"kitchen_stats@{applied['sources'][0]['generation']}"
    run_genlock("manifest", "create", f"{view}:*", "-o", model_directory / "manifest.json")

    manifest = genlock.Manifest.read(model_directory / "manifest.json")
    frame = genlock.build_training_set(manifest, orders, sources={source: history_file})
    inputs, labels = frame[["distance_km", *manifest.feature_names]], frame["delivery_minutes"]
    model = RandomForestRegressor(20, min_samples_leaf=5, random_state=7).fit(
        inputs[:4000], labels[:4000]
    )
    error = mean_absolute_error(labels[4000:], model.predict(inputs[4000:]))
    print(f"  Trained on {view}. Mean error on the newest 1,000 orders: {error:.1f} min")
    (model_directory / "model.pickle").write_bytes(pickle.dumps(model))
    return source


class ModelServer:
    """A loaded model. It reads under the manifest that it shipped with, whichever is active."""

    def __init__(self, client, model_directory):
        self.name = model_directory.name
        self.model = pickle.loads((model_directory / "model.pickle").read_bytes())
        manifest = genlock.Manifest.read(model_directory / "manifest.json")
        self.reader = client.open_reader(DEPLOYMENT, manifest)

    def predict_minutes(self, requests):
        batch = self.reader.get_vectors(requests)
        features = batch.to_pandas()
        minutes = self.model.predict(requests[["distance_km"]].join(features))
        print(
            f"  {self.name} reads kitchen@{batch.generations[0]}: prep_time = "
            f"{features.iloc[0, 0]:.1f}, and predicts {minutes[0]:.1f} min"
        )
        return minutes


def run_example(client, directory):
    history, orders = generate_data()
    history_file = directory / "history.parquet"
    history.to_parquet(history_file)
    requests = pd.DataFrame({"restaurant_id": range(RESTAURANT_COUNT), "distance_km": 3.0})
    old_directory, new_directory = directory / "model-1", directory / "model-2"

    print("1. Train a model on prep_time in seconds, and serve it.")
    source = train_model(DEFINITIONS, orders, history_file, old_directory)
    client.write_rows(source, history)
    run_genlock("promote", f"{DEPLOYMENT}={old_directory / 'manifest.json'}", "--model=model-1")
    old_server = ModelServer(client, old_directory)
    expected_minutes = old_server.predict_minutes(requests)

    print("2. Change prep_time to minutes, which backfills a new generation, and retrain.")
    new_definitions = DEFINITIONS.replace(
        'unit: s, expression: "prep_seconds"', 'unit: min, expression: "prep_seconds / 60.0"'
    )
    train_model(new_definitions, orders, history_file, new_directory)

    print("3. Admit the new model as a canary, and compare the two.")
    run_genlock("admit", f"{DEPLOYMENT}={new_directory / 'manifest.json'}")
    new_server = ModelServer(client, new_directory)
    canary_minutes = new_server.predict_minutes(requests)
    assert mean_absolute_error(old_server.predict_minutes(requests), canary_minutes) < 1

    print("4. Promote it. Servers that still run the old model keep receiving seconds.")
    run_genlock("promote", f"{DEPLOYMENT}={new_directory / 'manifest.json'}", "--model=model-2")
    assert np.array_equal(new_server.predict_minutes(requests), canary_minutes)
    assert np.array_equal(old_server.predict_minutes(requests), expected_minutes)

    print("5. Roll back, and revoke the new model's manifest.")
    run_genlock("rollback", DEPLOYMENT, "--revoke")
    wait_until_revoked(new_server, requests)
    assert np.array_equal(old_server.predict_minutes(requests), expected_minutes)

    print("6. Promote a model whose view has too short a max_staleness, and have it watched.")
    serve_bad_model(client, directory, requests)
    assert old_server.reader.get_active_model().version == "model-1"
    assert np.array_equal(old_server.predict_minutes(requests), expected_minutes)
    print("The old model's predictions never changed.")


def serve_bad_model(client, directory, requests):
    """Skips the coverage check, so that only the watch can find the STALE values."""
    (directory / "bad.yaml").write_text(DEFINITIONS.replace("2h", "2ms"))
    view = client.apply_definitions(directory / "bad.yaml", wait=True).views["kitchen"]
    manifest = client.create_manifest([f"{view}:*"])
    client.promote_manifest(
        DEPLOYMENT, manifest, model="model-3", watch="10m", max_missing_fraction=0.1, min_coverage=0
    )
    reader = client.open_reader(DEPLOYMENT, manifest)
    reader.get_vectors(requests)
    watch = client.wait_for_watch(DEPLOYMENT, timeout=60)
    print(f"  {watch.state}: {watch.finding}")
    assert watch.state == "ROLLED_BACK"
    # Servers learn of a rollback within 5 s.
    deadline = time.monotonic() + 5
    while reader.get_active_model().version == "model-3" and time.monotonic() < deadline:
        time.sleep(0.05)


def serve_window(client, window, directory):
    """Promotes the count of orders in `window`, and returns a reader of that generation."""
    (directory / "orders.yaml").write_text(ORDER_DEFINITIONS.replace("15m", window))
    applied = run_genlock("apply", directory / "orders.yaml", "--wait")
    # No order precedes the example. Without this, a window is INCOMPLETE until it has filled.
    client.declare_source_complete("kitchen_orders@1", since="beginning", until=None, reason="new")
    manifest = client.create_manifest([f"kitchen_load@{applied['views'][0]['generation']}:*"])
    client.promote_manifest("dispatch", manifest)
    return client.open_reader("dispatch", manifest)


def change_window(client, directory):
    now = pd.Timestamp.now("UTC")
    keys = {"restaurant_id": [now.value]}  # Each run has a restaurant of its own.
    times = now - pd.to_timedelta([1, 2, 3, 20, 21], unit="min")
    orders = pd.DataFrame({"restaurant_id": now.value, "order_id": range(5), "event_time": times})

    def count_orders(reader):
        return reader.get_vectors(keys).to_pandas().iloc[0, 0]

    print("7. Count the orders of the last 15 minutes, and then of the last 30.")
    old_reader = serve_window(client, "15m", directory)
    client.write_rows("kitchen_orders@1", orders)
    new_reader = serve_window(client, "30m", directory)
    print(f"  The old model reads {count_orders(old_reader)}, the new {count_orders(new_reader)}.")
    assert (count_orders(old_reader), count_orders(new_reader)) == (3, 5)

    print("8. Roll the window back.")
    run_genlock("rollback", "dispatch")
    assert count_orders(old_reader) == 3


def monitor_features(client, directory):
    """Trains on what was served, and finds a producer that starts to send milliseconds."""
    try:
        history = client.get_history_location()
    except genlock.GenlockError as error:
        if error.code != "NOT_FOUND":
            raise
        print("The remaining steps need a history node: add --history to 'genlock cluster up'.")
        return
    manifest = genlock.Manifest.read(directory / "model-1" / "manifest.json")
    generator = np.random.default_rng(11)
    orders = pd.DataFrame({"restaurant_id": range(RESTAURANT_COUNT), "distance_km": 3.0})

    def write_kitchens(units_per_second):
        rows = orders[["restaurant_id"]].assign(event_time=pd.Timestamp.now("UTC"))
        rows["prep_seconds"] = generator.uniform(240, 1800, len(rows)) * units_per_second
        rows["open_orders"] = generator.poisson(4, len(rows))
        client.write_rows("kitchen_stats@1", rows)
        return rows

    print("9. Train on what the cluster served, without any file.")
    rows = write_kitchens(1)
    order_time = pd.Timestamp.now("UTC") + pd.Timedelta("100ms")  # Clocks differ a little.
    labels = orders.assign(event_time=order_time, minutes=rows["prep_seconds"] / 60)
    baseline = directory / "baseline.json"
    frame = genlock.build_training_set(manifest, labels, history=history, baseline_file=baseline)
    assert np.array_equal(frame["kitchen:prep_time"], rows["prep_seconds"])
    RandomForestRegressor(5).fit(frame[list(manifest.feature_names)], frame["minutes"])

    print("10. Log the served vectors, and find those of one request.")
    deployment = f"monitored_{time.time_ns()}"  # Each run has a log of its own.
    client.promote_manifest(deployment, manifest)
    client.set_log_sample(deployment, 1)
    reader = client.open_reader(deployment, manifest)
    reader.get_vectors(orders, request_id="order-1")
    vector = client.get_logged_reads(deployment, "order-1")[0]["vectors"][7]
    print(f"  order-1 received {vector['values']} for {vector['keys']}")
    assert vector["values"][0] == rows["prep_seconds"][7]
    drift = client.measure_drift(deployment, baseline=baseline, save_baseline=True)
    assert drift["drifted_feature_count"] == 0

    print("11. Let the producer send milliseconds. Serving still equals training, but drifts.")
    write_kitchens(1000)
    reader.get_vectors(orders, request_id="order-2")
    skew = client.check_skew(deployment)
    print(f"  {skew['mismatch_count']} of {skew['checked_vector_count']} vectors have skew.")
    assert (skew["mismatch_count"], skew["checked_vector_count"]) == (0, 2 * RESTAURANT_COUNT)
    features = client.measure_drift(deployment)["features"]
    for feature in features:
        print(f"  {feature['name']} has a population stability index of {feature['psi']:.2f}.")
    assert [feature["name"] for feature in features if feature["drifted"]] == ["kitchen:prep_time"]
    client.set_log_sample(deployment, 0)


def wait_until_revoked(server, requests):
    """A revocation takes effect within 5 s."""
    deadline = time.monotonic() + 5
    while True:
        is_last_attempt = time.monotonic() > deadline
        try:
            server.reader.get_vectors(requests)
        except genlock.GenlockError as error:
            if error.code != "MANIFEST_NOT_ADMITTED":
                raise
            print(f"  {server.name} is refused: {error.code}")
            return
        assert not is_last_attempt, f"{server.name} still reads 5 s after its revocation"


if __name__ == "__main__":
    with genlock.connect() as client, tempfile.TemporaryDirectory() as directory:
        run_example(client, Path(directory))
        change_window(client, Path(directory))
        monitor_features(client, Path(directory))
