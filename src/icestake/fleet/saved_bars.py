"""The hazards that a handheld knew of before it started again. No time that it spends switched off ends one."""

import shapely

from icestake.field.handheld_map import Avoided, HandheldMap, Sighting
from icestake.field.shapes import polygons_of
from icestake.stake.ports import DAY_S, DataSheet

KEPT_ROUNDS = 120  # stakes that all started again with it have found their crevasses again by then


class SavedBars:
    def __init__(self, saved: HandheldMap, sheet: DataSheet) -> None:
        self._m_per_s = sheet.terrain.max_speed_m_per_day / DAY_S
        self._bars: list[tuple[Avoided, Sighting]] = []
        for each in saved.heard:
            seen = each.seen or Sighting(t_s=saved.t_s, area=each.area)
            self._bars += [(each, Sighting(t_s=seen.t_s, area=piece)) for piece in polygons_of(seen.area)]

    def give_way(self, live: HandheldMap) -> None:
        """Drops the parts of the bars whose ground the stakes have drawn again, as clear or as barred."""
        if self._bars:
            drawn = shapely.union_all([each.area for each in live.clear] + [each.area for each in live.heard])
            self._bars = [
                (each, Sighting(t_s=seen.t_s, area=piece))
                for each, seen in self._bars
                for piece in polygons_of(
                    seen.area - drawn.buffer(self._m_per_s * abs(live.t_s - seen.t_s), join_style="mitre")
                )
            ]

    def added_to(self, live: HandheldMap) -> HandheldMap:
        bars = [each.model_copy(update={"seen": seen}).carried(live.t_s, self._m_per_s) for each, seen in self._bars]
        return live.model_copy(update={"hazards": [*bars, *live.hazards]})
