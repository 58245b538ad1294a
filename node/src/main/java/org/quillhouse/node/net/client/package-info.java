/// The public port, which carries laptops' WebSockets and HTTP. Start at [PublicPort].
package org.quillhouse.node.net.client;
