# An entity names the key that rows are stored under.
entities:
  - {name: restaurant, key: restaurant_id, type: int64}

# A source holds the newest raw row for each key.
sources:
  - name: restaurant_stats
    entities: [restaurant]
    timestamp_field: event_time
    initial_load: none    # With "required", views become READY only after `genlock load`.
    max_lag: never        # For a stream, set its longest normal silence, such as 10m.
    columns:
      - {name: prep_seconds, type: float64, unit: s}
      - {name: cuisine, type: string}

# A view computes features from a source. An edit that could change a value
# creates a new generation, and existing models keep the old one.
views:
  - name: restaurant_prep
    source: restaurant_stats
    max_staleness: 2h     # Older rows are returned as STALE.
    features:
      - {name: prep_time, type: float64, unit: s, expression: "prep_seconds"}
      - {name: cuisine, type: string}
