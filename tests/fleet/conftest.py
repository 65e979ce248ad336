from tests.engines.device.conftest import seeded  # noqa: F401
