# The page opened empty, froze, and left out the cautions

Entry: G12

**Found by** an independent tester (a model), in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| a handheld's page opened on a speck, or on nothing | the hidden time bar's top, 0, was taken as the bottom of the free space | a hidden bar takes no room |
| among 5,000 silent stakes a route froze the page for a minute, or was 6% too long | with over 5,000 corners, legs were limited to 400 m and then 1,600 m. Where that failed it had searched every pair of corners; where it worked, the way was not the shortest | small holes are ignored until the way comes near them, in a corridor that widens until the way touches none. That is exact. Edges are filed in a grid |
| a route's card had no expiry, and no word of silent stakes or of what the readings can show | never shown | the card has the command's remarks |
| a start 6 cm inside uncertain ground got a route | zones were rounded to 0.25 m either way | routes use ground that is rounded inward, to 1 cm |

**Tests.** Four in `tests/field/test_map.py`, in a real browser. The long route's test counts pairs of corners, not seconds.

**Cost.** The page holds the newest clear ground twice.
