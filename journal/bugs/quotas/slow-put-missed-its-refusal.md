# A slow client was cut off before it could read its 503

**How it showed.** A PUT was refused while its body was arriving. The client read nothing until it had
sent all, which took some seconds, and got a reset.

**Cause.** The node closed the connection a second after its answer.

**Fix.** It now reads and ignores the rest for 10 s, which is as long as a body may take. A client that
closes ends that at once.

**Test.** `HostileCallersTest.soIsASlowClientThatReadsNothingUntilItHasSentAll`.

**Cost.** A refused connection can stay 9 s longer. It holds no memory, and can be evicted.
