# Where a key's time goes under ten desks

This is the main job at full size, with search awake: 42,000 laptops and 42,700 keys a second, on 30 machines of four cores.

| | Half | 90% | Last | n23 | n13 | n8 |
| --- | --: | --: | --: | --: | --: | --: |
| saved p50, ms | 95 | 222 | 803 | 803 | 433 | 165 |
| saved p99, ms | 574 | 1,765 | 1,999 | 1,999 | 1,779 | 1,765 |
| of the slowest saves, % | 0.4 | 11 | 41 | 41 | 19 | 13 |
| of the slowest sights, % | 0.0 | 1.4 | 75 | 1.3 | 0.6 | 1.4 |
| seen last here, % | 2.5 | 6.7 | 8.4 | 8.4 | 4.7 | 7.0 |
| keys a second | 1,363 | 1,743 | 2,287 | 1,048 | 1,494 | 1,321 |
| connections | 2,740 | 3,711 | 3,844 | 1,811 | 2,184 | 3,689 |
| edits a second | 8,571 | 12,099 | 12,349 | 7,790 | 7,993 | 11,311 |
| packets sent a second | 16,177 | 25,482 | 31,054 | 3,689 | 6,431 | 20,485 |
| gap, ms | 1.0 | 363 | 1,500 | 1,500 | 1,198 | 376 |
| beat, ms | 12 | 37 | 40 | 40 | 40 | 21 |
| wait for the core thread p50, ms | 1.3 | 4.7 | 16 | 16 | 8.3 | 1.7 |
| wait for the core thread p99, ms | 25 | 147 | 224 | 224 | 147 | 190 |
| queue p50, ms | 0.3 | 1.2 | 4.3 | 4.3 | 1.6 | 0.4 |
| queue p99, ms | 11 | 77 | 236 | 236 | 164 | 26 |
| turn p50, ms | 0.9 | 4.7 | 13 | 13 | 6.1 | 1.2 |
| turn p99, ms | 17 | 79 | 228 | 228 | 145 | 36 |
| commit p50, ms | 3.0 | 7.3 | 18 | 18 | 15 | 2.9 |
| commit p99, ms | 31 | 53 | 97 | 96 | 97 | 42 |
| arrival to saved p50, ms | 60 | 97 | 183 | 182 | 183 | 88 |
| arrival to saved p99, ms | 367 | 478 | 871 | 818 | 871 | 448 |
| machine: programs, % | 22 | 25 | 29 | 14 | 15 | 24 |
| machine: kernel, % | 30 | 35 | 37 | 15 | 16 | 30 |
| machine: idle with the disk at work, % | 3.7 | 5.6 | 6.7 | 1.8 | 2.2 | 3.0 |
| machine: idle, % | 25 | 33 | 38 | 11 | 12 | 23 |
| machine: withheld, % | 18 | 31 | 57 | 57 | 55 | 20 |
| core thread: running, % | 49 | 54 | 58 | 48 | 47 | 53 |
| core thread: queued for a processor, % | 22 | 25 | 27 | 24 | 22 | 23 |
| sockets' threads, % of a core | 29 | 36 | 38 | 11 | 14 | 31 |
| disk's threads, % of a core | 10.0 | 14 | 14 | 5.5 | 5.4 | 9.0 |
| search, % of a core | 11 | 18 | 21 | 16 | 18 | 17 |
| collector, % of a core | 1.3 | 1.5 | 1.5 | 1.4 | 1.3 | 1.3 |
| compilers, % of a core | 6.7 | 8.9 | 12 | 12 | 8.6 | 8.9 |
| other programs and the kernel's threads, % of a core | 75 | 87 | 89 | 44 | 46 | 76 |
| commit under way, % | 60 | 75 | 78 | 49 | 58 | 54 |
| paused by the collector, % | 0.7 | 1.0 | 1.4 | 1.4 | 1.2 | 0.9 |
