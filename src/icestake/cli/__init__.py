"""The `icestake` command. Each subcommand is the `command` of the module that bears its name."""

import importlib
import os
import pkgutil
import sys
from typing import Any

import click

from icestake.errors import UserError

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # thousands of small fits, which threads only slow down

READERS = {  # who needs each command, in the order of their work
    "To plan and simulate a survey": ("plan", "run", "check"),
    "For teams on the ice": ("briefing", "status", "map", "route", "recheck", "handheld", "hazard", "inspect"),
    "For the office": ("import", "crevasses", "export", "report", "readings"),
    "To plant and look after real stakes": ("provision", "mark", "upkeep", "writeoff", "stake", "settings", "air"),
    "To talk to a running survey": ("ask", "submit", "collect"),
    "To run a cluster": ("host", "replace", "retire", "unblock"),
}


class Commands(click.Group):
    """Imports a subcommand only when it is asked for."""

    def main(self, *args: Any, **kwargs: Any) -> Any:
        """A standard stream that is closed gets the null device, or else a run's own file would get its number."""
        for name, mode in (("stdin", "r"), ("stdout", "w"), ("stderr", "w")):
            if getattr(sys, name) is None:
                os.set_inheritable(null := os.open(os.devnull, os.O_RDWR), True)
                setattr(sys, name, os.fdopen(null, mode))
        return super().main(*args, **kwargs)

    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(module.name for module in pkgutil.iter_modules(__path__) if not module.name.startswith("_"))

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in self.list_commands(ctx):
            return None
        return importlib.import_module(f"{__name__}.{cmd_name}").command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        width = max(map(len, self.list_commands(ctx)))
        for reader, names in READERS.items():
            commands = ((name, each) for name in names if (each := self.get_command(ctx, name)))
            with formatter.section(reader):
                formatter.write_dl([(name.ljust(width), each.get_short_help_str(200)) for name, each in commands])

    def invoke(self, ctx: click.Context) -> Any:
        try:
            try:
                return super().invoke(ctx)
            except MemoryError as error:
                raise UserError("there is too little memory for this; see `free` and `ulimit -v`") from error
        except UserError as error:
            refusal = click.ClickException(str(error))
            refusal.exit_code = error.exit_code  # type: ignore[misc]
            raise refusal from error


@click.group(cls=Commands)
@click.version_option(package_name="icestake")
def main() -> None:
    """Cooperative localization of radio stakes on a glacier."""
