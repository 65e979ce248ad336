# A restored folder gave a notice's number twice

Entry: public-29

**Found by** an independent tester (a model). After a restore, `settings` signed notice 1 again, and a stake that held notice 2 passed it over without a word. With equal numbers a checksum decided, and the new one could undo the old.

**Cause.** Notices were ranked, and never compared.

**Fix.** A stake refuses a file with the number that it holds, or with the next number and another history, and reports that with the remedy. So it does for a lower number that arrives later and is due later.

**What lost.** Numbering by the time of signing always applies the new notice, but silently undoes what the backup lacks, such as a higher speed bound.

**Open.** A restored folder that signs enough notices to be two numbers ahead is believed.

**Test:** `test_a_notice_from_a_restored_folder...` in `tests/fleet/test_settings.py`.
