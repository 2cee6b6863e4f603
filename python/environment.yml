# The tools that scripts/test.sh and the examples need, for conda, mamba or micromamba.
channels:
  - conda-forge
dependencies:
  - python=3.12
  - grpcio=1.78
  - numpy=2.5
  - pandas=3.0
  - protobuf=6.33
  - pyarrow=24
  - scikit-learn=1.9
  - hatchling=1.32
  - mypy=1.20
  - pandas-stubs=3.0
  - pip
  - pytest=9.1
  - ruff=0.16
  - types-protobuf
