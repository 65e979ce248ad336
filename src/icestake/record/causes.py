"""What sizes a region, in a team's words. The keys are the values of `cause` in estimates/."""

CAUSES = {
    "": "its record does not say",
    "off": "it has stopped publishing, or has not begun",
    "overdue": "the office lacks its newest word, though it may be running and usable",
    # It has no place, or does not publish the one that it has.
    "no_receivers": "it hears its neighbours, but no news from any GPS stake",
    "unchecked_receivers": "the GPS stakes around it have yet to check each other",
    "no_place": "its links do not fix a place",
    "new_place": "it has only just found its place, and waits to see that hold",
    "rough_place": "only its distances from GPS stakes place it",
    "mirror": "its links fit a mirror image as well, until a link or a GPS stake off the line decides",
    "moved": "its ranges have jumped, as if it was moved",
    "moved_group": "it may have been moved together with its neighbours",
    "mixed_links": "a stake near it was moved, and old ranges may still misplace it",
    "adrift": "it has lost most of its links, and may have been carried off",
    # Its last region is growing.
    "silence": "it has heard nothing lately, and the ice may have moved",
    "unranged": "it cannot range its neighbours, and the ice may have moved",
    "old_fixes": "the newest GPS fixes are old, and the ice may have moved",
    "clock": "it is unsure of the time, and so of how far the ice has moved",
    # Its receivers.
    "bias": "GPS fixes and ranges have their ordinary errors",
    "own_fix": "its own GPS fixes are noisy or in doubt",
    "anchors": "the GPS fixes around it disagree with the ranges",
    "dispute": "groups of receivers disagree, and nothing shows which is right",
    "unexcluded": "its receivers may share an error that no test has ruled out, which a crew's marks would",
    "lever": "it lies beyond its GPS stakes, which magnifies their errors",
    # Its links.
    "particles": "errors add up over the links between it and the GPS stakes",
    "own_links": "its own links are few, or nearly in a line",
    "image": "its neighbours and its distances from GPS stakes disagree on its place",
    "link_faults": "some of its ranges disagree, and it cannot tell which are wrong",
    "worst_fault": "one wrong range could misplace it, and too few others would show that",
    "rivals": "another place near by fits its ranges almost as well",
    "weak_joint": "few links join it to the GPS stakes, and that joint or span may have bent",
    "bend": "it stands in a narrow strip, which may have bent",
    "neck": "it stands at or behind a single line of stakes, which an obstacle may have shifted",
    "obstacle": "an obstacle seems to lengthen the ranges at a narrow place near it",
    "long_radios": "the radios around it all read long, or short",
    # The ice.
    "slip": "the ice may have slipped while its links went unchecked",
    "block_slip": "a block of ice near it has lately slipped a few metres, and it may stand on that",
    "lag": "the ice may be shearing faster than the stakes can follow",
    "detachment": "its block of ice may be parting from the GPS stakes",
    "tilt": "it has no live altimeter, and the ice may have tilted its links",
}
