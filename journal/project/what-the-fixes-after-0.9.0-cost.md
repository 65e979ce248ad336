# What the fixes after 0.9.0 cost

a9d8a971 against 0.9.0 (94207a3), by `python -m benchmarks.scoreboard quick --against 94207a3`, with seeds 1 and 2. No open share fell, and nobody was misled. CPU is 1 to 6% higher, on a machine that was busy with other work.

```text
                                         open    clear handheld   usable     need   misled   to map   reopen  error m  reach m  bytes/h   CPU us
demo                      94207a3c      0.900    0.909    0.303    0.991     0.56        0       14        5     0.61     2.71     7791     1530
                          a9d8a971      0.900    0.909    0.298    0.990     0.56        0       14        5     0.64     2.71     7742     1570
three-receivers           94207a3c      0.247    0.246        -    0.395     0.39        0      inf        -     1.06   187.92     5338     1192
                          a9d8a971      0.247    0.245        -    0.395     0.39        0      inf        -     1.06   187.92     5338     1257
four-corners              94207a3c      0.582    0.153        -    0.767     0.31        0      inf        -     0.33     4.35     7668     2647
                          a9d8a971      0.582    0.153        -    0.767     0.31        0      inf        -     0.33     4.35     7668     2794
cliff                     94207a3c      0.614    0.646        -    0.622     0.68        0      inf        -     0.70     3.71     7250     2337
                          a9d8a971      0.614    0.646        -    0.622     0.68        0      inf        -     0.70     3.71     7250     2370
kinked-strip              94207a3c      0.172    0.174        -    0.306     0.76        0      inf        -     1.61     9.33     8584     2087
                          a9d8a971      0.172    0.174        -    0.306     0.76        0      inf        -     1.61     9.33     8584     2141
weak-joint                94207a3c      0.289    0.231        -    0.529     0.81        0      inf        -   190.14   993.93    11610     2933
                          a9d8a971      0.289    0.231        -    0.529     0.81        0      inf        -   190.14   993.93    11610     2971
strong-surge              94207a3c      0.580    0.560        -    0.095     0.76        0      inf      inf     2.05     6.10     1098     6249
                          a9d8a971      0.600    0.578        -    0.103     0.67        0      inf      inf     2.11     6.13     1108     6406
```

## Batteries

The 36 stakes and the hardware of `tests/stake/schedule/test_windows.py`, for 900 rounds. Each cell is the median and the worst living stake's mW from round 360 on. The dead stake is `2-3`, from round 300.

| | seed | 0.9.0 | a9d8a971 |
| --- | --- | --- | --- |
| calm | 1 | 25.7; 29.7 | 25.7; 29.7 |
| calm | 2 | 26.0; 30.1 | 26.2; 30.1 |
| a dead stake | 1 | 24.4; 27.2 | 25.1; 40.4 |
| a dead stake | 2 | 24.9; 27.5 | 26.6; 40.8 |

The worst stake's 13 mW are what a day of listening for a missed peer (`stake/schedule/search.py`) was priced at, and they pass. With seed 1 run for three days:

| day | 0.9.0 | a9d8a971 | stakes over 32 mW, of which 0.9.0 has none |
| --- | --- | --- | --- |
| 1, from round 360 | 25.4; 27.2 | 25.6; 40.4 | 13 |
| 2 | 26.0; 29.1 | 26.9; 35.1 | 4 |
| 3 | 26.3; 29.8 | 26.5; 31.5 | 0 |
