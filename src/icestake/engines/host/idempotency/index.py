"""What the keys of acknowledged submissions stand for. It is in memory, at some 80 bytes a key."""

import sqlite3
from collections.abc import Iterator

Meaning = tuple[str, str, float]


def meaning(a: str, b: str, range_m: float) -> Meaning:
    """What a reading's id stands for: a link, in either direction, and a range."""
    return min(a, b), max(a, b), range_m + 0.0  # minus zero is zero


class KeyIndex:
    def __init__(self) -> None:
        self._db = sqlite3.connect(":memory:", isolation_level=None)
        self._db.executescript(
            "PRAGMA temp_store = MEMORY; CREATE TABLE keys (key TEXT, a TEXT, b TEXT, range_m REAL, t_s REAL, "
            "is_recorded INTEGER DEFAULT 0, PRIMARY KEY (key, a, b, range_m)) WITHOUT ROWID"
        )

    def __iter__(self) -> Iterator[tuple[str, Meaning]]:
        return ((row[0], row[1:]) for row in self._run("SELECT key, a, b, range_m FROM keys ORDER BY t_s"))

    def get(self, key: str) -> Meaning | None:
        """The first to be acknowledged stands."""
        return self._run("SELECT a, b, range_m FROM keys WHERE key = ? ORDER BY t_s", key).fetchone()

    def learn(self, t_s: float, key: str, meant: Meaning) -> None:
        upsert = "INSERT INTO keys VALUES (?, ?, ?, ?, ?, 0) ON CONFLICT DO UPDATE SET t_s = min(t_s, excluded.t_s)"
        self._run(upsert, key, *meant, t_s)

    def record(self, t_s: float, key: str, meant: Meaning) -> bool:
        """Notes that the run's record has it. Whether that is news."""
        self.learn(t_s, key, meant)
        update = "UPDATE keys SET is_recorded = 1 WHERE (key, a, b, range_m, is_recorded) = (?, ?, ?, ?, 0)"
        return self._run(update, key, *meant).rowcount > 0

    def close(self) -> None:
        self._db.close()

    def _run(self, statement: str, *values: object) -> sqlite3.Cursor:
        return self._db.execute(statement, values)
