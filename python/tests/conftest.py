import pytest

import genlock
from local_cluster import COMMAND, LocalCluster


@pytest.fixture(scope="session", autouse=True)
def _isolate_environment():
    with pytest.MonkeyPatch.context() as patch:
        for name in ("URL", "TOKEN", "TOKEN_FILE", "CA_FILE"):
            patch.delenv(f"GENLOCK_{name}", raising=False)
        patch.setenv("GENLOCK_COMMAND", str(COMMAND))
        yield


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    cluster = LocalCluster(directory, "--registry-nodes=1", f"--history={directory / 'history'}")
    cluster.start()
    yield cluster
    cluster.stop()


@pytest.fixture(scope="session")
def client(cluster):
    with genlock.connect(cluster.url) as client:
        yield client
