"""Cooperative localization of radio stakes on a glacier. See docs/api.md."""

from typing import TYPE_CHECKING

__all__ = ["NoRouteError", "Run", "Snapshot", "UserError", "check", "load_scenario", "open_run", "plan", "simulate"]
__all__ += ["withdraw_hazard"]

if TYPE_CHECKING:
    from icestake.api import NoRouteError, Run, Snapshot, UserError, check, load_scenario, open_run, plan, simulate
    from icestake.api import withdraw_hazard as withdraw_hazard
else:

    def __getattr__(name: str) -> object:
        """Every stake's process imports this package, and none can afford the API's libraries."""
        if name not in __all__:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        from icestake import api

        return getattr(api, name)

    def __dir__() -> list[str]:
        return sorted({*globals(), *__all__})
