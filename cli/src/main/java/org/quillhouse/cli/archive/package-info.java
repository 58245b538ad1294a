/// The commands by which an operator gets a ruined story back: `history` and `archive`.
package org.quillhouse.cli.archive;
