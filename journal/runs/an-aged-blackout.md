# A blackout under an aged hot story

## The question

[The whole fault run](separate-machines-in-0.5.0.md#the-fault-run) misses the five seconds after its two blackouts, in the hot story, though short runs keep them. Which step grows with the story's age?
One machine cannot start 30 cold nodes beside 4,200 laptops in the time that is in question, so this needs the fault run's own 30 nodes of four cores, and its twelve load machines.
