"""The one error that users are meant to see."""


class UserError(Exception):
    """A refusal whose message names the cause. The command line prints it without a traceback."""
