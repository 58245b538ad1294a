/// Denial-of-service attacks that need only a good token and valid messages.
///
/// Start at [Attack], which lists them. An [Attacker] holds the connections for one. They test the
/// limits that keep one user from crowding out the others. `GreedyUserTest` tries each attack
/// alone, and the fault run's `attack` round tries them all under load.
package org.quillhouse.trials.attacks;
