# A takeover cost a slow customer a correction

**Found by** a second reader of the fixes, from the code.

**How it showed.** With a stricter oracle, the deliverers' simulation had customers that never got a revision. No release had this.

**Cause.** A revision was claimed for all customers once any was ready for it. The next deliverer then took all earlier ones for overtaken.

**Fix.** A claim [leaves out those who are behind](../../decisions/push-permits.md).

**Test.** `DeliverySimulationTest`.
