# In Firefox, Enter after one digit did not set the embargo

An independent tester found it, before any release. The field showed the new day under "Saved", and the desk had the old one until the field was left.

## The cause

Firefox keeps a digit that could get a second out of the control's value, until that part loses the focus.

## The fix

Enter takes the focus away and gives it back. So do Ctrl+S and closing the tab.

## The test

`firefox.test.ts`, "Enter sets an embargo whose day was typed as one digit".
