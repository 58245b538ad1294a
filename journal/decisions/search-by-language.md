# Search by each story's language

Each story's words are stemmed by its own language, in a field of the index for that language. A phrase in quotation marks is exact.

## The problem

Search ignored only English endings. An independent tester found that "Wahl" missed "Wahlen" and "regering" missed "Regeringens", and that Arabic and Russian failed likewise.

## The options

| Option | Verdict |
| --- | --- |
| Stem by the searcher's language | Not built. One desk has stories in several, and the index must be stemmed before anybody searches. |
| Every language's stems in one field | Not built. A German stem would find an English word. |
| **A field for each language** | Built. A search asks each with that language's stems. |

The options were compared by reasoning, and this entry has no figures for the index's size or speed.
A word is indexed as it stands, and its stem is stacked on it only where the two differ. So an exact phrase needs no second field.

## What is left

Lucene's stemmers are not all good. The Turkish one cuts "seçim" shorter than "seçimler", so the one does not find the other. The search that a browser runs offline knows only English.

`StoryIndexTest` has a pair of words for a dozen languages, and checks in every ISO language that a seeded text is found by itself. No native speaker has judged the results.
