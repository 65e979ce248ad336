"""From GPS fixes to a correction of the mesh: a receiver's track, its integrity, the flood, and kriging.

A GPS stake's `station` sorts its fixes into tracks (`fix_gate`, `receiver`), tests its track against the others
(`witnesses`, `raim`), keeps the result (`fault_state`, `charge`) and floods the track with that `verdict`
(`beacons`). Every stake then interpolates the residuals (`kriging`).

A flooded record is keyed by its anchor, and a newer one replaces it, so loops cannot count it twice. A verdict rests on
ranges and on the other fixes as they stand, and no fix moves the baselines that it is tested against.
"""
