/// `quillhouse laptops`: the client library, driven by JSON lines.
package org.quillhouse.cli.laptops;
