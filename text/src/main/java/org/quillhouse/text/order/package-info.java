/// Where each character stands in the text: own-first Fugue, on a B+ tree. Start at [TextOrder].
package org.quillhouse.text.order;
