/// Bugs that are put into the product on purpose, to show that the tests can fail.
package org.quillhouse.trials.planted;
