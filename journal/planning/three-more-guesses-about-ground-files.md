# Three more guesses about ground files

Entry: new

Independent testers and readers (models) had each as a lead. All three repeated.

| input | was | is |
| --- | --- | --- |
| several features that no attribute tells apart | all ice, so an unlabelled lake was planted | `plan` asks for `--ice all`, unless they are typed or have an inventory's id |
| an outline's side of 23 km, straight in degrees | joined by a straight line on the map, 49 m off | cut into pieces first, by the code that no-go areas had |
| bands named `eastward` and `northward`, with no `standard_name` | read along the grid's axes | read as true east and north |

A scenario's own `ground.outline` keeps the old rule for unlabelled features. Its user has named the whole file as the outline, `route` has no `--ice`, and stored runs must go on opening.

K127 also has a position that is mistyped by under 1 km. Holding positions against the outline would refuse receivers on rock, which real surveys have, and would miss a slip that stays on the ice. That stays open.

**Tests:** the last two of `tests/field/plan/test_outline.py`, and the last of `test_surface.py`. **Cost:** one option, for a split outline without attributes.
