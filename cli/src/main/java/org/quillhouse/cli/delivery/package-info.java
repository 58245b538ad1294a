/// The commands `customer`, `provider` and `deliver`. Start at [Deliverer].
///
/// Tests, in `trials`: `DeliveryTest`.
package org.quillhouse.cli.delivery;
