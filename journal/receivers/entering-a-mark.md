# A crew enters a mark at the stake

Entry: new

**Problem.** A [mark](marks.md) helps only if a crew enters it while it is fresh, and learns on the spot that it does not fit.

**Choices.** None of this has been tried with a real crew or receiver.

- **`provision` does not demand marks.** The first design refused a receiver without one. But files are written before planting, and a planned waypoint is metres from the hole, so using it would refuse sound receivers.
- **The mark is in `stake.toml`,** so it outlives a lost disk. It is kept as latitude and longitude, and goes through the same transformation as the stake's fixes.
- **A running stake takes it over its socket.** A restart would have been simpler, but it costs the head start, and the answer would wait for the next fix.
- **A mark that does not fit is saved,** and the command fails. Nothing says which of the two receivers is wrong, and a receiver that is left out is the safe side.
- **Coarse marks are refused.** Three decimals of a minute, which many handheld receivers show, are steps of 1.9 m. Only the finer of the two angles is judged, since spreadsheets drop trailing zeros.
- **A stake that is not running needs `--time`.** Dating yesterday's fix as now would refuse a sound receiver on fast ice.

**A bug that the test on a real process found.** An alarm from before a restart waited for two witnesses, so a corrected mark did not clear it for 100 rounds. A proof now does.

**Tests.** `tests/fleet/test_marks.py` and `tests/engines/device/test_mark.py`.
