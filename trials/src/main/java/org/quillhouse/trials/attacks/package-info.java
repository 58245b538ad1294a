/// What one user can do to a node with a good token and valid messages. The tests try each attack
/// alone, and the fault run's `attack` round tries them all under a working desk.
package org.quillhouse.trials.attacks;
