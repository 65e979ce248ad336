"""Plans a small survey, simulates and checks it, and finds a way across.

python examples/first_route.py FOLDER
"""

import sys
from pathlib import Path

import shapely

import icestake

folder = Path(sys.argv[1])
folder.mkdir(exist_ok=True)
(folder / "glacier.geojson").write_text(shapely.to_geojson(shapely.box(8.030, 46.500, 8.035, 46.502)))

plan = icestake.plan(folder / "glacier.geojson", stakes=50, gps=6)
run = icestake.simulate(plan.write(folder / "plan"), folder / "run", workers=1)
print("The promises hold:", icestake.check(run).holds)

now = icestake.open_run(run).at()
print(now.stakes.select(["id", "x", "y", "reach_m"]).slice(0, 3).to_pylist())

clear = now.zones["clear"]
corners = sorted(map(tuple, shapely.get_coordinates(clear.buffer(-20))))
way = now.route(corners[0], corners[-1], avoid=[clear.centroid.buffer(25)])
print(f"{clear.area / 1e4:.1f} ha are clear, and the way across is {way.length:.0f} m long.")
