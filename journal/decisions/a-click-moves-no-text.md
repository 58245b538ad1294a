# A click in the text moves no text

A panel that is opened by a click on commented words lies over the text. It takes its own room when the user types or points at it.

## The problem

Opening the panel moves the text by 176 pixels, so the second click of a double click [chose another word](../bugs/editor/a-double-click-on-a-comment-chose-another-word.md).

## Options

| Option | Result |
| --- | --- |
| Open it after 600 ms with no second click | Built first. A page cannot ask for the system's interval, so a slower double click still failed, and every click waited. |
| Give the second click the first one's place | Not built. The second can land on the panel's buttons, and a drag after it is still wrong. |
| Only offer the thread, as on a phone | Not built. It costs everybody a click. |
| Float until the user has stopped pointing at the text | **Chosen.** It needs no clock. |

## What it costs

In a window narrower than about 1,400 pixels the panel covers the ends of lines meanwhile. If it would cover the pointer, the thread is only offered.
