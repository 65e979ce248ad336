# A list could add to a reading, replace it, or be another survey's

Entry: office-8, public-27, outside-21, K120

**Found by** independent testers (models). A list with rounded ranges made 109 rows of 87 readings. A `count` of 0 replaced the sound row and unlisted a crevasse. Last season's list from `readings` was taken as this one's.

**Cause.** The office told readings apart by id and range. Lists had no checksum, and only a stake's named their survey.

**Fix.** One function gives every list its `survey` and `check`. The checksum is of values to six decimals, so a spreadsheet may respell and sort them. A list without a survey needs `--of-this-survey`.
Another value for a known id is reported, and kept in `conflicts/`, since its parcel may get a receipt. An id with `@` and a range is read as the plain id.

**Cost.** Two more columns. If a rounded list of 0.9.0 comes before any sound source, its values stand, and the sound ones are reported.

**Tests.** In `test_sources.py`, from `test_a_list_that_a_spreadsheet_saved_gives_its_rows_unless_it_changed_them` to `test_the_list_of_an_office_is_taken_by_its_own_survey_alone`.
