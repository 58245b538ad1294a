/// Backing up a running cluster, and restoring into a new one.
package org.quillhouse.cli.backup;
