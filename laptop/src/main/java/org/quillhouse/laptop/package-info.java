/// The Java client library.
package org.quillhouse.laptop;
