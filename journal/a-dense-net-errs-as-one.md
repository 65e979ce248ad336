# A dense net errs as one body

**Found by** the first full `frostmark` after the regions were narrowed (seed 92021, df3899c). It opened 0.935, and broke `honest`: one strain net of 300 was 86.3% covered over the run.
No small ground had shown it, since in a small survey every stake holds a bias of 2.4 deviations, against 1.4 here.

**Cause.** The net lay 780 m from its three nearest receivers. It was 1.3 to 2.0 m off as a whole, with only 0.4 m of scatter inside, and its reach was about 2.1 m.
The stakes around it were 0.8 to 1.4 m off, and mostly over 95% covered. The other four nets were about 0.7 m off. So a net adds a shift of its own to its district's, and all its stakes then miss together.
I did not find which of the narrowings took the margin away, nor run that seed on the earlier code.

**Options.** A larger bias everywhere would cost about 0.0015 of the open share for each 0.1 m, through the storm. Giving the small survey's bias to crowded stakes alone costs almost nothing, and follows
the same reason: the share of a group that one district is. I chose that. It changes no small survey, and no stake's belief.

**Evidence** is thin: that seed again, whose result is in docs/benchmarks.md, and `test_a_dense_net_in_a_large_survey_holds_the_bias_of_a_small_one`.
A named group of ordinary stakes in such a district has no more margin than before. The scoreboard needs a ground in a large box.
