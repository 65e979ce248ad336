"""The run record: writing it, reading it and judging the promises."""
