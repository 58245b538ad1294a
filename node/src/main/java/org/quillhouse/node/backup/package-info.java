/// What a running node gives to a backup.
package org.quillhouse.node.backup;
