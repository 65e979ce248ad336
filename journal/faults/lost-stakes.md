# Telling a lost stake from a dead link or a storm

## Problem

A stake that vanishes while its neighbours carry on may have fallen in, and the map must not route past it. But links are dead 3%
of the time, for two hours at a stretch. With 12 links a stake, an alarm on silence alone would stand against about three stakes
in ten at any moment. And a storm silences whole patches, which is no hazard of this kind.

## Where to decide

The map could weigh single witnesses from the record, at no cost on air. But a handheld has only the radio, and every reader
would need the same rule. So stakes ask each other before they raise anything, and one alarm is enough for a reader. A question
is four bytes, and its answers ride in frames that go anyway.

## Storms

Each rule was tried on 80 stakes with the middle 25 silenced, where the storm runs from edge to edge:

| a storm is | silenced stakes named |
| --- | --- |
| more than six missing among my own and my neighbours' peers | 4 |
| the same, with witnesses passing on what they hear, so three hops | 2 |
| also more than three missing, if under 45% of the stake's neighbours are heard to carry on (kept) | 0 |

The last two were at a corner, where the few witnesses missed just four stakes. The third rule has a price: in a cluster of four
lost stakes the middle one was not named, so the test of clusters has three. Its neighbours are named, and they ring it.

Rumours were first kept for 100 rounds and passed on each time that they were heard. A stake that died inside a partition was then
still unnamed 140 rounds after it ended. They are now kept for 60, and a witness speaks again as soon as its count falls.

## On fresh layouts

`python -m benchmarks.lost --seeds 101-106`, with 150 stakes, and with `--neighbours 7`:

| event | named, 12 neighbours | named, 7 neighbours |
| --- | --- | --- |
| one stake lost | 6 of 6 | 6 of 6 |
| three together | 17 of 18 | 14 of 18 |
| five together | 22 of 30 | 15 of 30 |
| a storm over 40 | 0 of 240 | 10 of 240 |

Alarms came 57 to 64 rounds after the silence began. No running stake was named in these runs or their calm twins, nor in 420
rounds each of a crowd, a crowd with collisions, 1,000 bytes an hour, 60% loss, and five neighbours.

In a sparse mesh a storm's rim is sometimes named. That ground is closing anyway, and the alarm clears when the storm ends.
