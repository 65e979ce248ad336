# Stakes that are moved, and stakes that restart

## Problem

A replanted stake recalled its ranges from its disk, and published its old place as usable for 87 rounds. A toppled one did so until its
links came up for ranging. The opposite need is speed: stored state is what lets a restarted stake reopen soon.

## Stored links (3fd73d3)

After a restart a stored link passes on no belief, baseline or pose until a fresh result agrees with it, and none does until three have.
The patch is still built from stored ranges, so the two run side by side: over two restarts of a quarter of 1,000 stakes the check cost no
open share (0.862 with and without). Trusting all links after three was ruled out on paper. Stakes that are moved together agree with each other.

## The vote

A link is broken if a result differs by more than noise and ice allow. A stake most of whose links break begins a new life without its old
ranges, because its roads, patch and baselines are all stale too. Each row below was added for a failure of the one before. The surveys have 200 stakes.

| failure | change | result |
| --- | --- | --- |
| Only 1 or 2 of 3 moved stakes raised the alarm: the other ends read the links first | Their readings vote too | 3 of 3 |
| A radio stuck at 1 cm restarted itself, and its neighbours lost coverage | Links that break by, or to, one length are the radio's fault | no restart |
| Carried 120 or 250 m, a stake lived for 40 rounds on the beliefs of peers that it no longer heard | New peers vote, and so does silence | noticed in 11 to 13 rounds |
| Its old peers went on listing it, and folded patches closed 13% of the survey for good | A silent peer whose other links jump leaves the list | 1 to 2% |
| Inside a group of 15 to 21 no link breaks: old places were claimed for 22 to 43 rounds | A rim with a quarter of its links broken restarts and warns its peers (d2e466f) | 12 to 13 rounds in 3 runs of 4, and 34 |
| The warning did not reach the middle | It goes two hops | 13 to 14 rounds in 4 runs of 4 |
| Moved 50 m outwards, a rim's links fall silent rather than break: 48 rounds | One warning and three silent peers are enough | 11 to 17 rounds in 5 runs of 5 |

Taking one warning and one broken link as enough was quicker by three rounds, but two to five stakes moved together then closed 14% of the
survey, against 4%. As it is, a group of 15 to 20 closes up to a quarter of the other 180 for about 20 rounds, and one or two stakes outside it raise the alarm.

**Limits.** A group more than three hops deep waits for its baselines, which took over 30 rounds; I ran none larger than 21 stakes. A stake that is
carried out of everyone's range cannot tell that from silence.

## False moves, and one that was missed

Full-size storms ended with 9 to 19 `moved` alarms though nobody had moved. In one record all 19 rose 9 to 13 rounds after the storm fell. So I
logged every vote that ended a life, on storms of 1,200 stakes, on 160 surveys of 120 stakes with one or two moves and often another fault, and in the campaign.

| what the votes showed | cause | change | result |
| --- | --- | --- | --- |
| No link broken, every peer silent for 12 rounds | A new peer had opened a vote just before the storm | Silence counts only while others are heard, and starts afresh after a lull | 3 false alarms in three storms, then none |
| One move restarted 61 to 89 of 120 stakes, in 3 of the 160 | "One warning and three silent peers" passed on all its hops, so beside a partition it never ended | Hops always fall | 5 to 14 restarts; open share 0.83-0.88, then 0.95 |
| A radio with long ranges raised `moved`, in 9 campaign runs of 109 | Its fault ended within the vote, so some links had jumped up and some down | A link's first jump stands | 2 runs of 245 |
| One link 120 to 180 m too long, most peers silent | A wild result that failed ranging could not take back | Only a confirmed link lowers the bar for silence | rarer; 1 run of 245 still does it |
| Ten links broken, and no move for 30 rounds | Two ranges were equal to the centimetre, which passed for a stuck radio | Most must be equal | found |

Campaign seeds 8401-8645 still had ten false alarms, most in a stake that had lost most of its peers to a fault when a neighbour was moved. Each costs a restart.

Falling hops cost real moves nothing that I could measure. With 3 to 14 stakes moved together by 12 to 70 m, 48 surveys of 150 stakes, nine in ten knew within 12 rounds
both before and after. One of those runs broke `honest` both times: half of the group had no warning, and did not range its broken links for 25 rounds. So I tried
checking all links at any warning, which might also have replaced the rule about silent peers. On 67 further surveys:

| at a warning, a stake | stakes that took over 20 rounds, of about 580 | runs that broke `honest` |
| --- | --- | --- |
| counts it, and needs only one if three peers are silent (kept) | 13 | 0 |
| also checks all its links (c5accf9) | 7 | 1 |
| checks all its links, and always needs two | 6 | 2 |

The check mended the first failure and made another, and the silent rule is needed. A group's move thus breaks `honest` in about 1 run of 100, either way.

**Still open.** In campaign seed 7383 a stake was moved 39 m while the whole survey was restarting, when it had only four links. It never knew. Its old ranges to
two peers that it no longer heard stayed in its list, folded the patches around it, and three stakes claimed places 34 m off for some rounds. The seed holds now, but by chance. Dropping
silent links would end that, but lists keep them because a partition's missing links fold patches too. A stake that is replanted out of
earshot of all its old peers claims nothing false, but raises no alarm either.

## Reopening (72b1cf8)

A restart is a cold start on half the bytes: the bucket starts empty, and there is no rush. Ranges, list, patch, beacons, baselines and tie
points come to about 1,100 bytes, or ten rounds. So the checkpoint now holds the beacons and tie points, and a stake resumes its saved cloud once
placed peers' fresh ranges fit it. That spreads from the rim, so a group that was moved while off does not resume.

| a quarter of 1,000 stakes, disks kept, 2 seeds | rounds to reopen | open share |
| --- | --- | --- |
| no resuming | 22 | 0.887 |
| two links fit | 14 | 0.898 |
| one link fits | 10 | 0.903 |

One link is not safe: about a tenth of the links that cross a moved group's rim keep their length. Even two let two stakes claim a place 21 m off,
in 1 group move of 4, when both lay across the move. So the links must now differ in direction by 41 degrees.

That table is from before the stakes gossiped a map and slept. On four seeds afterwards, with the directions, reopening takes 22 rounds, against 25 without resuming,
and 17 to over 30 with empty disks. Of the first 1,100 bytes after a restart, the ledger's handshakes take 260 and the map about 200, both ahead of beliefs, so the
first resumed stake speaks only in round 9. Checking links to placed peers first, and having those peers send their beliefs at once, gave the 3 rounds.
Letting a belief ride with the handshakes then gave 21 rounds, and an open share of 0.888 against 0.882; empty disks took 28.
Once the map waited for a young mesh, the same four seeds took 16 rounds with kept disks (15 to 18) and 21 with empty ones (13 to 27).

The target of 6 rounds is missed. Resuming without a chain to a stake that stayed up would come near it, but a group that was replanted would then mislead.

## The rule as built

**A moved stake.** After a restart, a stored link carries no position until a fresh range has checked it. The saved mode resumes once placed peers' ranges
fit it. A stake most of whose links jump, or whose peers are all replaced, raises `moved` and begins again without its old ranges. The rim of a moved group warns the stakes inside it.
