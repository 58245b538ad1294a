/// What each customer has bought, and so which sign-offs it gets. Start at [Customer].
///
/// Tests, in `trials`: `EntitlementTest` and `DeliveryTest`.
package org.quillhouse.node.signoff.customer;
