/// What the commands `customer`, `provider` and `deliver` ask of a node. Start at [DeliveryRoutes].
///
/// Tests, in `trials`: `DeliveryTest`.
package org.quillhouse.node.delivery;
