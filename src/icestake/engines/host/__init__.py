"""One machine's share of a real run.

    supervisor ── link emulators ── one socket each ── stakes      (who talks to whom)
    supervisor ── zygote ── one nursery per emulator ── stakes     (who forks whom)

The supervisor and its emulators hold the truth. The zygote is a fresh interpreter that never does.
Stakes and clients import from here, so this file imports nothing.
"""
