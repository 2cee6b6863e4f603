"""Scenarios with many generations, manifests, deployments and writers."""

from definitions import (
    CHEAP_KINDS,
    MAX_FIELDS,
    add_columns,
    create_view,
    draw_name,
    draw_size,
    draw_source,
    draw_view,
)
from episode import Episode
from gateway import Json

MAX_MANIFEST_FEATURES = 8192
MAX_MANIFEST_VIEWS = 256


def add_view_generations(episode: Episode) -> None:
    source = draw_source(episode.random, episode.prefix, 8)
    max_features = draw_size(episode.random, MAX_FIELDS)
    for index in episode.repeat(draw_size(episode.random, 200)):
        view = draw_view(episode.random, episode.prefix, source, CHEAP_KINDS, max_features)
        episode.apply(source, [{**view, "max_staleness": f"{index + 1}d"}])
    rows = episode.draw_batch(source, 0, 0, 100)
    episode.gateway.post(f"{source.get_path()}/load/rows", {"rows": rows})


def add_source_generations(episode: Episode) -> None:
    """Each generation adds columns, so a write to the last one updates them all."""
    source = draw_source(episode.random, episode.prefix, 8)
    count = draw_size(episode.random, 64)
    column_count = draw_size(episode.random, (MAX_FIELDS - 17) // count)
    for _ in episode.repeat(count):
        add_columns(episode.random, source, column_count)
        episode.apply(source, [draw_view(episode.random, episode.prefix, source, ["columns"])])
    rows = episode.draw_batch(source, 0, draw_size(episode.random, 1_000_000), 16)
    episode.gateway.post(f"{source.get_path()}/load/rows", {"rows": rows})


def apply_many_views(episode: Episode) -> None:
    source = draw_source(episode.random, episode.prefix, 8)
    names = [f"{episode.prefix}_{index}" for index in range(draw_size(episode.random, 9990))]
    views = episode.apply(source, [create_view(name, source, []) for name in names])
    rows = episode.draw_batch(source, 0, 0, 100)
    episode.gateway.post(f"{source.get_path()}/load/rows", {"rows": rows})
    episode.wait_for_backfill(views[-1])
    episode.check_read(source, views[-1], len(rows), is_complete=True)


def roll_out_large_manifests(episode: Episode) -> None:
    random, gateway = episode.random, episode.gateway
    source = draw_source(random, episode.prefix, 8)
    view_count = draw_size(random, MAX_MANIFEST_VIEWS)
    max_features = min(MAX_FIELDS, MAX_MANIFEST_FEATURES // view_count)
    names = [draw_name(random, f"{episode.prefix}_{index}v") for index in range(view_count)]
    definitions = [draw_view(random, name, source, ["one_hot"], max_features) for name in names]
    views = episode.apply(source, definitions)
    gateway.post(f"{source.get_path()}/rows", {"rows": episode.draw_batch(source, 0, 0, 10)})
    episode.wait_for_backfill(views[-1])
    deployment_count = draw_size(random, 1000)
    deployments = [draw_name(random, f"{episode.prefix}_{n}d") for n in range(deployment_count)]
    for _ in episode.repeat(draw_size(random, 256)):
        random.shuffle(views)
        features = [f"{view['name']}@{view['generation']}:*" for view in views]
        manifest = gateway.post("/v1/manifests", {"features": features})["id"]
        routes = {"deployments": dict.fromkeys(deployments, manifest), "min_coverage": 0}
        gateway.post("/v1/promotions", routes)
        episode.deployments.update(deployments)
        entities = [source.create_key(index) for index in range(draw_size(random, 120))]
        read = {"deployment": deployments[0], "manifest": manifest, "entities": entities}
        gateway.try_post("/v1/vectors", read)
        if random.random() < 0.3:
            gateway.try_post("/v1/rollbacks", {"deployments": deployments, "revoke": True})
    gateway.get("/v1/status")


def checkpoint_many_partitions(episode: Episode) -> None:
    random, gateway = episode.random, episode.gateway
    source = draw_source(random, episode.prefix, 8)
    episode.apply(source, [])
    name_length = draw_size(random, 512)
    partitions = [str(index).ljust(name_length, "p") for index in range(draw_size(random, 4096))]
    for index in episode.repeat(draw_size(random, 256)):
        path = f"{source.get_path()}/writers/writer{index}"
        session: Json = {"token": gateway.post(f"{path}/open", {})["token"]}
        gateway.post(f"{path}/rows", {**session, "rows": episode.draw_batch(source, 0, 0, 10)})
        gateway.post(f"{path}/checkpoint", {**session, "positions": dict.fromkeys(partitions, 1)})
        skipped = [{"partition": name, "from": 1, "to": 2} for name in partitions]
        positions = dict.fromkeys(partitions, 3)
        gateway.post(f"{path}/checkpoint", {**session, "positions": positions, "skipped": skipped})
        if random.random() < 0.3:
            gateway.post(f"{path}/close", session)
    gateway.get("/v1/status")
