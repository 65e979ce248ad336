# Making the built-in scenarios hard for the right reasons

## Problem

A scenario that tests mirrors is worthless if some side channel gives the answer away, and a small scenario misleads if
it is harder than the large one only because it was scaled down.

## A spur that is exactly ambiguous

Equal ranges are not enough. A stake could also rule out an image because it would have other neighbours there, or
because it lies outside the survey box, or could guess well because the truth is always on the same side.

| neck | verdict |
| --- | --- |
| A line of stakes across the spur | Not built: the image folds back onto the glacier, where it would hear stakes that it does not hear. |
| A long single file along the spur | Not built: ranges along a line do not hold it straight, so the lobes smear into an arc. |
| A 60 m line along the spur, in range of both the glacier and the spur | Kept. Both images are out of the glacier's range. |

A test reflects the strip and the spur on eight seeds and two sizes. It finds the same links, ranges equal to 3 mm, and
images less than 1 km from the truth. The central solve's own search, written separately, marks 298 of the strip's 300
stakes (the other two have GPS), all 300 of the spur's, and none once the late GPS stakes are planted.

The short neck makes the spur swing. Five stakes wide and 2.4 km long, its median central reach within the true image was
59 m. Ten wide and half as long, it is 39 m. The 4 km strip has 17.5 m. So "tight lobes" here means tens of metres, for
images that are hundreds of metres apart; no method can make these parts usable without more GPS.

## Shear in small scenarios

Scaling the full valley down to 400 stakes would put the whole drop from 14 m/day to rest into a glacier 680 m wide, not
2.4 km, and so give it 3.5 times the strain rate of the large one. Instead the contrast in speed shrinks with the
width. In `demo` the ice moves at 10.0 to 14 m/day; in `frostmark`, at 0.18 to 14.

## Traverses

With a receiver on one stake in 70, the central solve placed only 12.5% of a three-wide traverse within 2.5 m, so the
demand that 85% of those end usable said little. With one in 35 it places 60%.
