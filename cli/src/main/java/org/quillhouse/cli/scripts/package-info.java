/// Commands with which a script reads, writes and follows one story.
package org.quillhouse.cli.scripts;
