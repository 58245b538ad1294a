# After a blackout, copies took up to eleven seconds to match

**How it showed.** The fault run on 30 machines broke the five seconds after every loss of all power, by 2.5 s in 0.4.0 and by up to 6 s on slower hosts.

**Cause.** A cold node was opened hundreds of stories before it could answer for one. It also downloaded every long story as a guest, and every laptop dialled a standby meanwhile. Each step of catching up waited behind that work.

**Fix.** [A head start for the node, and referrals for the laptops](../../decisions/head-start.md).

**Tests.** `HeadStartTest` counts the opens, the downloads and the standbys.
