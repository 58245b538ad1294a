# The example page was blank after an install from git

An independent tester found it by following docs/clients.md.

## The cause

That install kept the files in `web/target/client`, and the page's import map names the archive's path.

## The fix

Its `prepare` step copies them to the package's root.

## The test

`npm-client.test.ts`, "an install from git has its files where the archive has them", compares the two manifests. It makes no install.
