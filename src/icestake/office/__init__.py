"""The office: a run folder made of nothing but what stakes have sent or crews have fetched. See docs/office.md."""
