# A restored folder got ahead of its fleet

Entry: K117

**Found by** independent testers (models). A fleet's folder from a backup undid the changes that it lacked, once it was two numbers ahead. Giving the same command twice was enough too, at one ahead.

**Cause.** A notice showed its history only by the settings before it, which a replaced notice shares with a lost one.

**Fix.** It ends in two bytes for each of up to 32 earlier notices. A stake takes a notice's file only if its own is among them. 0.9.0's `zlib.decompress` passes over what follows the text, so it reads these notices still.
Notices that come by radio are not so checked, or a fleet that had split could never agree again.

**Cost.** Up to 64 of a notice's 480 bytes.

**Test:** `test_a_restored_folder_that_gets_ahead_undoes_nothing`.
