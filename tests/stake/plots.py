"""Small gridded surveys on ice of any motion."""

import numpy as np
import tomli_w

from icestake.world.scenario import load_scenario

SPACING_M = 45.0


class Plot:
    """`flow` takes places, as complex numbers from the middle, and gives their velocities in metres a day.

    Each receiver stands as far as it can from those before it, `among` the places that are allowed.
    """

    def __init__(self, columns, rows, flow, round_s=60, bound=3.0, receivers=5, among=np.isfinite, seed=1):
        grid = (np.arange(columns)[:, None] + 1j * np.arange(rows)).ravel()
        grid += np.random.default_rng(seed).uniform(-0.15, 0.15, (len(grid), 2)) @ [1, 1j]
        self.places = SPACING_M * (grid - grid.mean())
        self.ids = np.array([f"s{number}" for number in range(len(grid))])
        self.velocities, self.round_s, self._bound, self._seed = flow(self.places) + 0j, round_s, bound, seed
        allowed = np.flatnonzero(among(self.places))
        chosen = [allowed[0]]
        while len(chosen) < receivers:
            chosen.append(allowed[np.abs(self.places[allowed, None] - self.places[chosen]).min(axis=1).argmax()])
        self.gps = np.isin(np.arange(len(grid)), chosen)

    def select(self, which):
        return {"ids": self.ids[which].tolist()}

    def fault(self, kind, first_round, rounds, select, **keys):
        lasting = {} if rounds is None else {"duration_s": rounds * self.round_s}
        return {"kind": kind, "start_s": first_round * self.round_s, "select": select, **lasting, **keys}

    def scenario(self, folder, rounds, planted_s=None, **settings):
        columns = zip(self.ids, self.places, self.gps.astype(int), self.velocities, strict=True)
        rows = (f"{name},{z.real:.2f},{z.imag:.2f},{gps},{v.real:.4f},{v.imag:.4f}\n" for name, z, gps, v in columns)
        lines = ["id,x,y,gps,vx_m_per_day,vy_m_per_day\n", *rows]
        if planted_s is not None:
            lines = [f"{line[:-1]},{at_s}\n" for line, at_s in zip(lines, ["planted_s", *planted_s], strict=True)]
        (folder / "stakes.csv").write_text("".join(lines))
        times = {"round_s": self.round_s, "duration_s": rounds * self.round_s}
        fixed = {"stakes": "stakes.csv", "seed": self._seed, "terrain": {"max_speed_m_per_day": self._bound}}
        (folder / "scenario.toml").write_text(tomli_w.dumps(fixed | times | settings))
        return load_scenario(folder / "scenario.toml")
