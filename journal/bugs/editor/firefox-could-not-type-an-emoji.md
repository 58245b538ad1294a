# In Firefox, a character beyond U+FFFF could not be typed by key

**How it showed.** A tester typed "a😀b𠮷c" in Firefox. The story got "abc", and the page said that each edit would leave
half of a character. The keys came from WebDriver, and not from a real keyboard.

**Cause.** Firefox delivers such a key as two events, each with one surrogate.

**Fix.** The editor holds the first half back, and types both together.

**Test.** `firefox.test.ts`, "a character that comes as two keys".

**Cost.** None. A half whose other half never comes is dropped with no notice.
