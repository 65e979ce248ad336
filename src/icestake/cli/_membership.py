"""The options that `retire` and `replace` share."""

import click

timeout = click.option(
    "--timeout",
    type=click.FloatRange(0, 1e9, min_open=True),
    metavar="SECONDS",
    help="How long to wait.  [default: 300]",
)
switched_off = click.option(
    "--switched-off",
    "are_off",
    is_flag=True,
    help="Your word that the old machines will never run again. `replace` always needs it.",
)
