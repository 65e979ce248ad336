# An acknowledgement could be lost for good, or come from the wrong stake

Entry: L23

**Found by** reading the code. The journal had [admitted both](who-acknowledges.md).

**Cause.** A stake that died between a commit and its report acknowledged again only what was dated within 30 rounds of its last
evidence, which later lives moved on. A record named its addressee by five of the address's six bytes. And an offer whose id the other end held with
another value was answered as held.

**Fix.** Each commit that brings acknowledgements also lists their readings in a slot. A later life acknowledges those again when the
asker offers them or answers their refill, however many restarts lie between. The list keeps the newest 256. Records name the whole address. An
unanswered reading gives way to an acknowledged one of its id.

**Tests.** In tests/stake/ledger/test_promises.py: `test_an_acknowledgement_lost_in_a_crash_is_made_again_after_any_number_of_restarts`,
`test_a_stake_whose_address_is_nearly_the_addressees_takes_none_of_its_readings` and
`test_a_reading_whose_name_the_other_end_holds_with_another_value_gives_way`.

**Cost.** A byte for each record, so a hub protects 8% fewer links of one reading. One more page in a commit that acknowledges.
