# A roll call tells an outage of GPS from a cut

Entry: W12

**Found by** an independent tester (a model), attacking [the rim's flood](../handhelds/a-rims-word-goes-inwards.md) from both sides.

- A spur on 2 to 8 links was carried 200 m. In 9 of 12 surveys most of it stayed outside its regions to the end. With one lost link a stake, not even the rim closed.
- Two to five neighbours died as GPS went out. In 10 of 12 surveys the flood closed all the ground.
- A group that was carried off in the middle of an outage never noticed, since no news ended then.

**Cause.** News ends both in a cut and in an outage, so the count of five links had to tell them apart, and no count can. But in an outage the GPS stakes are still there.

**Fix.** A GPS stake whose fixes ended with the news calls every 8 rounds, and stakes without news pass each call on. With neither news nor calls, one link that fails three rangings closes the piece.
The count of five stays for one case: a receiver on a sledge may lose its fixes as it is carried. So one caller does not outweigh five lost links, and two do.

Each row is 12 fresh surveys of 55 to 144 stakes.

| fault | before | now |
| --- | --- | --- |
| a spur is carried off: its stakes outside their regions at the end, of 120 | 79 | 0; the last miss is 10 to 18 rounds after the move |
| neighbours die as GPS goes out: open share | 0.637 | 0.868 |
| a group is carried off 15 rounds into an outage: the last round that misleads | on the bench, all | 13 to 18 |
| a group is carried off with a receiver that works, or that stops then: the same | not run | 13 to 21 |
| loss of 60 to 80% from round 30: open share, 9 surveys | 0.863 | 0.862 |
| loss of 90%: the same, 3 surveys | 0.858 | 0.806 |

In one survey of 2,000 stakes with 12 receivers, 60 neighbours died as GPS went out: 27 stakes closed, and the rest stayed open. On four grounds of the scoreboard no open share fell.

**Costs.** A survey whose GPS stakes all die now closes after 20 rounds, where 11 of 12 stayed open. Its stakes have the inputs of a group that hung on those alone and was carried off.
At 90% loss some stake always seems to have lost a link, so stakes close while they are 20 rounds without news. I tried four guards: fewer checks, a listener's own test of its links,
the recent share of rangings that worked, and a cap on silent peers. None won back 0.005, and each could silence a true rim.

## What is left

A piece is still taken for an outage if GPS stakes in it call: one, with under five links lost as its fixes ended, or two.

Take a piece whose receivers stop as its links to some other stakes fail, and the same piece carried off from those at that instant. Its members hear the same frames and get the same ranges in both.
So no design can keep the first open and close the second. Among 20,000 stakes some link fails in every outage, and closing then would close whole surveys whenever GPS is out.
A design could still close small pieces and leave large ones, by a guess at how much can be carried. That needs a flood that measures the piece, and is not built.

**Tests.** `test_castaway.py`. Four cases fail without the change, two guard against its own risks, and one is the expected failure for what is left.
