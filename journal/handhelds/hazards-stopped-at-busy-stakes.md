# News of a hazard stopped at stakes that were still settling

Entry: new

**Found by** the handhelds' benchmark. In one batch of faulty runs a hazard took 55 rounds at the median to go 1 km, against a promise of 20. Fresh seeds 501 to 512 gave 21, and 30 at worst.

**Cause.** In seed 507, eight rounds after a `lost` alarm, every relay along the news's front owed the tile and had under 40 bytes to pay for it. A mesh that is settling, here 50 rounds
after restarts, spends all that it has, and only the bytes of one word were kept from it. The news waited until those stakes were calm. A surge unsettles stakes too, just when crevasses open.

**Fix.** A stake that owes a new hazard keeps the bytes of one tile from the mesh, at once and then every fourth round until it has gone. Hazards now go before tiles that hold only doubt.
The 13 cases of those seeds then took 12.6 rounds at the median and 20.1 at worst. Fresh seeds 601 to 612 gave 6.1 and 13.8 over 40 cases, with no control. The first batch was not run again.

**Cost.** Up to 86 bytes in four rounds, a seventh of the default budget, at a settling stake that owes such news.

**Limit.** A stake whose readings are at risk, as in a refill, still gives the map only 48 bytes.

**Test.** `test_a_hazard_crosses_stakes_that_spend_all_their_bytes_on_finding_their_places` in `tests/stake/hazard_map/test_map_by_radio.py`.
