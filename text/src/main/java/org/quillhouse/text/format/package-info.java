/// Formatting, as marks beside the plain text. `docs/integrate/formatting.md` has the rule.
///
/// Start at [Mark]. [MarkPlacement] finds what each mark covers, [FormattedText] settles their
/// overlaps, and [Html] writes the result. [Formatter] makes new marks. A keystroke runs none of
/// it.
///
/// Tests: `FormattingTest`, and `formatting-differential.test.ts` against the browser's twin.
package org.quillhouse.text.format;
