# A Java laptop that finishes its upload before it moves

[The patch](a-java-upload-before-a-move.patch) gives the Java laptop [the browser's rule](../bugs/clients/a-move-began-an-upload-again.md). Its test fails without it. With it `LargeEditTest`, `LaptopStandbyTest` and `FailoverCasesTest` pass.

It changes when simulated laptops move, and `SimulationTest` had not ended after 17 minutes on three shared cores. Run that and `StandInTest`, and then apply it.
