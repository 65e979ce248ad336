# Sleep and energy in the engines

## Problem

[One schedule](one-schedule.md) needs engines that wake a stake when it asks, and a radio that is off in between. Nothing counted energy.
With `[power]` added and no stake changed, 150 stakes with collisions drew **249 mW** over 12 hours, and would be flat in 13.3 days.
Being ready to be ranged took 210 of that, listening 16, the suspended computer 14.7, wakes 7.0 and sending 1.3.

## An eighth of a round of notice

Workers and hosts exchange what was sent once a step, which is an eighth of a round. The rows may not depend on how stakes are shared out.

| question | options | chosen |
| --- | --- | --- |
| when a stake may wake | any time, with a barrier at each wake; only in one of eight slots | any instant, but never in the step that caused it. So a step's wakes are known as it begins |
| how an asker knows that the far radio is ready | a second exchange between shares in each step | each wake's windows travel as a word with its frames, and hold from an eighth of a round later. A share learns its own stakes' windows in the same way |
| frames that the radio sends later, by itself | it would save a wake where ranging and talking have different windows | no: a radio only wakes the stake |
| who pays for a roused stake's collisions | all hearers wake at once | the stake names its turns, and the radio waits for the next |

**Exchanges collide by chance,** since their result is needed before the step's other senders are known. That chance came from how busy the whole round was.
For stakes that all range in one short window it would be far too kind, and for stakes that take turns too harsh. The emulator does learn afterwards which exchanges were overlapped.
So a stake that picks its instants now fails as often as its own last eight or so really were overlapped. Pairs that range at the same instant then get under 10% through, and pairs a second apart over 99%.

**A field log's row may be taken once.** Two ends in different shares cannot know that they wake in the same step, so a stake that picks its instants may take a row in under half of the steps.

## What a battery pays for

A stake that a fault has stopped still pays `suspended_mw`, since nothing says that its computer is off. A battery is reviewed once a step, so a stake may overdraw it by two wakes.
`check` finds flat stakes in `energy/`, and treats those of one round as one crash with no end.

## A real stake

The radio does the timing of windows and of a roused wake, since a computer that resumed only to wait would pay for two wakes.
Days left come from the stake's own count, with the emulator's code. A lithium cell's voltage is nearly flat until its end, so it is only shown.

## Bugs that the tests found

A stand-in whose sleeps follow from a hash of all that it has met must give the same rows on 1, 2 and 5 workers, and through a stop. It found three bugs that no test of two stakes had:

- Frames were held against the windows of the wrong stake, by their place in the step.
- A flat stake's frames went to the next stake of its step.
- A share took its own stake to be flat a step before the others could.

Comparing the sim with processes found a fourth: the sim relayed a frame after a wake of the same step, with an earlier time.
And a real stake suspended before the radio's answers to its last lines had come, which woke it at once. So `SLEEP` has an answer, which also keeps a computer up behind a radio that does not know that line.

Stakes that say nothing give the same rows as before, in four surveys of 200 stand-ins with every fault, with and without collisions.
