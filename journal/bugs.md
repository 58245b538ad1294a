# Bugs, and what found them

Each bug in code that had been committed or was thought finished, in the order in which they were found.

| What went wrong | Why | Found by |
| --- | --- | --- |
