"""Scenarios with extreme rows, expressions, reads and loads."""

import time
from concurrent.futures import ThreadPoolExecutor

from definitions import (
    CHEAP_KINDS,
    COSTLY_KINDS,
    MAX_FIELDS,
    MAX_ROW_BYTES,
    Source,
    create_view,
    draw_name,
    draw_size,
    draw_source,
    draw_view,
)
from episode import Episode, get_view_path
from gateway import Json, format_now

MAX_BATCH_ROWS = 100_000


def create_filled_source(episode: Episode, max_columns: int = 8) -> tuple[Source, Json, int]:
    """Returns a source, its narrow view and the number of its rows."""
    source = draw_source(episode.random, episode.prefix, max_columns)
    [view] = episode.apply(source, [create_view(episode.prefix, source, [])])
    rows = episode.draw_batch(source, 0, draw_size(episode.random, 200), MAX_BATCH_ROWS)
    episode.gateway.post(f"{source.get_path()}/load/rows", {"rows": rows})
    return source, view, len(rows)


def backfill_wide_view(episode: Episode) -> None:
    source, _, row_count = create_filled_source(episode, MAX_FIELDS)
    name = draw_name(episode.random, f"{episode.prefix}_wide")
    definition = draw_view(episode.random, name, source, ["columns", *CHEAP_KINDS])
    [view] = episode.apply(source, [definition])
    if episode.random.random() < 0.3:
        episode.gateway.post(f"{get_view_path(view)}/stop", {"force": True})
        episode.gateway.post(f"{get_view_path(view)}/backfill")
    episode.wait_for_backfill(view)
    episode.check_read(source, view, row_count, is_complete=True)


def write_through_wide_views(episode: Episode) -> None:
    random = episode.random
    source = draw_source(random, episode.prefix, 8)
    names = [f"{episode.prefix}_{index}" for index in range(draw_size(random, 8))]
    views = episode.apply(source, [draw_view(random, n, source, CHEAP_KINDS) for n in names])
    episode.wait_for_backfill(views[0])
    rows = episode.draw_batch(source, 0, 0, draw_size(random, 5000))
    episode.gateway.post(f"{source.get_path()}/load/rows", {"rows": rows})
    episode.check_read(source, views[0], len(rows), is_complete=True)


def transform_large_rows(episode: Episode) -> None:
    """Costly expressions see large rows in a backfill or in a write."""
    random = episode.random
    source = draw_source(random, episode.prefix, 8)
    names = [f"{episode.prefix}_{index}" for index in range(draw_size(random, 8))]
    definitions = [draw_view(random, name, source, COSTLY_KINDS) for name in names]
    is_backfill = random.random() < 0.5
    views = episode.apply(source, [] if is_backfill else definitions)
    rows = episode.draw_batch(source, 0, draw_size(random, MAX_ROW_BYTES), draw_size(random, 16))
    episode.gateway.post(f"{source.get_path()}/rows", {"rows": rows})
    if is_backfill:
        views = episode.apply(source, definitions)
    episode.wait_for_backfill(views[0])
    episode.check_read(source, views[0], len(rows), is_complete=True)


def push_and_read_concurrently(episode: Episode) -> None:
    random = episode.random
    source = draw_source(random, episode.prefix, MAX_FIELDS)
    columns = [{"name": name, "type": source.columns[name]} for name in ("text", "items")]
    [view] = episode.apply(source, [create_view(episode.prefix, source, columns)])
    episode.wait_for_backfill(view)
    rows = episode.draw_batch(source, 0, draw_size(random, MAX_ROW_BYTES), MAX_BATCH_ROWS)
    keys = [source.create_key(index % len(rows)) for index in range(draw_size(random, 8192))]
    requests = [(f"{source.get_path()}/rows", {"rows": rows})] * draw_size(random, 8)
    requests += [(f"{get_view_path(view)}/vectors", {"entities": keys})] * draw_size(random, 16)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda request: episode.gateway.try_post(*request), requests))
    episode.check_read(source, view, len(rows), is_complete=False)


def fill_table_memory(episode: Episode) -> None:
    """Loads or pushes rows until the cluster refuses them."""
    source = draw_source(episode.random, episode.prefix, 8)
    text = [{"name": "text", "type": "string"}, {"name": "items", "type": "list<int64>"}]
    episode.apply(source, [create_view(episode.prefix, source, text)])
    payload_bytes = max(1000, draw_size(episode.random, MAX_ROW_BYTES))
    path, row_count = source.get_path(), 0
    route = episode.random.choice(["load/rows", "rows"])
    episode.gateway.post(f"{path}/load/begin", {"row_count": 1})
    for _ in episode.repeat(1000, seconds=60):
        rows = episode.draw_batch(source, row_count, payload_bytes, MAX_BATCH_ROWS)
        episode.gateway.post(f"{path}/{route}", {"rows": rows})
        row_count += len(rows)
    counts = {"row_count": row_count, "expected_row_count": row_count}
    episode.gateway.post(f"{path}/load/seal", counts)


def replace_and_roll_back(episode: Episode) -> None:
    random, gateway = episode.random, episode.gateway
    source, view, row_count = create_filled_source(episode, MAX_FIELDS)
    for _ in episode.repeat(draw_size(random, 210)):
        rows = episode.draw_batch(source, 0, draw_size(random, MAX_ROW_BYTES), row_count)
        request = {"as_of": format_now(), "row_count": len(rows), "max_delete_fraction": 1}
        change_id = gateway.post(f"{source.get_path()}/replace", request)["change_id"]
        path = f"{source.get_path()}/data-changes/{change_id}"
        if gateway.try_post(f"{path}/rows", {"rows": rows}) is None or random.random() < 0.2:
            gateway.post(f"{path}/abandon")
            continue
        gateway.post(f"{path}/seal", {"row_count": len(rows), "detach": True})
        state = episode.wait_for_state(path, {"MERGING", "SWITCHING"})
        episode.check_read(source, view, len(rows), is_complete=state == "SERVED")
        if random.random() < 0.5:
            gateway.try_post(f"{source.get_path()}/rollback")
    gateway.get(f"{source.get_path()}/versions")


def correct_and_expire(episode: Episode) -> None:
    source, view, row_count = create_filled_source(episode)
    rows = episode.draw_batch(source, 0, draw_size(episode.random, MAX_ROW_BYTES), row_count)
    episode.gateway.post(f"{source.get_path()}/rows", {"rows": rows, "overwrite": True})
    episode.check_read(source, view, row_count, is_complete=True)
    tombstone = {"event_time": format_now(), "_delete": True}
    tombstones = [{**source.create_key(index), **tombstone} for index in range(0, row_count, 2)]
    episode.gateway.post(f"{source.get_path()}/rows", {"rows": tombstones})
    # A retention may not be shorter than a view's max_staleness.
    episode.gateway.post(f"{get_view_path(view)}/retire", {"force": True})
    source.retention = "1s"
    definition = {**create_view(episode.prefix, source, []), "max_staleness": "1s"}
    [view] = episode.apply(source, [definition])
    episode.wait_for_backfill(view)
    for _ in episode.repeat(20, seconds=10):
        episode.check_read(source, view, row_count, is_complete=False)
        time.sleep(0.5)
