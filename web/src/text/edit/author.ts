import { checkArgument } from "./preconditions";
import { compareCodePoints, fitsUtf8 } from "./unicode";

const MAX_USER_BYTES = 128;

const inUse = new Map<string, WeakRef<Author>>();
const forgetting = new FinalizationRegistry<string>((key) => {
  if (!inUse.get(key)?.deref()) inUse.delete(key);
});

/**
 * One sequential writer of one story: a user, and 64 random bits drawn after each start.
 *
 * There is one object for each author, so `===` compares authors and they can be keys of a map.
 */
export class Author {
  private constructor(
    readonly user: string,
    /** Sixteen lower-case hex digits, which sort as the number does. */
    readonly nonce: string,
    /** Names the author outside this process. */
    readonly key: string,
  ) {}

  static of(user: string, nonce: string): Author {
    const key = `${user}~${nonce}`;
    let author = inUse.get(key)?.deref();
    if (!author) {
      checkArgument(
        user !== "" && fitsUtf8(user, MAX_USER_BYTES),
        "a user's name is 1 to 128 bytes of UTF-8",
      );
      checkArgument(/^[0-9a-f]{16}$/.test(nonce), "a nonce is sixteen hex digits");
      author = new Author(user, nonce, key);
      inUse.set(key, new WeakRef(author));
      forgetting.register(author, key);
    }
    return author;
  }
}

/** By the user's code points, then by the nonce. */
export function compareAuthors(a: Author, b: Author): number {
  if (a === b) return 0;
  return compareCodePoints(a.user, b.user) || (a.nonce < b.nonce ? -1 : 1);
}
