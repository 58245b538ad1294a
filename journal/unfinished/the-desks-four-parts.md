# What is left of imports, takes, languages and the first page

- **Imports miss their aim** of 1,000 a second with typists unharmed. The [figures](../decisions/a-whole-story-in-one-request.md#timing) are from a busy machine, so measure again first.
- **Nothing else was timed:** a take's sign-off, a search that is stemmed for every language, the index's rebuild, a list by `wire`, and `/api/names`. The search matters most, since every user pays for it.
- The new browser and real-process tests have not been soaked.
- A browser test once missed "Show 1 spiked" on a starved machine. The page asked only once, and now asks until it has a whole answer. That this was the cause is likely but not shown, and no test forces it.
- The Java and the browser's readers of HTML have no shared cases.
