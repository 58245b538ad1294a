/// Options and clients that several commands share.
package org.quillhouse.cli.common;
