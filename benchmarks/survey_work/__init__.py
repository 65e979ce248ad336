"""A survey lead's tools against the truth of fresh seasons: `python -m benchmarks.survey_work --help`."""
