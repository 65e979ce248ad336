# A handheld showed ground whose news could not reach it

Entry: new

**Found by** an independent tester (a model), in three ways. In each, a 5 m gap that its stakes had found was clear ground.

| how | clear for | cause |
| --- | --- | --- |
| A team walked to a district 115 m from the first | 60 rounds | It kept its tiles, and stopped watching the stakes that it had left |
| The one stake between two districts died | up to 95 rounds | One silent stake was taken to hide no others, and relays carried the far tiles forward |
| A team left its survey for another's stakes | over 14 rounds | Any frame counted as being in touch |

**Fix.** A real handheld passes on only frames with its survey's checksum. For the others, `hazard_map/islands.py` finds clear ground that no chain of clear cells joins to the handheld.
Such an island is not shown from an edition that began before the handheld last moved. Nor is it if a doubted or lost stake lies in the same unclear ground, and no further off.
That stake no longer counts once an edition has been drawn anew after its bar, since the island's tiles then found another way. No frame changes.

A second tester (a model) delayed frames between hosts by 12 rounds, and an emulated handheld took them as fresh. Every handheld now drops those over three rounds old, as stakes do.

**Not chosen.** Showing no island at all, which loses all ground beyond stakes that relay and cannot vouch. An alert for each lone death, which would take back the whole map behind it.

**Cost.** A team on the move sees only the clear ground that is joined to some within a radio range of it.

**Tests.** The last three of `tests/stake/hazard_map/test_handheld.py`, and `test_the_frames_of_another_survey_do_not_keep_it_in_touch`.
