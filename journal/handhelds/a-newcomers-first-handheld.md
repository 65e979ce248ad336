# A newcomer's first handheld found no route, and warned without end

An independent tester (a model) followed the tutorial as printed.

## No route in step 4

It booked a disc of 1,200 m, and asked for a route of 1,045 m. The handheld showed 0.28 km² of 0.58, in three runs of three.
I suspected late rounds on busy cores, but a sim showed the same: 0.22 to 0.38 km² from the fifth round on, and never the destination. Words travel straight towards the handheld, and drop the farthest ground first. Most of what was missing lay behind the rock.
The tutorial dated from the map by editions, which covered 2 km. Its test stops at step 3.

With the default disc and a route of 275 m, a live run still failed, on a hole beside the handheld. A word there lasts under two rounds, so one that is lost leaves a hole. In one sim of that survey, from round 73 to 97:

| the map is saved | has the route |
| --- | --- |
| at any moment | 66% |
| at the best eighth of the round; the worst | 75%; 50% |
| once the ground within 150 m is at its largest for a round | 69% |
| once all its ground is | 81% |

None of these makes one saved map reliable, so the command is unchanged, and the tutorial tries up to four times. A real handheld redraws four times in a round. The cure is in the stakes' words, and is not built.

## 119 warnings in step 7

The same holes came and went beside a standing handheld, and each changed the words of its warning. The crevasse's was lost among them.
While a handheld stays within 10 m, its warnings now count ground as uncertain for 30 rounds after it has closed. So they never name less than the map does, and a hazard is still named at once. The map and a driving team's warnings are unchanged.
In one run of step 7 there were then 21 warnings. The cost is that a warning can outlast its cause by 30 rounds. I tried no other span.

Dropping repeated warnings would have been simpler. But the last one on the screen could then name a far hole while a near one had come back.

**Test.** `test_ground_that_comes_and_goes_beside_a_standing_team_is_warned_of_once_and_a_crevasse_at_once`.
