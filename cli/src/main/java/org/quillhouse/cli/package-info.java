/// The quillhouse command.
package org.quillhouse.cli;
